#!/usr/bin/env python3
"""A locked cluster with a site 100 ms away never serves, since the nodes there can make no connection with the others."""
import json
import os
import shutil
import subprocess
import tempfile

from harness import PORT, SKEIN, eventually, promise, verdict

FAR = "80ms" if os.environ.get("CONTROL") else "100ms"


def case():
    root = tempfile.mkdtemp(prefix="skein-bug-")
    def skein(verb, *words):
        return subprocess.run([SKEIN, verb, "--dir", root + "/cluster", *words], capture_output=True, text=True, timeout=200)
    def nodes():
        return json.loads(skein("status", "--json").stdout)["shards"][0]["nodes"]
    try:
        skein("up", "--shards", "1", "--port", str(PORT), "--detach", "--locked", "--sites", "a,b,c", "--lead-zones", "a",
              "--delay", "1ms", "--delay", "a-b=10ms", "--delay", f"a-c={FAR}", "--delay", f"b-c={FAR}")
        serves = eventually(30, lambda: sorted(node["role"] for node in nodes()) == ["follower", "follower", "leader"])
        assert all(node["status"] for node in nodes()), "a node does not run"
        promise(serves, "all nodes run and no link is cut, but after 30 s they are " + ", ".join(node["role"] for node in nodes()))
        return "the shard has a leader and two followers"
    finally:
        skein("down")
        shutil.rmtree(root)


verdict(case)

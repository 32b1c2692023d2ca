#!/usr/bin/env python3
"""docs/feed.md: `--from CURSOR` resumes, the feed follows replaced servers, and nodes keep changes for `keep_changes`.

One replica is down for a while and catches up from a snapshot, so its change log has a gap. Then the two others are replaced, alive.
Their successors get the log with the gap, since it starts as early as any, and the changes in the gap are lost.

CONTROL=1 leaves that replica up.
"""
import json
import os
import subprocess
import time

from harness import SKEIN, Cluster, eventually, promise, verdict


def case() -> str:
    with Cluster(1, "--memory", "64MiB") as cluster:
        def feed(*options: str) -> "subprocess.Popen[str]":
            command = ["timeout", "40", SKEIN, "feed", "--dir", cluster.dir, "--match", "seat", *options]
            return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

        def write(key: str, value: str | bytes, node: str = "s0b") -> None:
            assert eventually(20, lambda: cluster.ask(node, "SET", key, value, timeout=20) == "OK")

        first = feed()
        cursor = json.loads(first.stdout.readline())["cursor"]
        first.terminate()
        began = time.time()
        for n in range(90):
            if n == 10 and not os.environ.get("CONTROL"):
                time.sleep(1)
                cluster.fault("stop", "s0a")
            write(f"pad{n % 10}", os.urandom(1 << 20))
        # Otherwise the log is still there, and nobody needs a snapshot.
        time.sleep(15)
        cluster.fault("restart", "s0a")
        for node in ("s0b", "s0c"):
            assert cluster.await_healthy()
            time.sleep(2)
            cluster.must("replace", node)
        write("seat", "ann", "s0a")
        resumed = feed("--from", cursor)
        has_it = any('"ann"' in line for line in resumed.stdout)
        resumed.terminate()
        promise(has_it, f"a cursor of {time.time() - began:.0f} s ago: {resumed.stderr.read().strip()}")
        return "the feed resumed"


verdict(case)

#!/usr/bin/env python3
"""A node's disk hangs while it opens its store. It should still answer."""
import os
import subprocess

from harness import SKEIN, Cluster, eventually, promise, verdict


def case() -> str:
    with Cluster(1) as cluster:
        assert cluster.await_healthy()
        cluster.fault("kill", "s0c")
        data = cluster.nodes["s0c"]["data"]
        os.remove(f"{data}/store/manifest")
        os.mkfifo(f"{data}/store/manifest")
        command = [SKEIN, "node", "--config", f"{cluster.dir}/cluster.toml", "--id", "s0c", "--data", data]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as node:
            try:
                answers = eventually(10, lambda: not cluster.ask("s0c", "PING").startswith("no answer"))
                assert node.poll() is None, "the node has ended"
            finally:
                node.kill()
        assert eventually(10, lambda: cluster.ask("s0a", "SET", "seat", "ann") == "OK")
        promise(answers, "a node whose disk hangs has answered nothing for 10 s")
        return "it answers"


verdict(case)

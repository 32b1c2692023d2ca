#!/usr/bin/env python3
"""A server is replaced, and the cluster goes back to a backup from before that. A folder from before the restore should not stop that server."""
import os
import shutil

from harness import PORT, Cluster, eventually, promise, verdict


def case():
    with Cluster(1, "--memory", "64MiB") as cluster:
        backup, abandoned = cluster.root + "/backup", cluster.root + "/abandoned"
        cluster.must("down")
        shutil.copytree(cluster.dir, backup)
        cluster.must("up", "--detach")
        cluster.must("replace", "s0a", "--port", PORT + 100)
        assert eventually(10, lambda: cluster.ask("s0c", "SET", "mistake", 1) == "OK")
        cluster.must("down")
        os.rename(cluster.dir, abandoned)
        os.rename(backup, cluster.dir)
        cluster.must("up", "--detach")
        assert eventually(10, lambda: cluster.ask("s0a", "SET", "seat", "ann") == "OK")
        assert cluster.await_healthy()

        folder = cluster.nodes["s0c"]["data"]
        cluster.fault("kill", "s0c")
        shutil.rmtree(folder)
        os.rename(folder.replace(cluster.dir, abandoned), folder)
        cluster.fault("restart", "s0c")
        eventually(10, lambda: cluster.ask("s0a", "PING") != "PONG")
        reply = cluster.ask("s0a", "GET", "seat")
        promise(reply == "ann", f"s0a, which only the abandoned history has replaced, is shut out: {reply}")
        return "s0a went on serving"


verdict(case)

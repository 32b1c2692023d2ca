#!/usr/bin/env python3
"""One replica lags, a second dies, and the leader has lost more of a table than its parity mends. The two that run should serve all other keys."""
import os
import time

from harness import Cluster, Error, eventually, promise, verdict


def damage(cluster, node, marker):
    flipped = False
    for path in cluster.files(node):
        if "/store/" in path and os.path.exists(path):
            with open(path, "r+b") as file:
                at = file.read().find(marker)
                if at >= 0:
                    file.seek(at)
                    file.write(bytes(40_000))
                    flipped = True
    return flipped


def case():
    with Cluster(1, "--memory", "64MiB") as cluster:
        assert cluster.await_healthy()
        client = cluster.connect("s0a")
        assert client("SET", "seat", "ann") == "OK"
        cluster.fault("pause", "s0c")
        marker = os.urandom(16)
        archive = (marker + os.urandom(50_000)).decode("latin1")
        assert client("SET", "archive", archive.encode("latin1")) == "OK"
        for number in range(500):
            assert eventually(5, lambda: client("SET", f"filler{number}", os.urandom(200_000)) == "OK")
        assert eventually(3, lambda: damage(cluster, "s0a", marker)), "the value is in no table yet"
        cluster.fault("kill", "s0b")
        cluster.fault("resume", "s0c")
        began = time.time()
        serves = eventually(45, lambda: cluster.ask("s0a", "GET", "seat") == "ann" == cluster.ask("s0a", "GETSET", "seat", "ann"))
        promise(serves, f"45 s with two of three replicas up and 40 kB lost of another key: {cluster.ask('s0a', 'GET', 'seat')}")
        waited = time.time() - began
        for node in ("s0a", "s0c"):
            reply = cluster.ask(node, "GET", "archive")
            assert reply == archive or isinstance(reply, Error), f"through {node}, the damaged key reads {reply!r:.40}"
        cluster.fault("restart", "s0b")
        assert eventually(45, lambda: cluster.ask("s0c", "GET", "archive") == archive), "s0b is back with a sound copy, but the damaged key cannot be read"
        return f"an undamaged key was served after {waited:.1f} s, and the damaged one once s0b was back"


verdict(case)

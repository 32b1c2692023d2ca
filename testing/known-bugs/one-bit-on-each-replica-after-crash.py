#!/usr/bin/env python3
"""After a crash each replica has one flipped bit in its newest table, each in another key. The shard should serve again."""
import os
import time

from harness import Cluster, Error, eventually, promise, verdict

WALLETS = 50
ROUNDS = 100


def flip_a_bit(cluster, node, markers):
    """In the newest table that shows one of the markers."""
    for path in sorted((path for path in cluster.files(node) if "/store/" in path), key=os.path.getmtime, reverse=True):
        with open(path, "r+b") as file:
            contents = file.read()
            for marker in markers:
                if (at := contents.find(marker)) >= 0:
                    file.seek(at)
                    file.write(bytes([marker[0] ^ 1]))
                    return
    raise AssertionError(f"{node} has no such table")


def case():
    with Cluster(1, "--memory", "64MiB") as cluster:
        assert cluster.await_healthy()
        client = cluster.connect("s0a")
        # Each value fills a block of its own, and each later write reads the old value.
        values = {f"wallet{number}": os.urandom(1200) for number in range(WALLETS)}
        assert client("SET", "seat", "ann") == "OK"
        assert set(client.pipeline([("SET", name, value) for name, value in values.items()])) == {"OK"}
        for _ in range(ROUNDS):
            assert all(isinstance(length, int) for length in client.pipeline([("APPEND", name, "+") for name in values]))
        time.sleep(1)
        cluster.fault("kill", "s0a", "s0b", "s0c")
        for node, value in zip(("s0a", "s0b", "s0c"), values.values()):
            flip_a_bit(cluster, node, [value[100:116], value[200:216]])
        cluster.fault("restart", "s0a", "s0b", "s0c")
        began = time.time()

        def serves():
            return cluster.ask("s0a", "GETSET", "seat", "ann") == "ann"

        promise(eventually(60, serves), f"60 s after the restart, with all three up: {cluster.ask('s0a', 'GET', 'seat')}")
        took_s = time.time() - began
        for name, value in values.items():
            replies = []
            eventually(20, lambda: replies.append(cluster.ask("s0a", "GET", name)) or not isinstance(replies[-1], Error))
            assert replies[-1] == value.decode("latin1") + "+" * ROUNDS, f"the shard serves, but {name} gives {str(replies[-1])[:80]!r}"
        return f"it served {took_s:.1f} s after the restart, and has every value"


verdict(case)

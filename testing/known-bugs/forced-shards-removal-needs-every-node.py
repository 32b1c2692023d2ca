#!/usr/bin/env python3
"""docs/operations.md: `remove-shard` needs only that every shard serves, and other servers may be down meanwhile.

A forced shard still cannot be removed while a node of another shard is down, if that node sent a transaction which it has lost.
CONTROL=1 leaves that node up.
"""
import os
import threading
import time

from harness import Cluster, eventually, promise, verdict

LOST = ["s2a", "s2b", "s2c"]


def attempt():
    with Cluster(3, "--memory", "64MiB") as cluster:
        write, stop = ("MSET", cluster.key_on(0, "k"), 1, cluster.key_on(2, "k"), 1), threading.Event()

        def load(node):
            while not stop.is_set():
                cluster.ask(node, *write)

        for node in cluster.nodes:
            threading.Thread(target=load, args=(node,), daemon=True).start()
        time.sleep(2)
        cluster.fault("kill", *LOST)
        stop.set()
        cluster.fault("wipe", *LOST)
        if not os.environ.get("CONTROL"):
            cluster.fault("kill", "s1c")
        cluster.fault("restart", *LOST)
        time.sleep(2)
        cluster.must("bootstrap", "--lost-shard", 2, "--accept-data-loss")
        assert eventually(20, lambda: cluster.ask("s0a", *write) == "OK")
        done = cluster.run("remove-shard", 2)
        promise(done.returncode == 0, done.stderr.strip().splitlines()[-1:])
        return "the forced shard was removed"


def case():
    # The node may have had no transaction under way.
    return [attempt() for _ in range(6)][-1]


verdict(case)

#!/usr/bin/env python3
"""A key is set, and then one on another shard with a longer lifetime. `KEYS` may not list the first without the second."""
import os
import random
import signal
import time

from harness import Cluster, Error, encode, promise, verdict

# The case ends at the first try that shows the bug.
TRIES = 600
LIFETIME_MS = 100


def case():
    with Cluster(2, "--memory", "64MiB", delay="5ms") as cluster:
        assert cluster.await_healthy(60)
        early, late = cluster.key_on(0, "early"), cluster.key_on(1, "late")
        leaders = [next(node for node in shard["nodes"] if node["role"] == "leader") for shard in cluster.shards()]
        near, far = (cluster.connect(node["id"], 60) for node in leaders)
        sizes = []
        for count in range(TRIES):
            deadline = time.monotonic() + LIFETIME_MS / 1000
            if near("SET", early, 1, "PX", LIFETIME_MS) != "OK" or far("SET", late, 1, "PX", LIFETIME_MS + 2) != "OK":
                continue
            time.sleep(max(0, deadline - random.uniform(0.015, 0.06) - time.monotonic()))
            near.socket.sendall(encode("KEYS", "*"))
            time.sleep(random.uniform(0.004, 0.022))
            os.kill(leaders[1]["pid"], signal.SIGSTOP)
            time.sleep(0.03)
            os.kill(leaders[1]["pid"], signal.SIGCONT)
            keys = near.read()
            if not isinstance(keys, Error):
                promise(keys != [early], f"KEYS had the earlier key and not the later one, in try {count + 1}")
                sizes.append(len(keys))
    return f"of {TRIES} tries, {sizes.count(2)} had both keys, {sizes.count(1)} the later one and {sizes.count(0)} none"


verdict(case)

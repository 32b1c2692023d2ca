#!/usr/bin/env python3
"""A key is set, and then one on another shard with a longer lifetime. No answer may show the first outlasting the second."""
import os
import random
import signal
import time

from harness import Cluster, Error, encode, promise, verdict

# About one try in five shows the bug. The case ends at the first that does.
TRIES = 600


def case():
    with Cluster(2, "--memory", "64MiB", delay="5ms") as cluster:
        assert cluster.await_healthy(60)
        early, late = cluster.key_on(0, "early"), cluster.key_on(1, "late")
        leaders = [next(node for node in shard["nodes"] if node["role"] == "leader") for shard in cluster.shards()]
        near, far = (cluster.connect(node["id"], 60) for node in leaders)
        block = [("MULTI",), ("PTTL", early), ("PTTL", late), ("EXEC",)]
        for count in range(TRIES):
            if near("SET", early, 1, "PX", 60_000) != "OK" or far("SET", late, 1, "PX", 60_002) != "OK":
                continue
            near.socket.sendall(b"".join(encode(*command) for command in block))
            time.sleep(random.uniform(0.004, 0.022))
            os.kill(leaders[1]["pid"], signal.SIGSTOP)
            time.sleep(0.03)
            os.kill(leaders[1]["pid"], signal.SIGCONT)
            left = [near.read() for _ in block][-1]
            if not isinstance(left, Error):
                assert min(left) > 0, left
                promise(left[0] <= left[1], f"the earlier key had {left[0]} ms left and the later one {left[1]}, in try {count + 1}")
    return f"the lifetimes were in order in {TRIES} tries"


verdict(case)

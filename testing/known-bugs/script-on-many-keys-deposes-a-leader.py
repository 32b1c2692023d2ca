#!/usr/bin/env python3
"""A script that reads 20,000 hashes keeps another client of its shard waiting for over 250 ms."""
import threading
import time

from harness import Cluster, promise, verdict

KEYS = 19_990
READ_ALL = f"local n = 0 for i = 1, {KEYS} do n = n + #redis.call('HGETALL', 'h' .. i) end redis.call('SET', 'fields', n) return n"


def case():
    with Cluster(2, "--memory", "512MiB") as cluster:
        client, waits = cluster.connect("s0a", timeout=60), []
        tag = "{" + cluster.key_on(1, "tag") + "}"
        fields = [word for field in range(20) for word in (f"field{field}", "value")]
        for first in range(1, KEYS + 1, 500):
            client.pipeline([("HSET", f"{tag}{key}", *fields) for key in range(first, first + 500)])
        script = threading.Thread(target=client, args=("EVAL", READ_ALL.replace("'h'", repr(tag)), 0))
        script.start()
        other = cluster.connect("s1b")
        while script.is_alive():
            began = time.time()
            other("SET", tag + "other", 1)
            waits.append(time.time() - began)
        promise(max(waits) < 0.25, f"a SET of another key waited {max(waits):.2f} s")
        return f"a SET of another key waited at most {max(waits):.2f} s"


verdict(case)

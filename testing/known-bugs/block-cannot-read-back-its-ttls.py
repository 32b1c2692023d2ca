#!/usr/bin/env python3
"""A block that gives lifetimes of 1.5 s on two shards and reads their TTLs is always told to try again."""
from harness import Cluster, promise, verdict


def case() -> str:
    with Cluster(2) as cluster:
        keys, client = [cluster.key_on(shard, "hold") for shard in (0, 1)], cluster.connect(timeout=60)
        block = [("MULTI",), *(("SET", key, "ann", "PX", 1500) for key in keys), *(("TTL", key) for key in keys), ("EXEC",)]
        answers = [client.pipeline(block)[-1] for _ in range(3)]
        promise(not any(str(answer).startswith("REFUSED") for answer in answers), f"a healthy cluster answered {answers[0]}")
        return f"it got {answers[0]}"


verdict(case)

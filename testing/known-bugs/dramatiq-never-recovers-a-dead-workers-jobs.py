#!/usr/bin/env python3
"""A script that requeues a dead worker's job, and then looks for its other keys as Dramatiq's does, is undone."""
from harness import Cluster, promise, verdict

SCRIPT = "redis.call('RPUSH', KEYS[2], redis.call('SPOP', KEYS[1] .. '.default')) return #redis.call('KEYS', KEYS[1] .. '*')"


def case() -> str:
    with Cluster(1, "--replicas", 1) as cluster:
        client = cluster.connect()
        assert client("SADD", "{jobs}:acks.worker.default", "mail") == 1
        reply = client("EVAL", SCRIPT, 2, "{jobs}:acks.worker", "{jobs}:default")
        promise("not allowed from script" not in str(reply), f"the job is not requeued: {reply}")
        assert (reply, client("LPOP", "{jobs}:default")) == (0, "mail")
        return "the job was requeued"


verdict(case)

#!/usr/bin/env python3
"""Of a rate limiter's 1,000 simultaneous scripts on one connection, the last are refused although their client is reading its replies."""
from harness import Cluster, promise, verdict

SCRIPT = "redis.call('SET', KEYS[1], 0, 'EX', 60, 'NX') return {redis.call('INCR', KEYS[1]), redis.call('PTTL', KEYS[1])}"


def case() -> str:
    with Cluster(3) as cluster:
        replies = cluster.connect().pipeline([["EVAL", SCRIPT, 1, f"user{n}"] for n in range(1000)])
        errors = [reply for reply in replies if reply[0] != 1]
        assert all(error.startswith("REFUSED") for error in errors), errors
        promise(not errors, f"{len(errors)} of 1,000 scripts were refused")
        return "every script ran"


verdict(case)

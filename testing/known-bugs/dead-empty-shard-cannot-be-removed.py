#!/usr/bin/env python3
"""An added shard whose servers are gone blocks FLUSHALL and cannot be removed, although it never had a slot."""
from harness import Cluster, eventually, promise, verdict


def case() -> str:
    with Cluster(1) as cluster:
        cluster.must("add-shard")
        assert not cluster.shards()[1]["slots"]
        cluster.fault("kill", "s1a", "s1b", "s1c")
        removal = cluster.run("remove-shard", 1)
        promise(removal.returncode == 0, f"remove-shard failed: {removal.stderr.strip().splitlines()[:1]}")
        assert eventually(30, lambda: cluster.ask("s0a", "FLUSHALL") == "OK")
        return "the shard was removed, and FLUSHALL works"


verdict(case)

#!/usr/bin/env python3
"""After `remove-shard` has left one shard, a forced start of that gives slots back to the removed one."""
from harness import Cluster, eventually, promise, verdict

NODES = ["s0a", "s0b", "s0c"]


def case() -> str:
    with Cluster(2) as cluster:
        own, inherited = cluster.key_on(0, "seat"), cluster.key_on(1, "seat")
        cluster.must("remove-shard", 1)
        assert eventually(30, lambda: cluster.ask("s0a", "SET", inherited, 1) == "OK")
        for action in ("kill", "wipe", "restart"):
            cluster.fault(action, *NODES)
        assert eventually(60, lambda: cluster.run("bootstrap", "--lost-shard", 0, "--accept-data-loss").returncode == 0)
        assert eventually(30, lambda: cluster.ask("s0a", "SET", own, 2) == "OK")
        serves = eventually(5, lambda: cluster.ask("s0a", "SET", inherited, 2) == "OK")
        promise(serves, f"the only shard has slots {cluster.shards()[0]['slots']}, and nobody serves the rest")
        return "the inherited slots serve"


verdict(case)

#!/usr/bin/env python3
"""A node that reaches only its own shard refuses the other shards' requests, but tells its load balancer that it is ready."""
import time
import urllib.error
import urllib.request

from harness import Cluster, eventually, promise, verdict


def is_ready(address: str) -> bool:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/health", timeout=10):
            return True
    except urllib.error.HTTPError:
        return False


def case() -> str:
    with Cluster(2) as cluster:
        key = cluster.key_on(1, "seat")
        cluster.fault("cut-cross-shard", "s0c")
        time.sleep(5)
        assert eventually(30, lambda: cluster.ask("s0a", "SET", key, "ann") == "OK")
        misleads = eventually(10, lambda: cluster.ask("s0c", "GET", key) != "ann" and is_ready(cluster.nodes["s0c"]["http"]))
        promise(not misleads, "s0c is ready, and cannot serve a healthy shard's key")
        return "s0c served the key or was not ready"


verdict(case)

#!/usr/bin/env python3
"""RENAME fails for a collection of over 8 MiB, even within one slot."""
from harness import Cluster, eventually, promise, verdict


def case() -> str:
    with Cluster(1) as cluster:
        client = cluster.connect(timeout=60)
        assert eventually(120, lambda: client("RPUSH", "{t}old", "x" * 500_000) == 20)
        answer = client("RENAME", "{t}old", "{t}new")
        promise(answer == "OK", f"RENAME of 10 MB got {answer}")
        assert client("LLEN", "{t}new") == 20
        return "it was renamed"


verdict(case)

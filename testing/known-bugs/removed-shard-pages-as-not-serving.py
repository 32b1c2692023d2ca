#!/usr/bin/env python3
"""After `skein remove-shard`, the shipped rules page that the removed shard "has no leader; requests that need it are refused"."""
import time

from harness import Cluster, promise, verdict
from user_kit import CONTROL, prometheus


def case():
    with Cluster(2, "--memory", "64MiB") as c, prometheus(c) as watcher:
        time.sleep(5)
        assert not watcher.alerts()
        c.must(*(("move", "--slots", "8192-16383", "--to", 0) if CONTROL else ("remove-shard", 1)))
        time.sleep(75)
        status = c.must("status").strip().splitlines()[-1]
        assert status.startswith("Healthy") and c.ask("s0a", "MSET", "a", 1, "b", 2) == "OK", status
        promise(not watcher.alerts(), f"75 s after the removal the status says {status!r}, and these fire: {watcher.alerts()}")
        return "no alert fires for a healthy cluster"


verdict(case)

#!/usr/bin/env python3
"""Overwritten values are never freed while each database has under about 60 MiB of them. So 15 MiB of data can take 700 MiB."""
import os
import time

from harness import Cluster, eventually, promise, verdict

MIB = 1 << 20


def case():
    with Cluster(1) as cluster:
        client = cluster.connect(timeout=60)
        for turn in range(48):
            for number in range(1, 16):
                client("SELECT", 0 if os.environ.get("CONTROL") else number)
                words = [word for key in range(8) for word in (f"{number}:{key}", os.urandom(MIB // 8))]
                assert eventually(20, lambda: client("MSET", *words) == "OK")
            # A flush of another database brings a checkpoint, as ten quiet seconds would.
            client.pipeline([("SELECT", 1 if os.environ.get("CONTROL") else 0), ("FLUSHDB",)])
            time.sleep(0.3)
        def stores():
            return [node["status"]["store_bytes"] // MIB for node in cluster.status()]
        live, allowed = 15, 2 * 15 * 1.5 + 300
        promise(eventually(60, lambda: max(stores()) <= allowed),
                f"after an idle minute, stores with {live} MiB of live data take {stores()} MiB; the manual allows {allowed:.0f} for the whole disk")
        return f"stores with {live} MiB of live data take {stores()} MiB"


verdict(case)

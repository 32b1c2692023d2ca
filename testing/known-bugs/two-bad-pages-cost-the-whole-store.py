#!/usr/bin/env python3
"""Under 8 KiB of bad sectors in a small table make a starting node give up its whole store. After a power cut its shard then stays down."""
import os
import time

from harness import Cluster, eventually, promise, verdict


def case():
    with Cluster(1) as cluster:
        client = cluster.connect()
        client("MSET", *[word for key in range(2000) for word in (key, os.urandom(200))])
        client.pipeline([("SELECT", 1), ("SET", "job", "one")])
        def tables():
            return sorted((path for path in cluster.files("s0c") if path.endswith(".table")), key=os.path.getsize)
        assert eventually(60, lambda: len(tables()) >= 2), "no checkpoint came"
        time.sleep(2)
        cluster.fault("kill", *cluster.nodes)
        small = os.path.getsize(tables()[0])
        assert small <= 8192, small
        with open(tables()[-1 if os.environ.get("CONTROL") else 0], "r+b") as table:
            table.write(bytes(small))
        cluster.fault("reboot", *cluster.nodes)
        serves = eventually(20, lambda: cluster.ask("s0a", "STRLEN", 7) == 200)
        is_quarantined = any("/quarantine/" in path for path in cluster.files("s0c"))
        waiting = [node["status"]["waiting"] for node in cluster.status()][0]
        promise(serves and not is_quarantined,
                f"{small} bad bytes in a row on one replica: its store is in quarantine: {is_quarantined}; the shard serves: {serves}; {waiting}")
        return f"{small} bad bytes in a row stopped nothing"


verdict(case)

#!/usr/bin/env python3
"""RESTORE of a missing key, with a Unix time that has passed, announces a deletion that never happened."""
from harness import Cluster, promise, verdict


def case():
    with Cluster(1, "--memory", "128MiB") as cluster:
        client, subscriber = cluster.connect(), cluster.connect()
        subscriber("SUBSCRIBE", "__keyevent@0__:del")
        assert client("SET", "real", 1) == "OK"
        assert client("RESTORE", "missing", 1, client("DUMP", "real").encode("latin1"), "ABSTTL") == "OK"
        assert client("DEL", "real") == 1
        first = subscriber.read()[2]
        promise(first == "real", f"the deletion of {first!r} was announced")
        return "only the real deletion was announced"


verdict(case)

#!/usr/bin/env python3
"""One MSET over 80 values of 1 MB disconnects every subscriber to keyspace events, although no event is due."""
from harness import Cluster, promise, verdict


def case():
    with Cluster(1, "--memory", "256MiB") as cluster:
        client = cluster.connect()
        assert all(client("SET", key, "x" * 10**6) == "OK" for key in range(80))
        subscriber = cluster.connect()
        subscriber("SUBSCRIBE", "__keyevent@0__:del")
        assert client("MSET", *[word for key in range(80) for word in (key, 1)]) == "OK"
        assert client("DEL", 0) == 1
        try:
            heard = [subscriber.read(), subscriber("PING")]
        except ConnectionError:
            heard = None
        promise(heard, "the subscriber was disconnected")
        return "the subscriber stayed connected"


verdict(case)

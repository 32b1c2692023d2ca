#!/usr/bin/env python3
"""A client that half-closes after a blocking pop of a full list gets neither the element nor a refusal."""
import socket

from harness import Cluster, encode, eventually, promise, verdict


def case() -> str:
    # The delay makes sure that the close arrives before the node has looked at the list.
    with Cluster(1, delay="50ms") as cluster:
        assert eventually(30, lambda: cluster.ask("s0a", "RPUSH", "jobs", *range(5), timeout=30) == 5)
        for _ in range(5):
            client = cluster.connect(timeout=30)
            client.socket.sendall(encode("BLPOP", "jobs", 1))
            client.socket.shutdown(socket.SHUT_WR)
            promise(client.file.read(), "the node closed the connection without a reply")
        return "every pop got a reply"


verdict(case)

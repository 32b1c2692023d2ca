#!/usr/bin/env python3
"""A cluster-mode client gets its map while a shard has no slots, and that shard then gets some. Its KEYS should find every key.

The script plays the client, which asks each primary of its map, and would fetch that again only after an error.
"""
from harness import Cluster, Connection, Error, eventually, promise, verdict

KEYS = 300


def case() -> str:
    with Cluster(2, "--memory", "64MiB") as cluster:
        assert cluster.await_healthy()
        assert cluster.ask("s0a", "MSET", *(word for number in range(KEYS) for word in (f"key{number}", 1))) == "OK"

        def move_to(shard: int, ranges: int) -> None:
            cluster.must("move", "--slots", "0-8191", "--to", shard)
            assert eventually(10, lambda: all(len(cluster.ask(node, "CLUSTER", "SLOTS")) == ranges for node in cluster.nodes))

        def connect() -> list[Connection]:
            addresses = {f"{host}:{port}" for _, _, (host, port, *_), *_ in cluster.ask("s1a", "CLUSTER", "SLOTS")}
            return [Connection(address, 10) for address in addresses]

        def count(primaries: list[Connection]) -> int:
            replies = [primary("KEYS", "*") for primary in primaries]
            assert not any(isinstance(reply, Error) for reply in replies), replies
            return sum(map(len, replies))

        move_to(1, ranges=1)
        earlier = connect()
        assert count(earlier) == KEYS
        move_to(0, ranges=2)
        assert count(connect()) == KEYS
        assert all(earlier[0]("GET", f"key{number}") == "1" for number in range(KEYS))
        promise(eventually(5, lambda: count(earlier) == KEYS), f"5 s after the move, it finds {count(earlier)} of {KEYS} keys, without an error")
    return "it found every key"


verdict(case)

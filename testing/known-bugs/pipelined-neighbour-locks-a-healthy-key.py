#!/usr/bin/env python3
"""Two independent SETs arrive together on one connection, just as the second one's shard loses its majority. The first should go through."""
import time

from harness import Cluster, encode, eventually, promise, verdict


def case():
    with Cluster(2, "--memory", "64MiB") as cluster:
        healthy, failing = cluster.key_on(0, "seat"), cluster.key_on(1, "wallet")
        followers = [node["id"] for node in cluster.shards()[1]["nodes"] if node["role"] == "follower"]
        client = cluster.connect("s0a", 0.5)
        assert client("SET", healthy, 0) == client("SET", failing, 0) == "OK"
        cluster.fault("pause", *followers)
        client.socket.sendall(encode("SET", healthy, 1) + encode("SET", failing, 1))
        time.sleep(1)
        eventually(15, lambda: cluster.ask("s0b", "GET", healthy) == "1")
        seen = cluster.ask("s0b", "GET", healthy)
        assert cluster.ask("s0b", "SET", cluster.key_on(0, "other"), 1) == "OK"
        try:
            reply = client.read()
        except OSError:
            reply = "no reply"
        cluster.fault("resume", *followers)
        promise((reply, seen) == ("OK", "1"), f"15 s later the SET for the healthy shard had {reply}, and another client's GET of its key had {seen!r}")

        client.socket.settimeout(30)
        second = client.read()
        expected = ["1", "1" if second == "OK" else "0"]
        assert eventually(30, lambda: cluster.ask("s0b", "MGET", healthy, failing) == expected), f"with the shard back, the second SET had {second}, and the keys hold {cluster.ask('s0b', 'MGET', healthy, failing)}"
    return f"the SET for the healthy shard went through meanwhile, and the other had {second}"


verdict(case)

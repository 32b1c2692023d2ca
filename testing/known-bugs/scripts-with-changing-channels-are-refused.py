#!/usr/bin/env python3
"""A leader can run a script again only with the counts of subscribers that came with it, so a crowd whose channel depends on the data is refused.

CONTROL=1 publishes to one fixed channel. MANY=17 publishes to so many fixed ones instead (16 pass).
"""
import os

from harness import Cluster, encode, promise, verdict

SCRIPT = "return redis.call('PUBLISH', 'order:' .. redis.call('INCR', KEYS[1]), 'new')"
if os.environ.get("CONTROL"):
    SCRIPT = "return redis.call('PUBLISH', 'orders', redis.call('INCR', KEYS[1]))"
if many := os.environ.get("MANY"):
    SCRIPT = f"local id, n = redis.call('INCR', KEYS[1]), 0 for i = 1, {many} do n = n + redis.call('PUBLISH', 'c' .. i, id) end return n"


def case() -> str:
    with Cluster(1, delay="5ms") as cluster:
        clients = [cluster.connect(f"s0{'abc'[number % 3]}", timeout=120) for number in range(300)]
        for client in clients:
            client.socket.sendall(encode("EVAL", SCRIPT, 1, "n"))
        answers = [client.read() for client in clients]
        refused = sum(str(answer).startswith("REFUSED") for answer in answers)
        assert answers.count(0) + refused == len(clients)
        assert cluster.connect()("GET", "n") == str(answers.count(0))
        promise(not refused, f"a healthy, finalized cluster refused {refused} of 300 scripts")
        return "all scripts committed"


verdict(case)

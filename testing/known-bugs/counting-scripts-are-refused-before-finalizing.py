#!/usr/bin/env python3
"""Below level 3 no leader can run a script that uses the reply to PUBLISH, so a crowd of them at one key is refused."""
from harness import Cluster, encode, promise, verdict

SCRIPT = "return redis.call('PUBLISH', 'news', redis.call('INCR', KEYS[1]))"


def case() -> str:
    with Cluster(1, "--level", 2, delay="5ms") as cluster:
        clients = [cluster.connect(f"s0{'abc'[number % 3]}", timeout=120) for number in range(500)]
        for client in clients:
            client.socket.sendall(encode("EVAL", SCRIPT, 1, "n"))
        answers = [client.read() for client in clients]
        refused = sum(str(answer).startswith("REFUSED") for answer in answers)
        assert answers.count(0) + refused == len(clients)
        promise(not refused, f"a healthy cluster refused {refused} of 500 scripts")
        return "all scripts committed"


verdict(case)

#!/usr/bin/env python3
"""120 buyers whose script reads a counter on each of two shards, and a wallet with a TTL, make about two sales a second."""
import random
import threading
import time

from harness import Cluster, Error, now_ms, promise, verdict

SALE = """redis.call('GET', KEYS[1]) redis.call('RPUSH', KEYS[2], 'v') redis.call('GET', KEYS[3]) redis.call('ADD', KEYS[3], 1)
redis.call('RPUSH', KEYS[4], 'v') local n = redis.call('GET', KEYS[5]) redis.call('INCRBY', KEYS[5], 1)
redis.call('REQUIRE', KEYS[1], 'GE', n) redis.call('INCRBY', KEYS[1], -n)
redis.call('HSETEX', KEYS[6], 'PX', 1000000, 'FIELDS', 1, 'b' .. n, 'v') return n"""


def case():
    with Cluster(2, "--memory", "128MiB") as cluster:
        one, other = tags = ["{" + cluster.key_on(shard, "t") + "}" for shard in (0, 1)]
        client, wallets = cluster.connect(), [f"{tags[number % 2]}w{number}" for number in range(40)]
        assert client("MSET", one + "n", 1, other + "n", 1) == "OK"
        assert all(client("SET", wallet, 10**9, "PX", 10**6) == "OK" for wallet in wallets)
        replies, end = [], time.time() + 10

        def buy():
            buyer = cluster.connect(random.choice(list(cluster.nodes)), timeout=60)
            while time.time() < end:
                keys = random.choice(wallets), other + "log", other + "n", one + "log", one + "n", other + "h"
                token = f"{random.choice(tags)}{random.random()}"
                replies.append(buyer.multi(("ONCE", token, "SENT", now_ms()), ("EVAL", SALE, len(keys), *keys)))

        buyers = [threading.Thread(target=buy) for _ in range(120)]
        for buyer in buyers:
            buyer.start()
        for buyer in buyers:
            buyer.join()
        refused = sum(isinstance(reply, Error) for reply in replies)
        promise(2 * refused < len(replies), f"{refused} of {len(replies)} sales were refused, with no fault")
        return f"{refused} of {len(replies)} sales were refused"


verdict(case)

#!/usr/bin/env python3
"""After a rush of one second, a sale whose fare rises is refused at every attempt, although its client is now the only one."""
import os
import threading
import time

from harness import Cluster, is_refusal, promise, verdict

SHAPE = os.environ.get("SHAPE", "watch")
DEBIT = "'HINCRBY', KEYS[2], 'balance', -100 - seat" if SHAPE == "field" else "'DECRBY', KEYS[2], 100 + seat"
SELL = f"local seat = redis.call('INCR', KEYS[1]) local left = redis.call({DEBIT}) return {{seat, left}}"


def case():
    with Cluster(3, "--memory", "128MiB") as c:
        assert c.await_healthy()
        counter, tag = c.key_on(0, "sold"), "{" + c.key_on(1, "wallets") + "}"

        def buy(db, wallet):
            sale = ("EVAL", SELL, 2, counter, wallet)
            return db.pipeline({"watch": [("WATCH", wallet), ("MULTI",), sale, ("EXEC",)], "get": [("MULTI",), sale, ("GET", wallet), ("EXEC",)],
                                "condition": [("MULTI",), sale, ("EXEC", "IFNE", wallet, "closed")], "field": [sale]}[SHAPE])[-1]

        def rush(wallet):
            db, end = c.connect("s2b"), time.time() + 1
            while time.time() < end and not os.environ.get("CONTROL"):
                buy(db, wallet)

        wallets, db = [f"{tag}wallet:{rider}" for rider in range(6)], c.connect("s2b")
        for wallet in wallets:
            assert db(*(("HSETEX", wallet, "EX", 3600, "FIELDS", 1, "coupon", 5) if SHAPE == "field" else ("SET", wallet, 10 ** 9))) in (1, "OK")
        for _ in range(3):
            riders = [threading.Thread(target=rush, args=(wallet,)) for wallet in wallets]
            [rider.start() for rider in riders]
            [rider.join() for rider in riders]
            sales, refusals, since, began = 0, 0, 0, time.time()
            while refusals or time.time() < began + 4:
                reply = buy(db, wallets[0])
                if is_refusal(reply):
                    refusals, since = refusals + 1, since if refusals else time.time() - 1
                    promise(refusals < 12, f"after {sales} sales the only client was refused {refusals} times in a row, for {time.time() - since:.0f} s: {reply}")
                    time.sleep(0.5)
                else:
                    assert isinstance(reply, list), reply
                    sales, refusals = sales + 1, 0
        return f"the only client was served, {sales} times in its last 4 s"


verdict(case)

#!/usr/bin/env python3
"""One buyer's failed shard leaves up to dozens of other buyers without a reply, and locks their wallets, for the whole outage."""
import random
import signal
import threading
import time

from harness import Cluster, Error, eventually, is_refusal, promise, verdict
from known_kit import CONTROL, in_background, pids_of, signal_shard

BUYERS, OUTAGE_S = 60, 5
SELL = "local seat = redis.call('INCR', KEYS[1]) redis.call('SET', ARGV[1] .. seat, KEYS[2]) redis.call('INCRBY', KEYS[2], -5) return seat"


def case():
    with Cluster(3, "--memory", "128MiB", "--delay", "3ms") as c:
        train, tags = c.key_on(0, "train"), ["{" + c.key_on(shard, "town") + "}" for shard in range(3)]
        wallets = [f"{tags[1]}wallet:{n}" for n in range(BUYERS)]
        waiting_since, sales, is_over, pids = {}, [], threading.Event(), pids_of(c, 2)

        def buy(wallet, tag):
            db = c.connect("s0a", 30)
            while not is_over.is_set():
                waiting_since[wallet] = time.monotonic()
                reply = db("EVAL", SELL, 2, train, wallet, tag + "order:")
                del waiting_since[wallet]
                time.sleep(.1) if isinstance(reply, Error) else sales.append(reply)

        other = tags[1 if CONTROL else 2]
        buyers = [in_background(buy, wallet, tags[1]) for wallet in wallets] + [in_background(buy, other + "wallet", other)]
        try:
            for attempt in range(15 if CONTROL else 40):
                goal = len(sales) + 500
                assert eventually(20, lambda: len(sales) > goal), "the sale does not run"
                time.sleep(random.random() * .05)
                signal_shard(c, 2, signal.SIGSTOP, pids)
                failed = time.monotonic()
                try:
                    def hung():
                        return [it for it in wallets if waiting_since.get(it, 1e99) < failed + .2]
                    eventually(OUTAGE_S, lambda: time.monotonic() > failed + .5 and not hung())
                    stuck = hung()
                    locked = [it for it in stuck[:5] if is_refusal(c.ask("s1a", "GET", it))]
                    promise(not locked, f"in outage {attempt + 1}, {len(stuck)} of {BUYERS} buyers that use only shards 0 and 1 had no reply {OUTAGE_S} s after "
                            f"shard 2 failed, and a GET of {len(locked)} of {len(stuck[:5])} of their wallets was refused")
                finally:
                    signal_shard(c, 2, signal.SIGCONT, pids)
        finally:
            is_over.set()
            [buyer.join(10) for buyer in buyers]
        return f"in {attempt + 1} outages, no wallet of another buyer stayed locked"


verdict(case)

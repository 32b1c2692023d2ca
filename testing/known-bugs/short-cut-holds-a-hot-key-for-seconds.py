#!/usr/bin/env python3
"""A cut of 0.3 s between two leaders leaves a hot key refused, and its buyers without replies, for many seconds after it has healed."""
import os
import threading
import time

from harness import Cluster, Error, eventually, promise, verdict
from known_kit import CONTROL, in_background, leader

BUYERS = int(os.environ.get("BUYERS", 200))
SELL = "return {redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2])}"


def case():
    with Cluster(3, "--memory", "128MiB", "--delay", "2ms") as c:
        trains, slowest = [c.key_on(shard, "train") for shard in (0, 1)], 0
        for attempt in range(8):
            victim, replies, is_over = leader(c, attempt % 2)["id"], [], threading.Event()

            def buy():
                db = c.connect("s2b", 120)
                while not is_over.is_set():
                    replies.append(db("EVAL", SELL, 2, *trains))

            buyers = [in_background(buy) for _ in range(BUYERS)]
            assert eventually(20, lambda: len(replies) > 8 * BUYERS)
            CONTROL or c.fault("cut-cross-shard", victim)
            is_over.set()
            time.sleep(.3)
            CONTROL or c.fault("heal", victim)
            healed = time.monotonic()
            eventually(90, lambda: not isinstance(c.ask("s2a", "GET", trains[1]), Error))
            slowest = max(slowest, time.monotonic() - healed)
            [buyer.join() for buyer in buyers]
            promise(slowest < 3, f"in attempt {attempt + 1}, with {BUYERS} buyers, the second train was refused for {slowest:.1f} s after the cut had healed")
        return f"the second train was served within {slowest:.1f} s each time"


verdict(case)

#!/usr/bin/env python3
"""Buyers whose script searches for a free seat get no answer for minutes, on a healthy cluster."""
import os
import selectors
import time

from harness import Cluster, encode, promise, verdict

TAKEN = 0 if os.environ.get("CONTROL") == "1" else 900
BUYERS, PATIENCE_S = 300, 15

SELL = """
local seat = redis.call('INCR', KEYS[1])
while redis.call('EXISTS', 'seat:' .. seat) == 1 do seat = redis.call('INCR', KEYS[1]) end
redis.call('SET', 'seat:' .. seat, ARGV[1])
return seat
"""


def case():
    with Cluster(3, "--memory", "256MiB") as cluster:
        counter = cluster.key_on(0, "next")
        assert cluster.ask("s0a", "MSET", counter, 0, *(word for seat in range(1, TAKEN + 1) for word in (f"seat:{seat}", "staff"))) == "OK"
        buyers, waiting = [cluster.connect("s0a") for _ in range(BUYERS)], selectors.DefaultSelector()
        began = time.time()
        for rider, buyer in enumerate(buyers):
            buyer.socket.sendall(encode("EVAL", SELL, 1, counter, rider))
            waiting.register(buyer.socket, selectors.EVENT_READ, buyer)
        while waiting.get_map() and time.time() < began + PATIENCE_S:
            for event, _ in waiting.select(0.5):
                event.data.read()
                waiting.unregister(event.fileobj)
        unanswered, took = len(waiting.get_map()), time.time() - began
        cluster.fault("kill", "s0a")
        promise(not unanswered, f"{unanswered} of {BUYERS} buyers have had no reply after {PATIENCE_S} s, with no fault")
        return f"all {BUYERS} buyers had a reply within {took:.1f} s"


verdict(case)

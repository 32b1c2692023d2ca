#!/usr/bin/env python3
"""After many fields of a hash have ended together, reading its few live fields is refused for seconds, on an idle and healthy cluster."""
import os
import time

from harness import Cluster, is_refusal, now_ms, promise, verdict

FIELDS = 2000 if os.environ.get("CONTROL") else 200_000


def case():
    with Cluster(1) as c:
        db = c.connect(timeout=60)
        close = now_ms() + 4000 + FIELDS // 20
        for start in range(0, FIELDS, 2000):
            assert db("HSETEX", "holds", "PXAT", close, "FIELDS", 2000, *[word for n in range(start, start + 2000) for word in (f"seat{n}", 1)]) == 1
        db("HSET", "holds", "train", "T1")
        assert now_ms() < close, "the load took too long"
        time.sleep(close / 1000 - time.time() + .05)
        began, refusals = time.time(), 0
        while is_refusal(reply := db("HGETALL", "holds")) and time.time() - began < 120:
            refusals += 1
        promise(not refusals, f"HGETALL was refused {refusals} times, for {time.time() - began:.1f} s")
        promise(reply == ["train", "T1"], f"HGETALL gave {str(reply)[:100]}")
        return f"HGETALL answered in {time.time() - began:.2f} s"


verdict(case)

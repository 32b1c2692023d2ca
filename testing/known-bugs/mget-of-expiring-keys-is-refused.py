#!/usr/bin/env python3
"""On an idle, healthy cluster, an MGET is refused again and again for as long as its keys expire one after another."""
import os
import time

from harness import Cluster, Error, now_ms, promise, verdict

KEYS, GAP_MS = 600, 0 if os.environ.get("CONTROL") else 5


def case():
    with Cluster(1) as c:
        db, keys, first = c.connect("s0b"), [f"page:{n}" for n in range(KEYS)], now_ms() + 2000
        assert set(db.pipeline([("SET", key, "cached", "PXAT", first + n * GAP_MS) for n, key in enumerate(keys)])) == {"OK"}
        assert db("MGET", *keys) == ["cached"] * KEYS, "the load took too long"
        time.sleep(max(0, first / 1000 - time.time()))
        replies = []
        while now_ms() < first + 2200:
            replies.append(db("MGET", *keys))
        refused = [reply for reply in replies if isinstance(reply, Error)]
        promise(not refused, f"{len(refused)} of {len(replies)} MGETs failed on an idle cluster: {refused[:1]}")
        return f"all {len(replies)} MGETs were answered"


verdict(case)

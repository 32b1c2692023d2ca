#!/usr/bin/env python3
"""If one shard fails during a FLUSHDB, the healthy shards serve no key for as long as it is down."""
import os
import signal
import time

from harness import Broken, Cluster, Error, encode, eventually, is_refusal, verdict
from known_kit import CONTROL, leader, pids_of, signal_shard

DELAY_MS = float(os.environ.get("DELAY", 10))


def case():
    with Cluster(3, "--memory", "128MiB", "--delay", f"{DELAY_MS:g}ms") as c:
        keys, fresh = [c.key_on(shard, "old") for shard in range(3)], [c.key_on(shard, "new") for shard in range(2)]
        for attempt, delays in enumerate((4.5, 5, 4.25, 5.5, 4.75, 3.75, 5.25, 3.25, 2.5)[:4 if CONTROL else 9]):
            db, pids = c.connect(leader(c, 0)["id"]), pids_of(c, 2)
            write_all = ("MSET", *[word for key in keys for word in (key, 1)])
            assert all(eventually(15, lambda: db(*write_all) == "OK") for _ in range(3))
            db.socket.sendall(encode(*(write_all if CONTROL else ("FLUSHDB",))))
            time.sleep(delays * DELAY_MS / 1000)
            signal_shard(c, 2, signal.SIGKILL, pids)
            def ask():
                return [c.ask(f"s{shard}a", *words) for shard, key in enumerate(fresh) for words in [("GET", key), ("SET", key, 1)]]
            if not eventually(10, lambda: not any(isinstance(it, Error) for it in ask())):
                replies, numbered = ask(), c.connect("s0a", 3)
                try:
                    other = numbered.pipeline([("SELECT", 1), ("GET", "x")])[1]
                except OSError:
                    other = "no reply"
                raise Broken(f"10 s after shard 2 was killed (attempt {attempt + 1}), shards 0 and 1 refused {sum(map(is_refusal, replies))} of 4 requests "
                             f"for new keys: {replies[0]}. A GET on database 1 got: {other}")
            c.fault("restart", "s2a", "s2b", "s2c")
        return f"shards 0 and 1 served in all {attempt + 1} outages"


verdict(case)

#!/usr/bin/env python3
"""A following backup ends with an error once S3 has answered 503 for about 13 s, where three minutes were meant."""
import contextlib
import time

from harness import PORT, SKEIN, Cluster, promise, verdict
from s3_kit import Store, serving
from user_kit import CONTROL, running

OUTAGE_S, BACKUPS = 2 if CONTROL else 60, 6


def case():
    store = Store()
    with Cluster(1, "--memory", "64MiB") as c, serving(store, PORT + 40) as skein, contextlib.ExitStack() as stack:
        def follow(n):
            return running(SKEIN, "backup", "--dir", c.dir, "--to", f"s3://bucket/{n}", "--follow", env=skein.env)
        backups, ended = [stack.enter_context(follow(n)) for n in range(BACKUPS)], {}
        time.sleep(8)
        assert all(backup.poll() is None for backup in backups) and store.objects
        began = time.time()
        store.refuse = lambda *_: time.time() < began + OUTAGE_S and (503, b"<Error><Code>SlowDown</Code></Error>")
        while time.time() < began + OUTAGE_S + 5:
            c.ask("s0a", "INCR", "sold")
            for backup in backups:
                if backup.poll() is not None:
                    ended.setdefault(backup, round(time.time() - began))
            time.sleep(0.2)
        promise(not ended, f"in an outage of {OUTAGE_S} s, {len(ended)} of {BACKUPS} following backups gave up, after {sorted(ended.values())} s")
        return f"all {BACKUPS} backups outlasted an outage of {OUTAGE_S} s"


verdict(case)

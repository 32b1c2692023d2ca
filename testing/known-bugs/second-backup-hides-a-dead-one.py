#!/usr/bin/env python3
"""With two following backups, such as one to a folder and one to another site, the death of either raises no alert."""
import contextlib
import time

from harness import SKEIN, Cluster, eventually, promise, verdict
from user_kit import CONTROL, prometheus, running


def case():
    with Cluster(1, "--memory", "64MiB") as c, prometheus(c) as watcher:
        def follow(place):
            return running(SKEIN, "backup", "--dir", c.dir, "--to", f"{c.root}/{place}", "--follow")
        with contextlib.nullcontext() if CONTROL else follow("near"):
            with follow("far") as far:
                time.sleep(12)
                assert far.poll() is None and not watcher.alerts()
            fired = eventually(120, lambda: "SkeinBackupBehind" in watcher.alerts())
            promise(fired, f"two minutes after a following backup was killed, these fire: {watcher.alerts()}")
            return "the alert fired"


verdict(case)

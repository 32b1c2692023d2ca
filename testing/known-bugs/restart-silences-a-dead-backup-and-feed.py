#!/usr/bin/env python3
"""If the nodes restart after a following backup or a named feed has died, no alert says that they are dead."""
import time

from harness import SKEIN, Cluster, eventually, promise, verdict
from user_kit import CONTROL, prometheus, running


def case():
    with Cluster(1, "--memory", "64MiB") as c, prometheus(c) as watcher:
        with (running(SKEIN, "backup", "--dir", c.dir, "--to", c.root + "/backup", "--follow") as backup,
              running(SKEIN, "feed", "--dir", c.dir, "--name", "mailer") as feed):
            time.sleep(12)
            assert backup.poll() is None and feed.poll() is None and not watcher.alerts()
        died = time.time()
        assert eventually(70, lambda: "SkeinBackupBehind" in watcher.alerts()), "the alert did not fire at all"
        if not CONTROL:
            c.must("restart")
        assert c.ask("s0a", "SET", "seat", "ann") == "OK"
        time.sleep(max(0, died + 170 - time.time()))
        missing = sorted({"SkeinBackupBehind", "SkeinFeedBehind"} - set(watcher.alerts()))
        promise(not missing, f"170 s after the backup and the feed died, {missing} do not fire. Firing: {watcher.alerts()}")
        return "both alerts fire"


verdict(case)

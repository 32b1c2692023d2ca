#!/usr/bin/env python3
"""While a shard is down, a FLUSHDB of one database makes a restore omit a healthy shard's later writes to another."""
import signal
import subprocess
import time

from harness import PORT, SKEIN, Cluster, Connection, eventually, promise, verdict
from user_kit import running


def skein(*words):
    return subprocess.run([SKEIN, *map(str, words)], capture_output=True, text=True, timeout=200)


def case():
    with Cluster(2, "--replicas", 1, "--memory", "64MiB") as old:
        place, new, client = old.root + "/backup", old.root + "/new", old.connect()
        near, far, later = old.key_on(0, "near"), old.key_on(1, "far"), old.key_on(0, "later")
        with running(SKEIN, "backup", "--dir", old.dir, "--to", place, "--follow") as backup:
            assert eventually(60, lambda: skein("verify-backup", "--from", place).returncode == 0)
            # The backup never gets the second shard's half of this.
            backup.send_signal(signal.SIGSTOP)
            time.sleep(1)
            assert all(client("MSET", near, value, far, value) == "OK" for value in ["x" * 500_000] * 40 + [1])
            assert client("SET", near, 2) == "OK"
            old.fault("kill", "s1a")
            backup.send_signal(signal.SIGCONT)
            for database in range(1, 16):
                try:
                    old.connect(timeout=0.5).pipeline([("SELECT", database), ("SET", "k", 1), ("FLUSHDB",)])
                except OSError:
                    pass
            assert client("SET", later, 1) == "OK"
            time.sleep(5)
        try:
            restored = skein("restore", "--from", place, "--dir", new, "--shards", 1, "--replicas", 1, "--port", PORT + 40)
            assert restored.returncode == 0, restored.stderr
            skein("up", "--dir", new, "--detach")
            found = Connection(f"127.0.0.1:{PORT + 40}", 20)("GET", later)
        finally:
            skein("down", "--dir", new)
        promise(found == "1", "the restore lacks a write to a key that nothing else has used")
        return "the later write was kept"


verdict(case)

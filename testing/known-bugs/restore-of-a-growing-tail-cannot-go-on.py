#!/usr/bin/env python3
"""A restore is interrupted while a shard of the old cluster is down, and the backup goes on. The same command then fails."""
import os
import subprocess
import time

from harness import PORT, SKEIN, Cluster, eventually, promise, verdict
from user_kit import running


def skein(*words):
    return subprocess.run([SKEIN, *words], capture_output=True, text=True, timeout=200)


def case():
    with Cluster(2, "--replicas", 1, "--memory", "64MiB") as old:
        place, new, tag, client = old.root + "/backup", old.root + "/new", "{" + old.key_on(0, "t") + "}", old.connect()
        for batch in range(20):
            client.pipeline([("SET", f"k{batch}:{key}", os.urandom(20_000)) for key in range(100)])
        with running(SKEIN, "backup", "--dir", old.dir, "--to", place, "--follow"):
            assert eventually(60, lambda: skein("verify-backup", "--from", place).returncode == 0)
            old.fault("kill", "s1a")
            time.sleep(2)
            assert client("SET", tag + "a", 1) == "OK"
            time.sleep(4)
            restore = ["restore", "--from", place, "--dir", new, "--shards", "1", "--replicas", "1", "--port", str(PORT + 40)]
            try:
                with running(SKEIN, *restore, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as first:
                    assert any("Loading" in line for line in first.stdout)
                assert client("SET", tag + "b", 1) == "OK"
                time.sleep(4)
                again = skein(*restore)
            finally:
                skein("down", "--dir", new)
        promise("a part of another backup or moment" not in again.stderr, again.stderr.strip().splitlines()[-1])
        assert again.returncode == 0, again.stderr
        return "the same command finishes the restore"


verdict(case)

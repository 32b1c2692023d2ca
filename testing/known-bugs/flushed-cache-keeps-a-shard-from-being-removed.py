#!/usr/bin/env python3
"""If a numbered database is flushed every second or two, `skein remove-shard` and `skein move` get nowhere with the slots of database 0 before it."""
import os
import subprocess
import threading

from harness import SKEIN, Cluster, eventually, promise, verdict


def case():
    with Cluster(2) as cluster:
        client = cluster.connect()
        for batch in range(60):
            words = [word for key in range(100) for word in (f"{batch}:{key}", os.urandom(10_000))]
            assert eventually(20, lambda: client("MSET", *words) == "OK")
        over = threading.Event()

        def clear():
            cache = cluster.connect("s1b", 60)
            cache("SELECT", 2)
            while not over.wait(1):
                cache.pipeline([("SET", "page", "html"), ("DEL", "page") if os.environ.get("CONTROL") else ("FLUSHDB",)])

        thread = threading.Thread(target=clear)
        thread.start()
        said = []
        try:
            for _ in range(2):
                try:
                    done = subprocess.run([SKEIN, "remove-shard", "--dir", cluster.dir, "0", "--rate", "4MB"],
                                          capture_output=True, text=True, timeout=60)
                except subprocess.TimeoutExpired:
                    said.append("still running after 60 s")
                    continue
                if done.returncode == 0:
                    return "the shard was removed"
                said.append(done.stderr.strip().splitlines()[-1])
        finally:
            over.set()
            thread.join()
        promise(False, f"8 s of copying did not end in two runs of remove-shard: {said}; shard 0 has {cluster.shards()[0]['slots']}")


verdict(case)

#!/usr/bin/env python3
"""Some hundred `FLUSHDB`s of an empty database stop every replica's store for many seconds. The shard then refuses writes to other databases."""
import os
import threading
import time

from harness import Cluster, encode, eventually, is_refusal, promise, verdict


def case():
    with Cluster(1) as cluster:
        over = threading.Event()

        def trickle():
            """Without any writes, a lull would bring a checkpoint."""
            client = cluster.connect("s0b", 60)
            while not over.wait(0.01):
                client("INCR", "visits")

        thread = threading.Thread(target=trickle)
        thread.start()
        try:
            client, caches = cluster.connect(timeout=60), [cluster.connect(timeout=60) for _ in range(500)]
            for cache in caches:
                cache("SELECT", 1)
            for batch in range(170):
                words = [word for key in range(2000) for word in (2000 * batch + key, 1)]
                assert eventually(20, lambda: client("MSET", *words) == "OK")
            time.sleep(1)
            assert not any(path.endswith(".table") for path in cluster.files("s0a")), "a checkpoint has come between"
            for cache in caches:
                cache.socket.sendall(encode("DEL", "page") if os.environ.get("CONTROL") else encode("FLUSHDB"))
            assert all(cache.read() in ("OK", 0) for cache in caches)
            began, refused = time.time(), {"SCAN": [], "SET": []}
            while time.time() - began < 25:
                for command in [("SCAN", 0)] + [("SET", "photo", os.urandom(500_000))] * 20:
                    if is_refusal(client(*command)):
                        refused[command[0]].append(round(time.time() - began, 1))
                        if command[0] == "SET":
                            break
                time.sleep(0.2)
        finally:
            over.set()
            thread.join()
        spans = {name: (len(times), times[0], times[-1]) for name, times in refused.items() if times}
        promise(all(count < 4 for count, _, _ in spans.values()),
                f"refusals on database 0, as (count, first second, last second) after the flushes had been answered: {spans}")
        return f"database 0 was served throughout; refusals: {spans}"


verdict(case)

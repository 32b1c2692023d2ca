#!/usr/bin/env python3
"""If one database is flushed often while the others take writes, the stores fall behind. `SCAN` is refused, and a failover takes seconds."""
import os
import threading
import time

from harness import Cluster, eventually, is_refusal, now_ms, promise, verdict


def case():
    with Cluster(1) as cluster:
        over = threading.Event()

        def repeat(database, pause, commands):
            try:
                client = cluster.connect("s0b", 60)
                client("SELECT", database)
                for turn in range(1_000_000):
                    client.pipeline(commands(turn))
                    if over.wait(pause):
                        return
            except OSError:
                pass

        def work(n):
            return [("MULTI",), ("ONCE", n, "SENT", now_ms()), ("SET", n, "v", "EX", 9999), ("HSET", "h", n, "x" * 100),
                                  ("DEL", n - 3), ("EXEC",)]
        def clear(_):
            return [("SET", "page", "html"), ("DEL", "page") if os.environ.get("CONTROL") else ("FLUSHDB",)]
        loads = [(database, 0.01, work) for database in range(15)] + [(15, 0.01, clear)]
        threads = [threading.Thread(target=repeat, args=load) for load in loads]
        for thread in threads:
            thread.start()
        try:
            time.sleep(40)
            refused = sum(is_refusal(cluster.ask("s0b", "SCAN", 0)) for _ in range(5))
            nodes = cluster.status()
            lags = [node["status"]["log_index"] - node["status"]["applied_index"] for node in nodes]
            leader = next(node["id"] for node in nodes if node["role"] == "leader")
            cluster.fault("kill", leader)
            began, other = time.time(), next(node for node in cluster.nodes if node != leader)
            eventually(60, lambda: cluster.ask(other, "SET", "seat", 1) == "OK")
            outage = time.time() - began
        finally:
            over.set()
            for thread in threads:
                thread.join()
        seen = f"the stores lagged by {lags} blocks, {refused} of 5 SCANs were refused, and the failover took {outage:.1f} s"
        promise(outage < 2 and refused < 5, seen)
        return seen


verdict(case)

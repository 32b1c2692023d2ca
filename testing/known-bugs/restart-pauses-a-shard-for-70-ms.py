#!/usr/bin/env python3
"""A shard's nodes restart in turn, beside clients at another shard's nodes. No request should wait much over 20 ms."""
import threading
import time

from harness import Cluster, promise, verdict

# About one restart in four shows the bug. The case ends at the first that does.
RESTARTS = 150
LIMIT_S = 0.05


def case():
    with Cluster(2, "--memory", "64MiB", "--replicas", "5") as cluster:
        key, waits, done = cluster.key_on(0, "seat"), [], threading.Event()

        def client(connection, command):
            while not done.wait(0.002):
                began = time.monotonic()
                connection(command, key)
                waits.append(time.monotonic() - began)

        kinds = [("s1a", "INCR"), ("s1b", "INCR"), ("s1b", "GET"), ("s1c", "GET")]
        clients = [threading.Thread(target=client, args=(cluster.connect(node, 60), command)) for node, command in kinds]
        for thread in clients:
            thread.start()
        try:
            time.sleep(1)
            for count in range(RESTARTS):
                node = "s0" + "abcde"[count % 5]
                for action in ("stop", "restart"):
                    first = len(waits)
                    cluster.fault(action, node)
                    assert action == "stop" or cluster.await_healthy(60)
                    time.sleep(0.2)
                    longest = max(waits[first:], default=0)
                    promise(longest < LIMIT_S, f"a request waited {longest * 1000:.0f} ms at the {action} of {node}, in round {count + 1}")
        finally:
            done.set()
            for thread in clients:
                thread.join()
    return f"no request waited {LIMIT_S * 1000:.0f} ms in {RESTARTS} restarts"


verdict(case)

#!/usr/bin/env python3
"""A few megabytes in the numbered databases use up a node's open files. All replicas then stop, and stop again after each start."""
import os
import resource
import time

from harness import Cluster, now_ms, promise, verdict

ROUNDS = 260


def complaints(cluster):
    logs = {node: open(f"{cluster.dir}/logs/{node}.log").read() for node in cluster.nodes}
    return {node: log.count("Too many open files") for node, log in logs.items() if "Too many open files" in log}


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with Cluster(1) as cluster:
        client, end = cluster.connect(), time.time() + 180
        for turn in range(ROUNDS):
            commands = []
            for number in range(15):
                name = f"{number}:{turn}"
                commands += [("SELECT", 0 if os.environ.get("CONTROL") else number), ("MULTI",), ("ONCE", name, "SENT", now_ms()),
                             ("SET", name, "v"), ("HSET", f"h{number}", name, "x" * 2000), ("DEL", f"{number}:{turn - 3}"), ("EXEC",)]
            try:
                client.pipeline(commands + [("SELECT", 15), ("SET", "page", "html"), ("FLUSHDB",)])
            except OSError:
                break
            time.sleep(0.1)
            if time.time() > end:
                break
        time.sleep(3)
        down = [node for node in cluster.nodes if cluster.ask(node, "PING") != "PONG"]
        if not down:
            assert turn == ROUNDS - 1, "the machine is too slow"
            return f"all nodes run after {ROUNDS} rounds, with {len(cluster.files('s0a'))} files"
        assert complaints(cluster), "nodes are down for another reason"
        files = len(cluster.files(down[0]))
        for node in down:
            cluster.run("fault", "restart", node)
        time.sleep(10)
        still = [node for node in cluster.nodes if cluster.ask(node, "PING") != "PONG"]
        replies = {cluster.ask(node, "SET", "a", "b") for node in cluster.nodes}
        promise(False, f"after {turn} rounds {down} had exited with 'Too many open files' ({files} files); "
                       f"10 s after a restart {still} were down, and SET gave: {replies}")


verdict(case)

#!/usr/bin/env python3
"""On databases 1 to 15, a pipelined PUBLISH keeps its neighbours' keys locked while the channel's shard is down."""
import os
import signal
import threading
import time

from harness import Cluster, Error, promise, verdict

DATABASE = 0 if os.environ.get("CONTROL") == "1" else 1
SLOT_OF_DATABASE_1 = 8704
PRODUCERS, OUTAGES = 8, 5


def case():
    with Cluster(3, "--memory", "256MiB") as cluster:
        assert any(low <= SLOT_OF_DATABASE_1 <= high for low, high in cluster.shards()[1]["slots"])
        queue, channel = cluster.key_on(1, "queue"), cluster.key_on(2, "channel")
        pids = [node["pid"] for name, node in cluster.nodes.items() if name.startswith("s2")]

        def connect(node, timeout):
            connection = cluster.connect(node, timeout)
            assert connection("SELECT", DATABASE) == "OK"
            return connection

        def produce(stop):
            connection = connect("s0b", 60)
            while not stop.is_set():
                connection.pipeline([("LPUSH", queue, "job"), ("PUBLISH", channel, "wake")])

        def ask(*words):
            try:
                return connect("s1a", 3)(*words)
            except TimeoutError:
                return Error("no answer in 3 s")

        for outage in range(1, OUTAGES + 1):
            stop = threading.Event()
            producers = [threading.Thread(target=produce, args=(stop,)) for _ in range(PRODUCERS)]
            for producer in producers:
                producer.start()
            time.sleep(1)
            try:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                stop.set()
                time.sleep(1.5)
                other, job = ask("SET", "{%s}other" % queue, 1), ask("RPOP", queue)
            finally:
                stop.set()
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)
                for producer in producers:
                    producer.join()
            assert other == "OK", f"the queue's shard does not serve: {other}"
            promise(not isinstance(job, Error), f"1.5 s into outage {outage} of the channel's shard, RPOP of the queue on a healthy shard got: {job}")
            assert cluster.await_healthy()
        return f"the queue was free in each of {OUTAGES} outages"


verdict(case)

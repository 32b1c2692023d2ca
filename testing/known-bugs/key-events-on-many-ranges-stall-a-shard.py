#!/usr/bin/env python3
"""Once moves have cut the slots into many ranges, a subscriber to keyspace events slows all writes of a shard to a crawl."""
import glob
import os
import threading
import time

from harness import Cluster, promise, verdict

MOVES, KEYS = 500, 10000


def case():
    with Cluster(3) as cluster:
        pieces = [(0, 2 * MOVES - 1), (5462, 5461 + 2 * MOVES)] if os.environ.get("CONTROL") else [(20 * n, 20 * n + 3) for n in range(MOVES)]
        for first, last in pieces:
            cluster.must("move", "--slots", f"{first}-{last}", "--to", 2)
        ranges = sum(len(shard["slots"]) for shard in cluster.shards())
        def elections():
            return sum(open(log).read().count(" elected ") for log in glob.glob(cluster.dir + "/logs/*.log"))
        subscribers = [cluster.connect(node) for node in cluster.nodes]
        assert all(it("SUBSCRIBE", "__keyevent@0__:del")[0] == "subscribe" for it in subscribers)
        sender, bystander = cluster.connect("s0b", 30), cluster.connect("s1b", 30)
        others, waits = [cluster.key_on(shard, "other") for shard in range(3)], []
        keys = [f"session:expires:{n:036}" for n in range(KEYS)]
        assert sender("MSET", *[word for key in keys for word in (key, "x")]) == "OK"

        def write_for(seconds):
            end = time.time() + seconds
            while time.time() < end:
                for key in others:
                    began = time.time()
                    reply = bystander("SET", key, 1)
                    waits.append((time.time() - began, reply))

        write_for(2)
        calm, before = max(wait for wait, _ in waits), elections()
        assert calm < 0.2, f"the machine is too busy: {calm:.2f} s without the DEL"
        thread = threading.Thread(target=write_for, args=(6,))
        thread.start()
        time.sleep(0.5)
        deleted = sender("DEL", *keys)
        thread.join()
        longest, refused = max(wait for wait, _ in waits), sum(reply != "OK" for _, reply in waits)
        seen = (f"{ranges} ranges, DEL gave {deleted}: another key's SET took up to {longest:.2f} s ({calm:.2f} before), "
                f"{refused} refused, {elections() - before} elections")
        promise(longest < 0.4 and not refused and elections() == before, seen)
        return seen


verdict(case)

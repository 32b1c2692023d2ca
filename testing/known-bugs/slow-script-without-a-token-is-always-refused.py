#!/usr/bin/env python3
"""A script without a token follows 150 links between two healthy shards, and then writes. That is within the limits of a script, so it should commit."""
from harness import Cluster, eventually, promise, verdict

LINKS = 150
SCRIPT = "local key = KEYS[1] for _ = 1, ARGV[1] do key = redis.call('GET', key) end return redis.call('SET', 'end', key)"


def case():
    with Cluster(2, "--memory", "64MiB", delay="15ms") as cluster:
        tags = [cluster.key_on(shard, "tag") for shard in (0, 1)]
        keys = ["{%s}%d" % (tags[n % 2], n) for n in range(LINKS + 1)]
        client = cluster.connect("s0a", 120)
        assert eventually(30, lambda: client("MSET", *(key for link in zip(keys, keys[1:]) for key in link)) == "OK")
        replies = []

        def is_settled():
            """A busy machine may have a round refused for another reason."""
            replies.append(client("EVAL", SCRIPT, 1, keys[0], LINKS))
            return not replies[-1].startswith("REFUSED") or "without a token" in replies[-1]

        eventually(60, is_settled)
        promise(not replies[-1].startswith("REFUSED"), f"on an idle cluster the script had {replies[-1]}")
        assert replies[-1] == "OK", replies
    return "the script committed"


verdict(case)

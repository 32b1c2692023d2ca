#!/usr/bin/env python3
"""Another client trims a watched list to its whole length. In Redis, EXEC then does not run."""
from harness import Cluster, eventually, promise, verdict


def case():
    with Cluster(1, "--memory", "64MiB") as cluster:
        assert cluster.await_healthy(60)
        ann, bob = cluster.connect(timeout=60), cluster.connect(timeout=60)
        assert eventually(60, lambda: ann("RPUSH", "list", "x") == 1)

        def block():
            ann.pipeline([("UNWATCH",), ("WATCH", "list")])
            if bob("LTRIM", "list", 0, -1) != "OK":
                return False
            replies.append(ann.pipeline([("MULTI",), ("LRANGE", "list", 0, -1), ("EXEC",)])[-1])
            return not isinstance(replies[-1], str)  # an error, such as a refusal

        replies = []
        assert eventually(60, block) and replies[-1] in (None, [["x"]]), replies
        promise(replies[-1] is None, "EXEC ran after an LTRIM of the watched list")
    return "EXEC did not run"


verdict(case)

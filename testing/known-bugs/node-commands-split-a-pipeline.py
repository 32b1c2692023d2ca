#!/usr/bin/env python3
"""Each command about the node takes a round of its own, so the later writes of a pipeline with thousands of them are refused."""
from harness import Cluster, promise, verdict


def case() -> str:
    with Cluster(1) as cluster:
        client = cluster.connect(timeout=120)
        counts = client.pipeline([("PUBSUB", "NUMPAT"), ("INCR", "n")] * 2000)[1::2]
        refused = sum(str(count).startswith("REFUSED") for count in counts)
        assert [count for count in counts if isinstance(count, int)] == list(range(1, 2001 - refused))
        promise(not refused, f"an idle cluster refused {refused} of 2,000 writes")
        return "all writes committed"


verdict(case)

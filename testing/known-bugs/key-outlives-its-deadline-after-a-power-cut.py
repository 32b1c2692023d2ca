#!/usr/bin/env python3
"""After all machines of a shard reboot, it serves a key long after its EXPIREAT deadline, though every clock is right."""
import subprocess
import time

from harness import SKEIN, Cluster, Error, eventually, promise, verdict
from known_kit import CONTROL

NODES = ("s0a", "s0b", "s0c")


def case():
    with Cluster(2, "--memory", "128MiB") as c:
        keys, deadline = [c.key_on(shard, "login") for shard in (0, 1)], int(time.time()) + 7
        assert [c.ask("s1a", "SET", key, "valid", "EXAT", deadline) for key in keys] == ["OK"] * 2
        time.sleep(1)
        c.fault("kill", *NODES)
        time.sleep(12)
        another_boot = () if CONTROL else ("unshare", "--time", "--monotonic", "5000", "--boottime", "5000", "--fork")
        for node in NODES:
            subprocess.run([*another_boot, SKEIN, "fault", "--dir", c.dir, "restart" if CONTROL else "reboot", node], check=True, capture_output=True)
        assert eventually(20, lambda: not isinstance(c.ask("s1a", "EXISTS", keys[0]), Error)), "the shard does not serve"
        now, values, told = c.connect("s1a").pipeline([("TIME",), ("MGET", *keys), ("EXPIRETIME", keys[0])])
        promise(values == [None, None], f"{int(now[0]) - deadline} s after the deadline by the cluster's own TIME, the two keys are {values}, "
                f"and EXPIRETIME is {told - deadline} s later than what was set")
        return "both keys were gone"


verdict(case)

#!/usr/bin/env python3
"""After one link between two of three sites is cut, a replica refuses its own shard for as long as the cut lasts, though a third site reaches both."""
import http.client
import time

from harness import Broken, Cluster, eventually, verdict
from known_kit import CONTROL, leader


def case():
    with Cluster(1, "--memory", "128MiB", "--sites", "a,b,c", *(f"--delay={link}=2ms" for link in ("a-b", "a-c", "b-c")), "--delay", "1ms") as c:
        assert leader(c, 0)["zone"] == "a" and c.ask("s0b", "SET", "seat", 1) == "OK"
        c.fault("cut-link", "b-c" if CONTROL else "a-b")
        time.sleep(1)
        if not eventually(30, lambda: c.ask("s0b", "GET", "seat") == "1"):
            probe = http.client.HTTPConnection(c.nodes["s0b"]["http"], timeout=3)
            probe.request("GET", "/health")
            raise Broken(f"for 30 s the node at b gave only '{c.ask('s0b', 'GET', 'seat')}', while that at c gives "
                         f"'{c.ask('s0c', 'GET', 'seat')}'. Its /health answers {probe.getresponse().status}")
        return "the node at b served"


verdict(case)

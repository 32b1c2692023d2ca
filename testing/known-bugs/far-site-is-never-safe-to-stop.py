#!/usr/bin/env python3
"""A healthy, locked cluster with a site 70 ms away can never be restarted or upgraded node by node."""
import os

from harness import Cluster, promise, verdict

FAR = "50ms" if os.environ.get("CONTROL") else "70ms"


def case():
    with Cluster(1, "--locked", "--sites", "a,b,c", "--lead-zones", "a", "--delay", "1ms",
                 "--delay", "a-b=10ms", "--delay", f"a-c={FAR}", "--delay", f"b-c={FAR}") as c:
        assert c.await_healthy(), "the cluster is not healthy"
        done = c.run("restart", "--timeout", "60s")
        assert c.await_healthy(), "the cluster is not healthy"
        promise(done.returncode == 0, "on a healthy cluster: " + " ".join((done.stdout + done.stderr).split())[:200])
        return done.stdout.strip().splitlines()[-1]


verdict(case)

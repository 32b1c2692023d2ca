#!/usr/bin/env python3
"""A block waits at a paused node. OUTCOME says EXPIRED while the clocks are ahead, and the block commits once they are right."""
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from harness import Cluster, encode, promise, verdict

WRONG_CLOCK = Path(__file__).resolve().parents[2] / "crates/cli/tests/cluster/wrong_clock.c"


def case():
    with tempfile.TemporaryDirectory() as scratch, open(f"{scratch}/offset", "wb") as offset:
        def set_clocks(seconds):
            os.pwrite(offset.fileno(), struct.pack("q", seconds), 0)

        set_clocks(0)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{scratch}/clock.so", WRONG_CLOCK], check=True)
        os.environ.update(LD_PRELOAD=f"{scratch}/clock.so", CLOCK_OFFSET_FILE=offset.name)
        with Cluster(1) as cluster:
            # On a busy machine any request may be refused, which shows nothing.
            for attempt in range(10):
                assert cluster.await_healthy()
                roles = {node["role"]: node["id"] for node in cluster.status()}
                if not {"leader", "follower"} <= roles.keys():
                    continue
                leader, follower = roles["leader"], roles["follower"]
                key, token = f"seat{attempt}", (f"order{attempt}", "SENT", int(time.time() * 1000))
                block = [("MULTI",), ("ONCE", *token), ("INCR", key), ("EXEC",)]
                first = cluster.connect(follower, timeout=60)
                assert first("PING") == "PONG"
                cluster.fault("pause", follower)
                first.socket.sendall(b"".join(encode(*command) for command in block))
                set_clocks(7200)
                outcome, before = cluster.ask(leader, "OUTCOME", *token), cluster.ask(leader, "GET", key)
                set_clocks(0)
                cluster.fault("resume", follower)
                reply = [first.read() for _ in block][-1]
                if not outcome.startswith("EXPIRED") or before is not None or str(reply).startswith("REFUSED"):
                    continue
                promise(not isinstance(reply, list), "OUTCOME said EXPIRED, the key was missing, and then the block committed")
                return f"the late block got {reply}"
            raise AssertionError("every attempt was refused")


verdict(case)

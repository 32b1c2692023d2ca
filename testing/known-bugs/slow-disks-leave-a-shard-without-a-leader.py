#!/usr/bin/env python3
"""Every disk of a shard works, but each save takes 1.3 s. The shard should go on, slowly. Needs a C compiler."""
import os
import subprocess
import time

from harness import Cluster, eventually, promise, verdict

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    if (access(getenv("IS_SLOW"), F_OK) == 0) usleep(1300000);
    return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def case():
    with Cluster(1, "--memory", "64MiB") as cluster:
        library, is_slow = cluster.root + "/disk.so", cluster.root + "/slow"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_DISK, text=True, check=True)
        cluster.must("down")
        os.environ.update(LD_PRELOAD=library, IS_SLOW=is_slow)
        cluster.must("up", "--detach")
        del os.environ["LD_PRELOAD"]

        def commits():
            return cluster.ask("s0b", "SET", "seat", 1, timeout=15) == "OK"

        assert eventually(60, commits)
        open(is_slow, "w").close()
        time.sleep(6)
        has_served = eventually(20, commits)
        roles = [node["role"] for node in cluster.status()]
        os.remove(is_slow)
        assert eventually(60, commits), "the shard does not serve once its disks are fast again"
        promise(has_served, f"no write commits in 20 s, and the roles are {roles}")
    return "a write committed on the slow disks"


verdict(case)

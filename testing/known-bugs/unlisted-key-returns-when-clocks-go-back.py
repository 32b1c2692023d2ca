#!/usr/bin/env python3
"""A key that KEYS and DBSIZE have shown to be gone comes back when its shard's wall clocks are set back over its Unix deadline."""
import os
import subprocess

from harness import SKEIN, Cluster, eventually, now_ms, promise, verdict
from known_kit import CONTROL

SHIM = """#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned char *hours;
__attribute__((constructor)) static void map(void) { hours = mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("HOURS"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && hours) time->tv_sec += 3600 * *hours;
    return result;
}"""
# These end first, and keep the background's deletions busy.
OTHERS = 150_000


def case() -> str:
    with Cluster(1, "--memory", "256MiB") as c, open(c.root + "/hours", "wb", buffering=0) as hours:
        hours.write(b"\0")
        shim = c.root + "/shim.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
        for node in c.nodes:
            environment = {**os.environ, "HOURS": hours.name, "LD_PRELOAD": shim}
            subprocess.run([SKEIN, "fault", "--dir", c.dir, "restart", node], env=environment, check=True, capture_output=True)
            assert c.await_healthy()
        ask, deadline = c.connect(timeout=30), now_ms() + 1_800_000
        for first in range(0, OTHERS, 1000):
            ask.pipeline([("SET", f"other{n}", "v", "PXAT", deadline) for n in range(first, first + 1000)])
        assert [ask("SET", key, "valid", "PXAT", deadline + 1000) for key in ("login", "canary")] == ["OK"] * 2
        os.pwrite(hours.fileno(), b"\1", 0)
        eventually(5, lambda: ask("GET", "canary") is None)
        listed, before = ask("KEYS", "login"), ask("DBSIZE")
        if not CONTROL:
            os.pwrite(hours.fileno(), b"\0", 0)
            assert eventually(10, lambda: ask.multi(("SET", "canary", "v", "PXAT", deadline), ("DEL", "canary")) == ["OK", 1])
        value, after = ask("GET", "login"), ask("DBSIZE")
        promise(listed != [] or value is None, f"KEYS left the login out, and then GET gave {value!r}; DBSIZE went from {before} to {after}")
        return f"KEYS gave {listed}, and then GET gave {value!r}"


verdict(case)

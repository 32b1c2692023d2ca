"""Records what one machine does during a benchmark, for `scripts/fleet`, and flips its switches. Linux only.

It prints a line of JSON each second, with the kernel's counters and each kind of thread's time on a core and in the queue for one.
A sentinel on each core adds a line for each stall. Times are Unix times by one reference machine's clock.

The variants in DATA/variants.toml take turns in shuffled slices, which all machines work out from the time:

    [usual]
    [eager]
    switches = "pace.turn_us = 0"   # see crates/server/src/switches.rs
    nice = { applier = 10 }         # the node's threads, by the starts of their names
"""

import contextlib
import functools
import itertools
import json
import math
import multiprocessing
import os
import pathlib
import random
import socket
import struct
import sys
import threading
import time
import tomllib
from collections.abc import Iterator
from typing import Any

SLICE_S = 4
# A sentinel that wakes this late has seen a stall. It naps for longer in a benchmark than in a probe, so as to disturb little.
STALL_S = 0.003
NAP_S = 0.005
PROBE_NAP_S = 0.0003
LEAST_THREAD_US = 500
TCP_COUNTERS = "OutSegs RetransSegs TCPPureAcks DelayedACKs TCPLossProbes TCPTimeouts RcvbufErrors".split()
WARM_S = 15
DISCARD_PORT = 9
ESTABLISHED = "01"
DAY_MS = 86_400_000


@functools.cache
def order(count: int, cycle: int) -> list[int]:
    return random.Random(cycle).sample(range(count), count)


def variant_at(names: list[str], at_s: float) -> str:
    cycle, place = divmod(int(at_s // SLICE_S), len(names))
    return names[order(len(names), cycle)[place]]


def clock_offset_s(reference: str) -> float:
    """How far the reference is ahead, by the quickest of some ICMP timestamps. That takes root."""
    samples = [(math.inf, 0.0)]
    with contextlib.suppress(OSError), socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as link:
        link.connect((reference, 0))
        link.settimeout(2)
        for number in range(30):
            sent_s = time.time()
            link.send(struct.pack("!BBHHH12x", 13, 0, 0xFFFF - (13 << 8) - number, 0, number))
            while (reply := link.recv(64))[20] != 14 or reply[27] != number:
                pass
            trip_s = time.time() - sent_s
            ahead_ms = int.from_bytes(reply[32:36], "big") + 0.5 - 1e3 * (sent_s + trip_s / 2)
            samples.append((trip_s, ((ahead_ms + DAY_MS / 2) % DAY_MS - DAY_MS / 2) / 1e3))
            time.sleep(0.02)
    return min(samples)[1]


def stalls(core: int, nap_s: float, until_s: float) -> Iterator[tuple[float, float]]:
    """When `core` ran no thread at all, not even one that goes before all others, and for how long."""
    os.sched_setaffinity(0, [core])
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    parent = os.getppid()
    while (due_s := time.time() + nap_s) < until_s and os.getppid() == parent:
        time.sleep(nap_s)
        if (late_s := time.time() - due_s) > STALL_S:
            yield due_s, late_s


def stalled_share(seconds: float, core: int) -> float:
    return sum(late_s for _, late_s in stalls(core, PROBE_NAP_S, time.time() + seconds)) / seconds


def probe(seconds: float) -> float:
    cores = os.sched_getaffinity(0)
    with multiprocessing.Pool(len(cores)) as pool:
        return sum(pool.map(functools.partial(stalled_share, seconds), cores, 1)) / len(cores)


def say(line: dict[str, Any]) -> None:
    os.write(1, json.dumps(line, separators=(",", ":")).encode() + b"\n")


def read(path: str) -> str:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 1 << 16).decode()
    finally:
        os.close(descriptor)


def counters(data: pathlib.Path, device: str) -> dict[str, int]:
    user, nice, system, _, _, irq, soft_irq, steal = map(int, read("/proc/stat").split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + soft_irq, "stolen": steal}
    found = {f"{name}_ms": 1000 * count // os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}
    packets = read("/proc/net/dev").partition(f"{device}:")[2].split()
    found |= {"received": int(packets[1]), "sent": int(packets[9]), "dropped": int(packets[3]) + int(packets[11])}
    lines = (read("/proc/net/snmp") + read("/proc/net/netstat")).splitlines()
    for names, values in zip(lines[::2], lines[1::2], strict=True):
        pairs = zip(names.split(), values.split(), strict=True)
        found |= {name: found.get(name, 0) + int(value) for name, value in pairs if name in TCP_COUNTERS}
    disk = data.stat().st_dev
    with contextlib.suppress(OSError):
        stat = list(map(int, read(f"/sys/dev/block/{os.major(disk)}:{os.minor(disk)}/stat").split()))
        found |= {"disk_reads": stat[0], "disk_writes": stat[4], "disk_ms": stat[9]}
        found |= {"read_kb": stat[2] // 2, "written_kb": stat[6] // 2}
    return found | {"page_faults": int(read("/proc/vmstat").partition("pgfault ")[2].split()[0])}


class Threads:
    """The machine's threads, by their names without numbers."""

    def __init__(self) -> None:
        self.known: dict[str, tuple[str, list[int]]] = {}

    def since_last(self) -> dict[str, list[int]]:
        """Microseconds on a core and in the queue for one, and how often they got one."""
        sums: dict[str, list[int]] = {}
        before, self.known = self.known, {}
        for process in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                for thread in os.listdir(f"/proc/{process}/task"):
                    task = f"/proc/{process}/task/{thread}"
                    name, old = before.get(task) or (read(f"{task}/comm").split("/")[0].rstrip("\n0123456789-"), [0] * 3)
                    ran_ns, queued_ns, turns = map(int, read(f"{task}/schedstat").split())
                    self.known[task] = name, (new := [ran_ns // 1000, queued_ns // 1000, turns])
                    if new != old:
                        sums[name] = [it + b - a for it, a, b in zip(sums.get(name, [0] * 3), old, new, strict=True)]
        return {name: used for name, used in sums.items() if used[0] >= LEAST_THREAD_US}

    def renice(self, process: str, nice: dict[str, int]) -> None:
        for task, (name, _) in self.known.items():
            if task.startswith(f"/proc/{process}/"):
                value = next((value for start, value in nice.items() if name.startswith(start)), 0)
                with contextlib.suppress(OSError):
                    os.setpriority(os.PRIO_PROCESS, int(task.rpartition("/")[2]), value)


def stolen_per_mille(data: pathlib.Path, seconds: int) -> int:
    """What the host took in the last `seconds` that were recorded in `data`, by the time used. It takes little from an idle machine."""
    lines = [json.loads(line) for line in (data / "watch.log").read_text().splitlines() if line.endswith("}}")][-seconds:]
    stolen_ms, user_ms, kernel_ms = (sum(line["used"][f"{name}_ms"] for line in lines) for name in ["stolen", "user", "kernel"])
    return 1000 * stolen_ms // max(1, user_ms + kernel_ms)


def flip(data: pathlib.Path, at_s: float, threads: Threads) -> None:
    with contextlib.suppress(FileNotFoundError):
        variants = tomllib.loads((data / "variants.toml").read_text()) or {"usual": {}}
        variant = variants[variant_at(list(variants), at_s)]
        if variant.get("switches", "").strip() != (data / "switches.toml").read_text().strip():
            # Ext4 would flush a file that is renamed over another.
            with open(data / "switches.toml", "r+") as file:
                file.write(variant.get("switches", "").ljust(1024))
        if any("nice" in it for it in variants.values()):
            threads.renice((data / "node.pid").read_text(), variant.get("nice", {}))


def evict(folder: pathlib.Path) -> None:
    for path in filter(pathlib.Path.is_file, folder.rglob("*")):
        with open(path) as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def connected_hosts(hosts: list[str]) -> set[str]:
    rows = (line.split() for line in pathlib.Path("/proc/net/tcp").read_text().splitlines()[1:])
    addresses = {socket.inet_ntoa(struct.pack("=I", int(row[2][:8], 16))) for row in rows if row[3] == ESTABLISHED}
    return {host for host in hosts if socket.gethostbyname(host) in addresses}


def keep_warm(shards: list[list[str]], is_server: bool) -> None:
    """Sends servers an empty datagram every so often, which they refuse. A generator leaves out the shards that it does not use."""
    random.shuffle(shards)
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        for hosts in itertools.cycle(shards):
            with contextlib.suppress(OSError):
                for host in hosts if is_server or connected_hosts(hosts) else []:
                    link.sendto(b"", (host, DISCARD_PORT))
            time.sleep(WARM_S / len(shards))


def main() -> None:
    data, offset_s, device = pathlib.Path(sys.argv[1]), clock_offset_s(sys.argv[2]), sys.argv[3]
    for core in os.sched_getaffinity(0):
        if os.fork() == 0:
            for at_s, late_s in stalls(core, NAP_S, math.inf):
                say({"at": round(at_s + offset_s, 4), "core": core, "stall_ms": round(1e3 * late_s, 1)})
            return
    if shards := [hosts.split(",") for hosts in sys.argv[4:]]:
        threading.Thread(target=keep_warm, args=[shards, (data / "node").exists()], daemon=True).start()
    threads, before = Threads(), counters(data, device)
    threads.since_last()
    while True:
        time.sleep(1 - (time.time() + offset_s) % 1)
        at_s = round(time.time() + offset_s)
        flip(data, at_s, threads)
        now = counters(data, device)
        used, before = {name: now[name] - before[name] for name in now}, now
        say({"at": at_s - 1, "offset": round(offset_s, 4), "used": used, "threads": threads.since_last()})


if __name__ == "__main__":
    main()

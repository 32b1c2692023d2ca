"""What the machine and the nodes of a local cluster did during the worst stalls of a bench."""

import collections
import contextlib
import datetime
import json
import mmap
import os
import pathlib
import re
import threading
import time
import urllib.request
from collections.abc import Callable
from typing import Any

LOG = "info,skein::stalls=debug"
BOUND_MS = 50
TRACES_S = 15


class Watch:
    """Times a sleep and a synced write again and again, which no node has a part in, and reads the disk's counters."""

    def __init__(self, folder: pathlib.Path) -> None:
        self.folder, self.done = folder, threading.Event()
        self.pauses: list[tuple[float, str, str, float]] = []
        self.counters: list[tuple[float, list[int]]] = []
        self.file, page = os.open(folder / "probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC), mmap.mmap(-1, 4096)
        device = folder.stat().st_dev
        self.disk = pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        probes = {"sync": lambda: os.pwrite(self.file, page, 0), "sleep": self.count}
        self.threads = [threading.Thread(target=self.repeat, args=probe) for probe in probes.items()]
        self.threads.append(threading.Thread(target=self.fetch_traces))
        self.fetched: list[tuple[float, bytes]] = []
        self.waits: list[tuple[float, str, int]] = []
        self.failed_moves: collections.Counter[str] = collections.Counter()

    def __enter__(self) -> "Watch":
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.done.set()
        for thread in self.threads:
            thread.join()
        os.close(self.file)

    def count(self) -> None:
        """Notes the MiB that were written and discarded, the ticks that were idle and stolen, and the disk's writes and their time in ms."""
        disk = [int(field) for field in self.disk.read_text().split()] if self.disk.exists() else [0] * 14
        with open("/proc/stat") as stat:
            ticks = [int(field) for field in stat.readline().split()[1:]]
        self.counters.append((time.time(), [disk[6] >> 11, disk[13] >> 11, ticks[3] + ticks[4], ticks[7], disk[4], disk[7]]))

    def repeat(self, name: str, probe: Callable[[], object]) -> None:
        last = time.time()
        while not self.done.wait(0.01):
            probe()
            took_ms, last = 1e3 * (time.time() - last) - 10, time.time()
            if took_ms > 15:
                self.pauses.append((last, name, "probe", took_ms))

    def fetch_traces(self) -> None:
        """They are parsed only at the end, which would delay the probes."""
        opener, since = urllib.request.build_opener(urllib.request.ProxyHandler({})), collections.defaultdict[str, float](float)
        while not self.done.is_set():
            self.done.wait(TRACES_S)
            for address in re.findall(r'http = "(.*?)"', (self.folder / "cluster.toml").read_text()):
                with contextlib.suppress(OSError), opener.open(f"http://{address}/traces", timeout=2) as traces:
                    self.fetched.append((since[address], traces.read()))
                    since[address] = time.time()

    def read_records(self) -> None:
        for since, traces in self.fetched:
            for trace in json.loads(traces):
                if trace["at_ms"] / 1e3 > since and trace["took_us"] > 500 * BOUND_MS:
                    self.waits += [(trace["at_ms"] / 1e3, f"{span['stage']}@{span['node']}", span["wait_us"]) for span in trace["spans"]]
        for log in (self.folder / "logs").glob("*.log"):
            self.failed_moves.update(re.findall(r"moved no slots: (.{0,30})", log.read_text()))
            for at, what, ms in re.findall(r"^(\S+) .*stalls: (?:an? )?(\w+).* took (\d+) ms", log.read_text(), re.M):
                self.pauses.append((datetime.datetime.fromisoformat(at).timestamp(), what, log.stem, float(ms)))

    def between(self, start: float, end: float) -> str:
        kinds = collections.defaultdict(list)
        for at, what, who, ms in self.pauses:
            if start <= at and at - ms / 1e3 <= end:
                kinds[what].append((ms, who))
        words = [f"{what} {max(seen)[0]:.0f}x{len({who for _, who in seen})}" for what, seen in sorted(kinds.items())]
        near = [row for row in self.counters if start - 0.3 <= row[0] <= end]
        if len(near) > 1:
            (first_at, first), (last_at, last) = near[0], near[-1]
            written, discarded, idle, stolen, writes, write_ms = ((b - a) / (last_at - first_at) for a, b in zip(first, last, strict=True))
            words.append(f"MiB/s {written:.0f}-{discarded:.0f}, write {write_ms / max(writes, 1):.1f}, idle {idle / 100:.0f} stolen {stolen / 100:.1f}")
        waits: collections.Counter[str] = collections.Counter()
        for at, what, wait_us in self.waits:
            if start <= at <= end + 0.7:
                waits[what] += wait_us
        return ", ".join(words + [f"{what} {wait_us / waits.total():.0%}" for what, wait_us in waits.most_common(2)] + [f"{waits.total() / 1e6:.1f} s traced"])

    def describe(self, series: list[dict[str, Any]], began: float, most: int) -> None:
        """A stall is a run of tenths of a second whose p99 is over the bound. A pause is given as its longest in ms, times its nodes."""
        self.read_records()
        stalls: list[list[tuple[float, float]]] = []
        for bucket in series:
            at, p99 = bucket["at_s"], bucket["p99_ms"] or (9999 if bucket["unanswered"] else 0)
            if p99 > BOUND_MS:
                if not stalls or at - stalls[-1][-1][0] > 0.15:
                    stalls.append([])
                stalls[-1].append((at, p99))
        print(f"{len(stalls)} stalls. In all: {self.between(began, began + series[-1]['at_s'])}")
        tenths = [[bucket["p99_ms"] or 0 for bucket in series[at : at + 100]] for at in range(0, len(series), 100)]
        print("The median p99 of each 10 s:", *(f"{sorted(some)[len(some) // 2]:.0f}" for some in tenths), "Failed pieces:", dict(self.failed_moves))
        for stall in sorted(sorted(stalls, key=lambda stall: -sum(p99 for _, p99 in stall))[:most]):
            start, end = stall[0][0], stall[-1][0] + 0.1
            print(f"{start:.1f}-{end:.1f} s, p99 {max(p99 for _, p99 in stall):.0f}: {self.between(began + start - 0.1, began + end + 0.1)}")

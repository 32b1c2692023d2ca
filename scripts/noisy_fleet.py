"""Makes the nodes of a local cluster behave as if each had a virtual machine of its own, on a host that strangers share.

A host withholds time by stopping its node for a few milliseconds at once. That also delays the node's packets and saves.
The simulator has a finer model: see `skein-lab fleet`.
"""

import argparse
import contextlib
import heapq
import os
import pathlib
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator

MEAN_STOP_S = 0.002
# The mean time for which a machine's steal stays the same.
SPELL_S = 6
MOST_STEAL = 0.7
SLOW_STEAL = 0.9
# A machine with little steal still notices this soon that its spell has ended.
LONGEST_RUN_S = 0.05

Signals = Iterator[tuple[float, int, str]]


def add_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("a noisy fleet (Linux only; times are seconds from the benchmark's start)")
    group.add_argument("--steal", type=int, choices=range(51), metavar="PERCENT", help="the nodes' mean steal")
    group.add_argument("--slow-at", type=float, metavar="S", help="s0a then gets only a tenth of its time")
    group.add_argument("--lose-zone-at", type=float, metavar="S", help="a third of the nodes then hang; add --fault outside")


def signals(node: str, args: argparse.Namespace) -> Signals:
    """When the node is sent which signal. That is the same in every run."""
    host = random.Random(node)
    usual, steal = host.expovariate(1) * (args.steal or 0) / 100, 0.0
    is_in_lost_zone = args.lose_zone_at is not None and node[-1] == "abc"[int(node[1:-1]) % 3]
    now = spell_ends = 0.0
    while not (is_in_lost_zone and now + LONGEST_RUN_S >= args.lose_zone_at):
        if now >= spell_ends:
            spell_ends, steal = now + host.expovariate(1 / SPELL_S), min(MOST_STEAL, host.uniform(0, 2 * usual))
        if node == "s0a" and args.slow_at is not None and now >= args.slow_at:
            steal = SLOW_STEAL
        running = host.expovariate(1) * MEAN_STOP_S * (1 - steal) / max(steal, 1e-9)
        now += min(running, LONGEST_RUN_S)
        if running < LONGEST_RUN_S:
            yield now, signal.SIGSTOP, node
            now += host.expovariate(1 / MEAN_STOP_S)
        yield now, signal.SIGCONT, node
    yield max(now, args.lose_zone_at), signal.SIGSTOP, node


def disturb(processes: dict[str, int], args: argparse.Namespace, done: threading.Event) -> None:
    began = time.monotonic()
    for due, number, node in heapq.merge(*(signals(node, args) for node in processes)):
        if done.wait(max(0, began + due - time.monotonic())):
            return
        send(processes[node], number)


def send(process: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(process, number)


@contextlib.contextmanager
def noise(args: argparse.Namespace, folder: pathlib.Path) -> Iterator[None]:
    """Disturbs the cluster in `folder`, if any option asks for that."""
    if args.steal is None and args.slow_at is None and args.lose_zone_at is None:
        yield
        return
    # Nodes that share a machine never leave a slow leader.
    subprocess.run([args.skein, "down", "--dir", folder], check=True, capture_output=True)
    config = folder / "cluster.toml"
    config.write_text(config.read_text().replace("one_machine = true", "one_machine = false"))
    subprocess.run([args.skein, "up", "--detach", "--dir", folder], check=True, capture_output=True)
    processes = {path.stem: os.pidfd_open(int(path.read_text())) for path in folder.glob("run/s[0-9]*.pid")}
    done = threading.Event()
    thread = threading.Thread(target=disturb, args=(processes, args, done))
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
        for process in processes.values():
            send(process, signal.SIGCONT)
            os.close(process)

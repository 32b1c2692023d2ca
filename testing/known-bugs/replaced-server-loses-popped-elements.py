#!/usr/bin/env python3
"""`replace --now --force` ends a live server without closing its clients first, so elements that they have popped are never delivered."""
import subprocess
import threading
import time

from harness import SKEIN, Cluster, Error, encode, eventually, promise, verdict


def replace_once() -> None:
    with Cluster(2, "--memory", "64MiB", delay="2ms") as cluster:
        other, done = cluster.connect("s1a"), threading.Event()
        taken = {f"q{n}": 0 for n in range(12)}

        def work(queue: str) -> None:
            while not done.is_set():
                try:
                    connection = cluster.connect("s0b", 20)
                    while not done.is_set():
                        connection.socket.sendall(encode("LPOP", queue))
                        taken[queue] += not isinstance(connection.read(), Error)
                except OSError:
                    time.sleep(0.05)

        def is_open() -> bool:
            return cluster.ask("s0b", "PING") == "PONG"

        for queue in taken:
            assert other("RPUSH", queue, *range(9000)) == 9000
        workers = [threading.Thread(target=work, args=(queue,), daemon=True) for queue in taken]
        for worker in workers:
            worker.start()
        replace = subprocess.Popen([SKEIN, "replace", "--dir", cluster.dir, "s0b", "--now", "--force"], stdout=subprocess.DEVNULL)
        assert eventually(30, lambda: not is_open())
        assert replace.wait(60) == 0
        time.sleep(3)
        done.set()
        for worker in workers:
            worker.join()
        lost = sum(9000 - other("LLEN", queue) - count for queue, count in taken.items())
        promise(not lost, f"{lost} elements were popped and never delivered")


def case() -> str:
    # By chance no pop may be under way.
    for _ in range(5):
        replace_once()
    return "every element that was popped was delivered"


verdict(case)

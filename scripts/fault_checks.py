"""Takes the examples through a refusal, a paused node and a killed one, and checks docs/libraries.md. `stock-clients` runs this.

The programs `pay` in libraries/ take `plain|cluster default|off WALLET`. They take 120 from the wallet with one DECRBY, with the
library's own resends left as they are or turned off, and ignore any error.
"""

import contextlib
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

from fault_proxy import OWN, FaultProxy
from stock_checks import Failure, expect

# Longer than the timeouts of some libraries.
PAUSE_S = 3
# Every block begins with ONCE and has one or two more commands, so this is how a commit's reply begins.
COMMIT = rb"\*[23]\r\n\+OK\r\n"
# On a busy machine a payment may be refused or time out, which shows nothing about resends.
ATTEMPTS = 10


def through(cluster, launch, command, fault, remedy, when, lasts):
    """Runs `command`, strikes the node of its first EXEC `when` that goes out or has committed, and heals it after `lasts`.
    Returns the command's output once that node serves again."""
    struck, has_taken_effect = [], threading.Event()

    def strike(node):
        struck.append(node)
        try:
            cluster.fault(fault, node)
            if fault == "cut":
                cluster.await_node(node, serves=False)
        finally:
            has_taken_effect.set()

    proxy = FaultProxy(cluster.status(), reply=COMMIT, **{when: strike})
    with contextlib.closing(proxy), ThreadPoolExecutor() as pool:
        result = pool.submit(launch, command, SKEIN_URL=f"redis://{OWN}:{cluster.port}")
        while not struck and not result.done():
            time.sleep(0.01)
        if struck:
            has_taken_effect.wait()
            lasts(proxy, result)
            cluster.fault(remedy, *struck)
        output = result.result()
    expect("nodes struck", len(struck), 1)
    cluster.await_node(*struck, serves=True)
    return output


def a_refusal(cluster, launch, work):
    def until_refused(proxy, result):
        # A cluster-mode client may have timed out and gone to another node.
        while not proxy.refused.wait(0.01) and not result.done():
            pass

    work(lambda it: through(cluster, launch, it, "cut", "heal", "before", until_refused))


def a_paused_node(cluster, launch, work):
    work(lambda it: through(cluster, launch, it, "pause", "resume", "before", lambda _, result: wait([result], PAUSE_S)))


def a_killed_node(cluster, launch, work):
    work(lambda it: through(cluster, launch, it, "kill", "restart", "after", lambda _, result: wait([result], 0.5)))


FAULTS = [a_refusal, a_paused_node, a_killed_node]


def payments(cluster, pay):
    """Yields how often each payment was taken whose first reply was cut off."""
    for _ in range(ATTEMPTS):
        wallet = uuid.uuid4().hex
        with contextlib.closing(FaultProxy(cluster.status(), reply=rb":-120\r\n", after=lambda _: None)) as proxy:
            pay(wallet, SKEIN_URL=f"redis://{OWN}:{cluster.port}")
        if proxy.has_cut():
            yield int(*cluster.ask("GET", wallet)) // -120


def resends_as_documented(cluster, pay, mode, resends_by_default):
    """`pay` takes the arguments of the library's program."""
    if resends_by_default:
        counts = payments(cluster, lambda *wallet, **more: pay(mode, "default", *wallet, **more))
        if not any(count > 1 for count in counts):
            raise Failure("it does not resend by default")
    counts = payments(cluster, lambda *wallet, **more: pay(mode, "off", *wallet, **more))
    expect("payments taken with resends off", next(counts, None), 1)

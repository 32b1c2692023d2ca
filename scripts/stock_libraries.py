"""Checks of lock, rate-limiter and cache libraries and of cluster-mode scans, all unmodified. `stock-clients` runs them.

The locks and limiters in libraries/ take `KIND_alone KEY`, which goes through the library's calls and asserts their results, or
`KIND_contend KEY NUMBER`, which competes with others for ever and prints a line for each thing that happens:

    held FROM UNTIL    it had the lock between these monotonic times, and its lease of NUMBER ms had not run out
    admitted WINDOW    the limiter let it into this window, which has room for NUMBER and lasts longer than the test
    denied WINDOW      the window was full, so it goes on to the next
    error WINDOW       a request failed, and may or may not have been applied
"""

import collections
import contextlib
import os
import subprocess
import sys
import threading
import time
import uuid

from stock_checks import BUILT, PYTHON, ROOT, Failure, expect, run

FOLDER = ROOT / "scripts/libraries"
REQUIREMENTS = ["-r", "requirements.txt", "-r", ROOT / "examples/python/requirements.txt"]
PREPARE = {
    PYTHON: [[sys.executable, "-m", "venv", BUILT / "venv"], [PYTHON, "-m", "pip", "install", *REQUIREMENTS]],
    "ruby": [["sidekiq", "--version"]],
    "node": [["npm", "ci", "--no-audit"]],
    "java": [["mvn", "-B", "dependency:copy-dependencies"]],
}
# For each library: its kind, and the program that uses it.
LIBRARIES = {
    "redis-py-lock": ("lock", [PYTHON, "client.py"]),
    "redlock": ("lock", ["node", "client.js"]),
    **{
        f"limits-{strategy}": ("limiter", [PYTHON, "client.py", f"--strategy={strategy}"])
        for strategy in ["fixed-window", "moving-window", "sliding-window-counter"]
    },
    "rate-limiter-flexible": ("limiter", ["node", "client.js"]),
    "flask-caching": ("cache", [PYTHON, "caching.py"]),
    "redis-py-scan": ("scan", [PYTHON, "all_keys.py"]),
    "lettuce-scan": ("scan", ["java", "-cp", "target/dependency/*", "AllKeys.java"]),
}
LEASE_MS, LIMIT = 2000, 50
# How many locks, or how many windows, each contender must get through in each phase of a test.
PROGRESS = 10
PATIENCE_S = 120


def prepare(libraries):
    fetch({LIBRARIES[library][1][0] for library in libraries}, FOLDER)


def fetch(runtimes, folder):
    for runtime in runtimes:
        for step in PREPARE[runtime]:
            run(step, folder, patience_s=600)


class Contender:
    """One process, connected to one node."""

    def __init__(self, library, key, node):
        kind, program = LIBRARIES[library]
        command = [*program, f"{kind}_contend", key, str(LEASE_MS if kind == "lock" else LIMIT)]
        environment = os.environ | {"SKEIN_URL": f"redis://{node['client']}"}
        self.node, self.events, self.progress = node["id"], [], 0
        self.process = subprocess.Popen(command, cwd=FOLDER, env=environment, stdout=subprocess.PIPE, text=True)
        self.reader = threading.Thread(target=self.read)
        self.reader.start()

    def read(self):
        for what, *numbers in (line.split() for line in self.process.stdout if line.endswith("\n")):
            self.events.append((what, *map(int, numbers)))
            self.progress += what in ["held", "denied"]

    def close(self):
        self.process.terminate()
        self.process.wait()
        self.reader.join()


def await_progress(contenders):
    goals, deadline = {it: it.progress + PROGRESS for it in contenders}, time.monotonic() + PATIENCE_S
    while behind := [it for it, goal in goals.items() if it.progress < goal]:
        if time.monotonic() > deadline or any(it.process.poll() is not None for it in behind):
            raise Failure(f"no progress through {[it.node for it in behind]}")
        time.sleep(0.01)


def contend(cluster, library, kill=False, share_key=True):
    """Has clients compete through each replica of the key's shard, and through another shard. Returns their events."""
    key = "{night-mail}:" + uuid.uuid4().hex
    home = cluster.shard_of(key)
    shards = cluster.status()
    leader = next(node["id"] for node in shards[home]["nodes"] if node["role"] == "leader")
    with contextlib.ExitStack() as stack:
        start = lambda node: Contender(library, key if share_key else key + node["id"], node)
        nodes = [*shards[home]["nodes"], shards[home - 1]["nodes"][0]]
        contenders = [stack.enter_context(contextlib.closing(start(node))) for node in nodes]
        await_progress(contenders)
        if kill:
            cluster.fault("kill", leader)
            try:
                await_progress([it for it in contenders if it.node != leader])
            finally:
                cluster.fault("restart", leader)
            # The node has come back without its scripts.
            await_progress(contenders)
        # Only the windows that were full by now are judged from below, as stopping a client may lose a reply.
        full = min(it.progress for it in contenders)
    return [event for it in contenders for event in it.events], full


def judge(library, events, full_windows, resent=0):
    """`resent` is how many requests a library may have sent twice without telling."""
    if LIBRARIES[library][0] == "lock":
        holds = sorted(times for what, *times in events if what == "held" and times[0] < times[1])
        overlaps = [(one, later) for one, later in zip(holds, holds[1:]) if later[0] < one[1]]
        return expect("two holders at once", overlaps[:3], [])
    counts = collections.Counter(events)
    over = {window: count for (what, window), count in counts.items() if what == "admitted" and count > LIMIT}
    expect("more admitted than the limit", over, {})
    missing = (LIMIT - counts["admitted", window] - counts["error", window] for window in range(full_windows))
    expect("denied although there was room", sum(max(0, count) for count in missing) > resent, False)


def works_alone(cluster, library):
    kind, program = LIBRARIES[library]
    run([*program, f"{kind}_alone", uuid.uuid4().hex], FOLDER, **cluster.environment)


def is_exact_among_four_clients(cluster, library):
    judge(library, *contend(cluster, library))


def is_exact_through_the_death_of_the_leader(cluster, library):
    judge(library, *contend(cluster, library, kill=True), resent=1)


def is_caught_if_the_clients_share_no_key(cluster, library):
    record = contend(cluster, library, share_key=False)
    with contextlib.suppress(Failure):
        judge(library, *record)
        record = None
    expect("the check found the fault", record is not None, True)


def caches_and_clears(cluster, library):
    run([*LIBRARIES[library][1], uuid.uuid4().hex], FOLDER, **cluster.environment)


def sees_each_key_once_in_either_mode(cluster, library):
    cluster.ask("FLUSHALL")
    # Each shard has more keys than one call of SCAN returns.
    cluster.ask("MSET", "other", "", *(word for number in range(6000) for word in [f"key:{number}", ""]))
    counts = run([*LIBRARIES[library][1], "key:*"], FOLDER, **cluster.environment).splitlines()
    expect("DBSIZE, keys scanned, different ones, and KEYS", counts, ["6001 6000 6000 6000"] * 2)


CONTENTION_TESTS = [
    works_alone,
    is_exact_among_four_clients,
    is_exact_through_the_death_of_the_leader,
    is_caught_if_the_clients_share_no_key,
]
TESTS = {
    "lock": CONTENTION_TESTS,
    "limiter": CONTENTION_TESTS,
    "cache": [caches_and_clears],
    "scan": [sees_each_key_once_in_either_mode],
}


def tests_of(library):
    if library in ["limits-moving-window", "limits-sliding-window-counter"]:
        # The fixed window has the other two, which run the same program.
        return [works_alone, is_exact_through_the_death_of_the_leader]
    return TESTS[LIBRARIES[library][0]]

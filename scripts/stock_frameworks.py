"""Checks of job queues, socket.io, Redisson's lock and Spring's sessions, all unmodified, through the death of a leader. The
queues that use database 1 also go through an outage of its shard. `stock-clients` runs them.

The programs in frameworks/ run for ever, and print a line for each thing that happens. Those of the queues take the queue's name:

    added NUMBER    the framework has acknowledged this job
    done NUMBER     a worker has run it
"""

import contextlib
import itertools
import os
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import stock_libraries
from stock_checks import PYTHON, ROOT, Failure, expect

FOLDER = ROOT / "scripts/frameworks"
PROGRESS = 20
OUTAGE_S = 8
# That of database 1.
QUEUE_SLOT = 8704
Command = Sequence[str | Path]


@dataclass
class Queue:
    runtime: str | Path
    add: Command
    work: Command
    database: int = 1
    survives_lost_replies: bool = False
    # On database 0, what comes before the queue's name in the key that its workers wait at.
    prefix: str = ""


CELERY_WORKER = "-m celery -A python_jobs worker --concurrency 2 -Q"
QUEUES = {
    "bullmq": Queue("node", ["node", "bullmq.js", "add"], ["node", "bullmq.js", "work"], 1, True),
    "bullmq-on-0": Queue("node", ["node", "bullmq.js", "add"], ["node", "bullmq.js", "work"], 0, True, "{bull}:"),
    "celery": Queue(PYTHON, [PYTHON, "python_jobs.py", "celery"], [PYTHON, *CELERY_WORKER.split()]),
    "consumer-group": Queue(PYTHON, [PYTHON, "stream_jobs.py", "add"], [PYTHON, "stream_jobs.py", "work"], 0, True),
    "rq": Queue(PYTHON, [PYTHON, "python_jobs.py", "rq"], [PYTHON, "-m", "rq.cli", "worker"]),
    "sidekiq": Queue("ruby", ["ruby", "sidekiq_jobs.rb"], ["sidekiq", "-r", "./sidekiq_jobs.rb", "-q"]),
}


class Program:
    """One process, connected to one node."""

    def __init__(self, command: Command, node: dict[str, str], database: int) -> None:
        urls = dict.fromkeys(["SKEIN_URL", "REDIS_URL", "RQ_REDIS_URL"], f"redis://{node['client']}/{database}")
        environment = os.environ | urls | {"PYTHONDONTWRITEBYTECODE": "1"}
        self.lines: list[str] = []
        self.process = subprocess.Popen(
            command,
            cwd=FOLDER,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        self.reader = threading.Thread(target=self.lines.extend, args=[self.process.stdout])
        self.reader.start()

    def said(self, what: str) -> list[tuple[int, ...]]:
        whole = (line.split() for line in list(self.lines) if line.startswith(what + " ") and line.endswith("\n"))
        return [tuple(map(int, words[1:])) for words in whole]

    def close(self) -> None:
        if self.reader.is_alive():
            os.killpg(self.process.pid, 9)
        self.process.wait()
        self.reader.join()


class Stage(contextlib.ExitStack):
    """Programs around the leader of one key."""

    def __init__(self, cluster: Any, key: str, database: int = 0) -> None:
        super().__init__()
        home, shards = cluster.owner(QUEUE_SLOT) if database else cluster.shard_of(key), cluster.status()
        self.cluster, self.database = cluster, database
        self.leader, *followers = sorted(shards[home]["nodes"], key=lambda node: node["role"] != "leader")
        self.survivors = [*followers, shards[home - 1]["nodes"][0]]
        self.programs: list[Program] = []

    def start(self, command: Command, node: dict[str, str]) -> Program:
        self.programs.append(self.enter_context(contextlib.closing(Program(command, node, self.database))))
        return self.programs[-1]

    def wait(self, missing: Callable[[], object]) -> None:
        deadline = time.monotonic() + stock_libraries.PATIENCE_S
        while lack := missing():
            if time.monotonic() > deadline or any(it.process.poll() is not None for it in self.programs):
                raise Failure("\n".join([f"still lacks {lack}", *("".join(it.lines[-15:]) for it in self.programs)]))
            time.sleep(0.05)

    def await_progress(self, counts: Callable[[], Iterator[int]]) -> None:
        goals = [count + PROGRESS for count in counts()]
        self.wait(lambda: [f"progress {at}" for at, count in enumerate(counts()) if count < goals[at]])

    def outlive_the_leader(self, counts: Callable[[], Iterator[int]]) -> None:
        """Each count must rise before the leader's death, after it, and after its return."""
        self.await_progress(counts)
        self.cluster.fault("kill", self.leader["id"])
        try:
            self.await_progress(counts)
        finally:
            self.cluster.fault("restart", self.leader["id"])
        self.await_progress(counts)


def runs_every_job_through_the_death_of_the_leader(cluster: Any, framework: str) -> None:
    queue, name = QUEUES[framework], uuid.uuid4().hex
    with Stage(cluster, queue.prefix + name, queue.database) as stage:
        nodes = stage.survivors[1:] + [stage.leader] * queue.survives_lost_replies
        workers = [stage.start([*queue.work, name], node) for node in nodes]
        producer = stage.start([*queue.add, name], stage.survivors[0])

        def done() -> list[tuple[int, ...]]:
            return [job for worker in workers for job in worker.said("done")]

        stage.wait(lambda: not all(worker.said("done") for worker in workers))
        stage.outlive_the_leader(lambda: (len(worker.said("done")) for worker in workers[:2]))
        stage.programs.pop().close()
        stage.wait(lambda: set(producer.said("added")) - set(done()))
    if not queue.survives_lost_replies:
        expect("jobs that ran twice", len(done()) - len(set(done())), 0)


def loses_no_job_in_an_outage(cluster: Any, framework: str) -> None:
    """One worker's node is all that is left of the queue's shard. No program may exit, or be refused."""
    queue, name = QUEUES[framework], uuid.uuid4().hex
    with Stage(cluster, queue.prefix + name, queue.database) as stage:
        victims = [stage.leader, stage.survivors[0]]
        workers = [stage.start([*queue.work, name], node) for node in stage.survivors[1:]]
        producer = stage.start([*queue.add, name], stage.survivors[-1])

        def counts() -> Iterator[int]:
            return (len(worker.said("done")) for worker in workers)

        stage.await_progress(counts)
        try:
            for node in victims:
                cluster.fault("kill", node["id"])
            time.sleep(OUTAGE_S)
        finally:
            for node in victims:
                cluster.fault("restart", node["id"])
        stage.await_progress(counts)
        stage.programs.pop().close()
        stage.wait(lambda: set(producer.said("added")) - {job for worker in workers for job in worker.said("done")})
    expect("refusals", [line for it in [producer, *workers] for line in it.lines if "REFUSED" in line][:3], [])


def broadcasts_through_the_death_of_the_leader(cluster: Any, _: str) -> None:
    with Stage(cluster, "socket.io#/#") as stage:
        nodes = [*stage.survivors, stage.leader]
        servers = [stage.start(["node", "socket_io.js", str(at)], node) for at, node in enumerate(nodes)]

        def heard_among(count: int) -> Iterator[int]:
            return (it.said("heard").count((sender,)) for it in servers[:count] for sender in range(count))

        stage.outlive_the_leader(lambda: heard_among(len(stage.survivors)))
        stage.await_progress(lambda: heard_among(len(nodes)))
        stage.await_progress(lambda: (it.said("found").count((len(nodes),)) for it in servers))


def has_one_holder_through_the_death_of_the_leader(cluster: Any, _: str) -> None:
    key = uuid.uuid4().hex
    with Stage(cluster, key) as stage:
        rivals = [stage.start(["java", "-cp", "target/dependency/*", "Lock.java", key], it) for it in stage.survivors]
        stage.outlive_the_leader(lambda: (len(rival.said("held")) for rival in rivals))
    holds = sorted(times for rival in rivals for times in rival.said("held") if times[0] < times[1])
    expect("two holders at once", [pair for pair in itertools.pairwise(holds) if pair[1][0] < pair[0][1]][:3], [])


def tells_of_ended_sessions_through_the_death_of_the_leader(cluster: Any, _: str) -> None:
    with Stage(cluster, "spring:session:expirations") as stage:
        program = stage.start(["java", "-cp", "target/dependency/*", "Sessions.java"], stage.survivors[0])

        def ended() -> list[tuple[int, ...]]:
            return program.said("deleted") + program.said("expired")

        stage.wait(lambda: len(program.said("made")) < 2 * PROGRESS)
        before = set(program.said("made"))
        stage.wait(lambda: before - set(ended()))
        stage.outlive_the_leader(lambda: (len(program.said(what)) for what in ["made", "deleted", "expired"]))
    expect("sessions that their index lacked", program.said("lost"), [])
    expect("sessions that ended twice", len(ended()) - len(set(ended())), 0)
    odd = [{number % 2 for (number,) in program.said(what)} for what in ["deleted", "expired"]]
    expect("how even and odd sessions ended", odd, [{0}, {1}])


def tests_of(queue: Queue) -> list[Callable[[Any, str], None]]:
    return [runs_every_job_through_the_death_of_the_leader, *[loses_no_job_in_an_outage] * bool(queue.database)]


# For each framework: its runtime, and its tests.
FRAMEWORKS: dict[str, tuple[str | Path, list[Callable[[Any, str], None]]]] = {
    **{name: (queue.runtime, tests_of(queue)) for name, queue in QUEUES.items()},
    "socket.io": ("node", [broadcasts_through_the_death_of_the_leader]),
    "redisson": ("java", [has_one_holder_through_the_death_of_the_leader]),
    "spring-session": ("java", [tells_of_ended_sessions_through_the_death_of_the_leader]),
}

"""Runs steps side by side, as far as their lanes and needs allow, and reports every failure and each step's time."""

import dataclasses
import os
import queue
import re
import subprocess
import threading
import time
from pathlib import Path


@dataclasses.dataclass(frozen=True)
class Lane:
    """Steps that compete for one resource."""

    name: str
    width: int
    # Its steps get only the cores that nothing else wants.
    is_idle: bool = False
    # Its steps wait until the other lanes have finished.
    is_last: bool = False
    # Its steps wait until the step of this name has ended, if that is to run.
    after: str = ""


@dataclasses.dataclass(frozen=True)
class Step:
    name: str
    lane: Lane
    # For bash.
    command: str
    # The steps that must have passed.
    needs: tuple[str, ...] = ()
    # How much of the lane's width it takes.
    weight: int = 1


@dataclasses.dataclass(frozen=True)
class Result:
    step: Step
    passed: bool
    start_s: float
    wall_s: float
    cpu_s: float
    log: Path


def with_needs(names: list[str], steps: list[Step]) -> list[Step]:
    """The named steps and all that they need. A step needs only earlier ones."""
    wanted = set(names)
    for step in reversed(steps):
        if step.name in wanted:
            wanted.update(step.needs)
    return [step for step in steps if step.name in wanted]


def failure_in(log: str) -> list[str]:
    """What Rust's failed tests printed, which may be far from the log's end. For any other step, that end."""
    printed = re.findall(r"^---- .* stdout ----$(?s:.*?)(?=^---- |^failures:)", log, re.MULTILINE)
    lines = [line for test in map(str.splitlines, printed) for line in test[:1] + test[1:][-20:]]
    return [line[:500] for line in lines[:100] or log.splitlines()[-40:]]


class Runner:
    def __init__(self, steps: list[Step], logs: Path, most_at_once: int) -> None:
        self.waiting, self.logs, self.most_at_once = list(steps), logs, most_at_once
        self.running: list[Step] = []
        self.results: dict[str, Result] = {}
        self.finished: queue.Queue[Result] = queue.Queue()
        self.began = time.monotonic()

    def run(self) -> bool:
        """Whether every step has run and passed."""
        self.logs.mkdir(parents=True, exist_ok=True)
        while True:
            while step := next(filter(self.can_start, self.waiting), None):
                self.waiting.remove(step)
                self.running.append(step)
                print(f"--- [{self.now():.0f} s] {step.name} starts", flush=True)
                threading.Thread(target=self.execute, args=(step,), daemon=True).start()
            if not self.running:
                return self.report()
            result = self.finished.get()
            self.running.remove(result.step)
            self.results[result.step.name] = result
            verdict = "passed" if result.passed else "FAILED"
            print(f"\n=== [{self.now():.0f} s] {result.step.name} {verdict}: {result.step.command}")
            print(result.log.read_text(errors="replace"), flush=True)

    def now(self) -> float:
        return time.monotonic() - self.began

    def has_needs(self, step: Step) -> bool:
        return all(need in self.results and self.results[need].passed for need in step.needs)

    def may_run(self, step: Step) -> bool:
        """Whether nothing that it needs has failed, or cannot run itself."""
        failed = any(need in self.results and not self.results[need].passed for need in step.needs)
        return not failed and all(self.may_run(other) for other in self.waiting if other.name in step.needs)

    def can_start(self, step: Step) -> bool:
        others = [*self.running, *filter(self.has_needs, self.waiting)]
        if step.lane.is_last and any(other.lane != step.lane for other in others):
            return False
        if any(other.name == step.lane.after for other in [*self.running, *filter(self.may_run, self.waiting)]):
            return False
        taken = sum(other.weight for other in self.running if other.lane == step.lane)
        has_room = taken == 0 or taken + step.weight <= step.lane.width
        return has_room and len(self.running) < self.most_at_once and self.has_needs(step)

    def execute(self, step: Step) -> None:
        log, start_s = self.logs / f"{step.name}.log", self.now()
        priority = ["chrt", "--idle", "0"] if step.lane.is_idle else []
        passed, cpu_s = False, 0.0
        try:
            with log.open("w") as output:
                command = [*priority, "bash", "-euo", "pipefail", "-c", step.command]
                child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
            _, status, usage = os.wait4(child.pid, 0)
            passed, cpu_s = status == 0, usage.ru_utime + usage.ru_stime
        finally:
            self.finished.put(Result(step, passed, start_s, self.now() - start_s, cpu_s, log))

    def report(self) -> bool:
        failed = [result for result in self.results.values() if not result.passed]
        for result in failed:
            print(f"\n=== The failure in {result.log}")
            print(*failure_in(result.log.read_text(errors="replace")), sep="\n")
        print(f"\n{'step':32}{'lane':11}{'start':>7}{'seconds':>9}{'CPU':>7}")
        for it in sorted(self.results.values(), key=lambda result: result.start_s):
            times = f"{it.start_s:7.0f}{it.wall_s:9.0f}{it.cpu_s:7.0f}"
            print(f"{it.step.name:32}{it.step.lane.name:11}{times}{'' if it.passed else '  FAILED'}")
        for step in self.waiting:
            print(f"{step.name:32}not run, since a step that it needs has failed")
        print(f"It took {self.now() / 60:.1f} minutes.")
        print(f"steps: {len(self.results) - len(failed)} passed, {len(failed)} failed, {len(self.waiting)} skipped")
        return not failed and not self.waiting

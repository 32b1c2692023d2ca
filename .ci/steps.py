"""Runs all that must pass before a change lands, or the named steps. Each step's output is also kept in target/ci.

It builds, and runs the tests. Then real processes run, while simulations take the cores that they leave.
The tests that need a quiet machine come last.
"""

import argparse
import os
import sys
from pathlib import Path

from runner import Lane, Runner, Step, with_needs

CORES = len(os.sched_getaffinity(0))
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).absolute()
# For what no change in the repository can outdate.
CACHE = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "skein"

BUILD = Lane("build", width=8)
# More nodes at once stall the disk that they share.
REAL = Lane("real", width=CORES // 8)
# A virtual machine that uses all its cores loses time to its host, whatever the priorities. So these spare the tests.
SIMULATED = Lane("simulated", width=3, is_idle=True, after="tests")
# A search keeps gigabytes until its process ends.
SEARCH = Lane("search", width=3, is_idle=True, after="tests")
QUIET = Lane("quiet", width=1, is_last=True)

TEST = "cargo test --workspace --locked"
# The tests' build is optimised enough. A release build would double the time.
SKEIN, LAB = f'"{TARGET}/debug/skein"', f'"{TARGET}/debug/skein-lab"'
# These have target folders of their own, since Cargo locks one while it builds.
CLIPPY = f'CARGO_TARGET_DIR="{TARGET}/clippy" cargo clippy'
MUTANTS = f'CARGO_TARGET_DIR="{TARGET}/mutated" cargo run --locked -p skein-mutants --'
PREVIOUS = f'CARGO_TARGET_DIR="{CACHE}" scripts/previous-release'


def with_previous(command: str) -> str:
    """Runs `command` with the real earlier releases. The tests' stand-in for those cannot show a missing gate."""
    skip = "scripts/previous-release --exists || { echo 'SKIPPED: this clone lacks the previous release'; exit; }"
    programs = f"SKEIN_PREVIOUS=$({PREVIOUS}); SKEIN_OLDEST=$({PREVIOUS} --oldest); export SKEIN_PREVIOUS SKEIN_OLDEST"
    return f"{skip}; {programs}; {command}"


def builds() -> list[Step]:
    # The README's `cargo run` names no binary, and the workspace has several. Exactly one package may name a default.
    defaults = """cargo metadata --locked --no-deps --format-version 1 | grep -o '"default_run":"[^"]*"'"""
    return [
        Step("fetch", BUILD, "cargo fetch --locked"),
        Step("build", BUILD, "cargo build --workspace --all-targets --locked", ("fetch",)),
        Step("install", BUILD, f'.ci/install "{CACHE}"'),
        Step("clippy", BUILD, f"{CLIPPY} --workspace --all-targets --locked --keep-going -- -D warnings", ("fetch",)),
        Step("build-previous", BUILD, with_previous("true"), ("fetch",)),
        Step("build-mutants", BUILD, f"{MUTANTS} --build", ("fetch",)),
        Step("format", BUILD, "cargo fmt --all --check", ("fetch",)),
        Step("default-binary", BUILD, f"""[[ $({defaults}) == '"default_run":"skein"' ]]""", ("fetch",)),
        Step("profile", BUILD, "scripts/check-profile", ("fetch",)),
        Step("lint", BUILD, "scripts/lint", ("install",)),
        # Security advisories need a database from the network, so the hosted workflow checks those.
        Step("deny", BUILD, "cargo deny --workspace --locked check bans licenses sources", ("fetch", "install")),
        Step("alert-rules", BUILD, "promtool check rules --lint-fatal deploy/alerts.yml", ("install",)),
        Step("alert-tests", BUILD, "promtool test rules deploy/alerts-test.yml", ("install",)),
        Step("structure", BUILD, f'"{TARGET}/debug/skein-imports"', ("build",)),
        # The nodes' syncs would otherwise wait behind the build's gigabytes.
        Step("sync", BUILD, "sync", ("build", "install")),
    ]


def real_processes() -> list[Step]:
    """The longest come first. Tests take their ports from 16000 on, so each script has its own below that."""

    def real(name: str, command: str, *needs: str, weight: int = 1) -> Step:
        return Step(name, REAL, command, ("sync", *needs), weight)

    def check(name: str, options: str) -> Step:
        return real(name, f'{LAB} check {options} --report "{TARGET}/skein-{name}.html"')

    upgrade = check("check-previous", '--duration 40s --upgrade --previous "$SKEIN_PREVIOUS"')
    return [
        real("tests", f"{TEST} --no-fail-fast", weight=3),
        # The lint installs packages in a folder of these scripts.
        real("stock-clients", f"scripts/stock-clients --skein {SKEIN} --port 14400", "lint"),
        real("rolling-previous", with_previous(f"{TEST} --test cluster rolling::"), "build-previous"),
        real("load-balancer", f"scripts/load-balancer --skein {SKEIN} --port 14200 --basic --untimed"),
        check("check", "--duration 45s"),
        check("check-resize", "--duration 40s --resize"),
        check("check-upgrade", "--duration 40s --upgrade"),
        real(upgrade.name, with_previous(upgrade.command), "build-previous"),
        check("check-five", "--duration 30s --shards 2 --replicas 5"),
        real("package", f"scripts/check-package {SKEIN}"),
        real("dashboard", f"scripts/dashboard --skein {SKEIN} --port 14000"),
        real("fuzz", f"{LAB} fuzz --duration 30s --seed 1 --untimed", weight=2),
        # A full round takes so long that the step above reaches only the first few floods.
        real("fuzz-floods", f"{LAB} fuzz --duration 30s --seed 1 --only floods --untimed", weight=2),
        real("fuzz-races", f"{LAB} fuzz --duration 10s --seed 107 --only races --untimed", weight=2),
    ]


def simulations() -> list[Step]:
    sweeps = {
        "load": "--load --seeds 0..200 --expect testing/sim/load-failures.txt",
        "plain": "--seeds 0..20000 --reach-all",
        "cold-stores": "--seeds 1000000000000..1000000003000",
        "storage": "--storage --seeds 0..3000 --reach-all",
        "sessions": "--sessions --seeds 100..300",
        "outages": "--sessions --seeds 1000000012..1000000100",
        "waiting": "--sessions --seeds 2000000040..2000000100",
        "sales": "--sessions --seeds 3000000012..3000000100",
        "mix": "--sessions --mix --seeds 0..176 --reach-all",
        "queues": "--queues --seeds 60..200",
        "holds": "--holds --seeds 40..200",
    }
    for modes in ["moves", "resize", "lifetimes", "lifetimes-moves", "lifetimes-resize"]:
        options = " ".join(f"--{mode}" for mode in modes.split("-"))
        sweeps[modes] = f"{options} --seeds 2000..5000"
        sweeps[f"storage-{modes}"] = f"--storage {options} --seeds 0..200"
    sweeps["databases"] = "--databases --seeds 0..3000"
    for mode, seeds in {"moves": 500, "resize": 600, "lifetimes": 400, "storage": 150, "sessions": 30}.items():
        sweeps[f"databases-{mode}"] = f"--databases --{mode} --seeds 0..{seeds}"

    exhaustive = f"{TEST} --quiet --test exhaustive --"
    # With a stall, the searches of dates and of offers outgrow 24 GB. Their names keep them out.
    names = f"{exhaustive} --list no_course | sed -n 's/: test$//p'"
    return [
        Step("searches", SEARCH, f"{names} | STALLS=1 xargs -n 1 -P {SEARCH.width} {exhaustive} --exact", ("build",)),
        Step("mutants", SIMULATED, MUTANTS, ("build-mutants",)),
        *(Step(f"sim-{name}", SIMULATED, f"{LAB} sim {options}", ("build",)) for name, options in sweeps.items()),
    ]


def quiet_tests() -> list[Step]:
    """These forbid any refusal, and beside hundreds of other nodes a request can miss its deadline."""
    alone = f"{TEST} --test cluster -- --test-threads 1"
    # These excuse refusals on a busy machine, so they run a second time here.
    excusing = {"race": "race_for_a_stock_on_two", "upgrade": "under_contending_clients", "restart": "for_two_commands_at_once"}
    return [
        # These cases flood disks and cores, which would fail any test beside them.
        Step("known-bugs", QUIET, f"testing/known-bugs/run --skein {SKEIN} --port 12000", ("sync",)),
        Step("alone", QUIET, f"sync; {alone} --ignored", ("sync",)),
        Step("alone-previous", QUIET, with_previous(f"{alone} --ignored rolling::"), ("sync", "build-previous")),
        *(
            Step(f"calm-{name}", QUIET, f"{alone} --list {tests} | grep ': test$'; {alone} {tests}", ("sync",))
            for name, tests in excusing.items()
        ),
    ]


def quick_steps() -> list[Step]:
    """Parts of the steps above that start no cluster."""
    return [
        Step("quick-tests", REAL, f"{TEST} --no-fail-fast --lib --bins --test sim", ("build", "install")),
        Step("quick-sim", SIMULATED, f"{LAB} sim --seeds 0..2000", ("build",)),
    ]


def main() -> int:
    full, quick = builds() + real_processes() + simulations() + quiet_tests(), quick_steps()
    names = [step.name for step in full + quick]
    parser = argparse.ArgumentParser(prog=".ci/run", description=__doc__, epilog=f"steps: {' '.join(names)}")
    parser.add_argument("--quick", action="store_true", help="only lints, unit tests and short simulations")
    parser.add_argument("steps", nargs="*", metavar="STEP")
    options = parser.parse_args()
    if unknown := set(options.steps) - set(names):
        parser.error(f"there is no step {min(unknown)}; --help lists them")
    if options.quick:
        options.steps += ["format", "clippy", "lint", "structure", *(step.name for step in quick)]

    # With this set, a test whose tool is missing fails instead of being skipped.
    os.environ["CI"] = "true"
    os.environ["PATH"] += f":{CACHE}/cargo-deny/bin:{CACHE}/seaweedfs/bin:{CACHE}/valkey/bin"
    steps = with_needs(options.steps, full + quick) if options.steps else full
    # A small machine has no cores or memory to spare for a second step.
    return 0 if Runner(steps, TARGET / "ci", most_at_once=len(steps) if CORES >= 8 else 1).run() else 1


if __name__ == "__main__":
    sys.exit(main())

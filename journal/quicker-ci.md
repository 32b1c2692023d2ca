# CI in under twenty minutes, and quicker builds

Status: current.

`.ci/run` took 47 to 49 minutes on 32 cores. It ran its steps one after another, and stopped at the first failure. So a day's work got one or two full runs, each of which showed one fault.

**It now takes 17.2 minutes** from a fresh clone on a quiet machine, with the tools and the previous release already in their cache (cd1b498d). Building took 235 s, `cargo test` 514, the remaining real processes 180, and the quiet tests 100.
The run before it also passed, in 22.5 minutes, with an empty cache, other builds beside it, and the second build that is described below.

## Where the time goes

These are from one run of d564dba0, with dependencies already built, on a machine that other builds kept at a load of 150 to 220. It took 17.7 minutes.

| Steps | Seconds | CPU seconds |
| --- | --- | --- |
| Building the tests; the mutants' copy; clippy | 145; 151; 82 | 2,090; 820; 230 |
| `cargo test`, of which the cluster tests took 335 s | 678 | 5,310 |
| Hunting 742 mutants, with 9 survivors | 829 | 2,650 |
| Six searches with a stall | 868 | 1,130 |
| The load seeds; the storage seeds; 16 other sweeps | 453; 175; about 600 | 1,650; 960; 1,430 |
| Stock clients | 480 | 410 |
| Thirteen other steps on real processes | 17 to 117 each | 1,400 |
| The three steps that need a quiet machine | 52 | 60 |

That is about 18,000 CPU seconds, so no schedule can go below ten minutes on 32 cores. The old script used a fifth of the machine. The CPU of detached nodes is not counted.

## The design

A step has a lane and the steps that it needs, and a runner of 130 lines starts whatever may start.

- **Builds run together.** Clippy and the mutants have target folders of their own, because Cargo locks a folder while it builds.
- **Real processes share four places on 32 cores,** and `cargo test` takes three of them. More nodes at once [stall the disk](stricter-checks.md#a-stall-of-the-machines-disk). Their data stays on that disk, since in memory they would meet no real syncs.
- **Simulations run at idle priority,** once `cargo test` has ended. They fill the gaps, and yield at once to a node that wakes.
- **Tests that need a quiet machine come last.** Four tests that excuse refusals on a busy machine run there a second time, or the other steps might always excuse them.
- **Below eight cores, one step runs at a time,** as before. That was not run on such a machine.

No check was dropped or loosened, and nothing is retried.

## What I tried or weighed

- **Building the mutants' copy at idle priority.** After ten minutes it was still compiling dependencies, behind the cluster tests. It now builds with the others.
- **A second build that nobody asked for.** In the first run from a fresh clone, `cargo test` waited 257 s for Cargo's lock. The searches held it, and were building everything again at idle priority.
  Cargo drops the debug information of a macro's dependency unless a selected target uses it too. So `--test exhaustive` gave `unicode-ident` another hash, and with it every macro and all that uses one. The profile now fixes that setting.
- **A test runner that schedules single tests** would overlap the cluster tests with the simulator's. But CI would no longer run the README's own command, and the time is met without it. It is the next step if the tests grow.
- **A stall for the dated search.** The filter `no_course` passes over `no_dated_course`. With a stall that search ran out of 24 GB after three minutes, so it stays out, and a comment says so.
- **I expected the cluster tests to fail beside other work.** In three runs at loads of 150 to 350, none failed for that reason.

## The executor, compiled once

It was generic over its view, and now takes a `&dyn View`. A release build of `skein` fell from 128 s to 86 s on 32 quiet cores, in one pair of builds.

| 8 × 3 at 100,000 a second for 15 s, alternately | CPU for a booking, µs | Median, ms |
| --- | --- | --- |
| Generic | 191, 184, 184, 178 | 19.2, 17.4, 17.2, 18.6 |
| Once | 186, 190, 164, 186 | 16.6, 15.8, 23.1, 16.4 |

A booking pays nothing that these runs resolve, so it stays. All audits were clean. The host withheld 40 s of CPU from the run of 164 µs.

## Mutants that follow moved code

An anchor is now looked for in every crate, and its file only chooses among several matches. So [the scheduler's split](splitting-the-scheduler.md) moved most of its mutants without an edit.

That has one trap. If a rule is rewritten and its old text also occurs in exactly one other file, the anchor moves there silently. It happened once. The mutant then survives, so the hunt shows it, but `--check` does not.

Nine more mutants survived the first full hunt. Four were new, and had never been run because the machine was short of cores. The others' tests had stopped meeting their bugs. So checking that a mutant applies says little: hunt it before it lands.

## A convoy in the tests' allocator

A run of CI that took 37 minutes, on a host that was withholding much of the machine, failed three of the benchmark's tests. Their generators were 6 to 13 s late, though each had used under half a second of CPU.
I had put such failures down to starved cores, and planned to move the tests to simulated time. That guess was wrong: the whole program uses only 30 s of CPU.

Sampling its threads showed 50 to 100 of them asleep in `mprotect`, `mmap` and `munmap`. About a hundred runs share that process, and glibc grows each thread's heap by a page at a time, under the lock on the process's memory.
Each holder of that lock must first get a core, so on a busy machine the queue hardly moves. The runs also held 15,400 of 20,000 open files.

| The benchmark's 65 tests at a load of 60 to 110 | Runs that failed | Threads in that queue, 2 s in |
| --- | --- | --- |
| As they were | 4 of 5 | 100 to 120 |
| With mimalloc, and 16 runs at once | 0 of 2 | 0 or 1 |
| With glibc's heaps grown at once (`MALLOC_TOP_PAD_`) | 0 of 2 | 40 to 55, which soon drained |
| That, and 16 runs at once (built) | 0 of 1 | 0 |

The setting is in `.cargo/config.toml`, since it covers every program of tests, and the benchmark's tests also keep to 16 runs at once. No test's limit, timing, workload or seed changed.

The simulations now also wait until `cargo test` has ended. Idle priority orders only the guest's threads, and a host takes time from a machine that uses all its cores, whoever uses them.

## The runs for 0.4.0

The tests of upgrades now open all releases' folders side by side, and take 61 s together on a busy machine. The hunts through seeds begin before the other mutants. Neither change was timed alone, and the host was calm that day.

| Commit | Minutes | Result |
| --- | --- | --- |
| fc19d139, beside other builds | Stopped after 24 | Fifteen cluster tests and three stock clients failed while another program had filled the disk. Most said so |
| f9c0a53c, from a fresh clone, beside other work | 20.2 | One mutant survived, because [a later change had made its test's bound too wide](field-lifetimes.md#checks) |
| 78dcc1ba, from a fresh clone | 18.9 | All 63 steps passed. Building took 195 s, `cargo test` 468, and the searches and mutants then 321 |

## Still to do

- Only two full runs in a row have passed. Flakes need many more to show.
- The client's tests against fake clusters still race a real clock.
- Three mutants need 6,700 to 9,100 seeds, on one thread each. They should get directed tests.
- A new version number renames every crate's artifacts, so it rebuilds everything from nothing. Change it when nobody else is building.
- When the host takes 40% of the machine, a run takes over 40 minutes. That was before the tests of upgrades ran side by side.

# Frontends in the simulator

Status: current.

## The problem

The simulator gave transactions straight to replicas. Nothing between a socket and a replica ran in any seed: RESP, pipelines, merging, closes, or the age of a command.
So each [late write](stamps.md) was found by a model review that staged one case on real processes, and its test had to sleep.

## The choice

All that a frontend does with its connections is now the crate `skein-frontend`, which has no I/O. It sees a `Socket` and a `Host`, and the server and the simulator both call its `Clients::turn`.
A new kind of request is an arm in `Clients::poll`, a method of `Host`, and a call that reports its end. The compiler then asks both hosts for it.

In a **session run**, clients send pipelines, blocks, watches, scripts and `ASYNC` units over a model of TCP, with buffers, acknowledgments and resets. They give up in five ways, while nodes pause, crash, stall and are cut off.
Every write appends its own number, so the last values show each key's order. The audit needs only those and the replies. It checks definite outcomes, atomicity, strict serializability, the order of a pipeline, and that no abandoned write lands late.
In a seed without faults, no direct client that stays may be refused for its age.

| Option | Why not, or why |
| --- | --- |
| Simulate only the `Session` | The late writes were all in the code around it. |
| Give some of every seed's clients a frontend | Those seeds scale their timers down, and take about 3 ms. Stamps need real seconds, and such a run takes about 1 s. It would also have reshuffled every seed. |
| **A run of its own, outside the `World`** | Other seeds are unchanged. The checkers that watch the replicas still run, but for the search for a serial order, which the audit replaces. |
| Also share the replica's turn between `event_loop.rs` and `world/turns.rs` | Not built. They have three calls in common: take the admitted requests, advance, and poll the effects. The simulator must stop between those, to let time pass or a disk thread run. |

## Results

2,000 seeds passed, with 5.1 million requests, and found no bug. Each of the 16 mutants in `frontend.toml` is caught by a directed test. Five were also tried on the first 100 seeds, and broke between 3 and 20, where a sweep stops.

The mutants paid for themselves at once. The first tests of bulk loads passed without the rule that they were for, because the node caught up within two seconds.

## What it does not cover

TLS is only a close that hides in the stream. A pause never falls inside a turn. There are no logins, crowds, evictions or real disks. The accept queue and the poller are the server's, and have only their own tests.

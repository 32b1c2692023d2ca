# Pinning a disk format with real folders

Status: current.

## The problem

A log holds operations and not their effects, so what an `Op` does is part of the disk format. So are a token's fingerprint and the positions in its saved answer.
Every test wrote and read with the same code, so none could notice a change to these.

## Options

| Option | Notices | Misses |
| --- | --- | --- |
| Golden bytes of each stored type | A changed encoding, at once and precisely | A changed meaning, and recovery |
| Build the old release in CI | Everything, on new data each time | It needs the old toolchain and dependencies for good, and minutes for each release |
| Commit folders that the release wrote | Meaning, recovery and tokens | Whatever the folders lack |

We chose the third, beside the first. [`testing/upgrade`](../testing/upgrade) has three clusters of 3 × 3 nodes from 4ed77cb2, of 388 to 494 KB each.

## What is in them

A workload of every operation runs twice: once into the tables, and once with so much memory that no checkpoint follows. Each block runs under a token, which puts its reads into the log too,
and lets the test resend it and demand the same reply. The generator decodes the logs, and fails if a variant of an operation is missing. A text file beside each archive lists what it found.

- `stopped` was stopped cleanly.
- `killed` had 60 ms links, and started twelve kinds of transaction every 30 ms, so that the kill found some in each phase. Its checkpoints hold open transactions too.
- `flushed` was killed just after a `FLUSHALL` was acknowledged. In the second cluster that flush would have erased the evidence.

## What we learned

- A plain kill need not leave an acknowledged transaction without its end in a log, because leaders learn the outcome when the delegate does. So one leader is paused 90 ms earlier. Its last votes still count.
- The note of the shard's time counts until the machine reboots. With it, the folders would have aged on the machine that made them and nowhere else. It is left out, so the time goes on from the log,
  and lifetimes and saved tokens are the same at any date. One test runs with the wall clock twenty years ahead.
- The first test kept the archive's link delay, and had not ended after seven minutes. It takes 20 s without.

## What is not pinned

Locked clusters, whose certificates would expire; five replicas; a replacement under way; a quarantine; and `Entry::Skip`, which takes an unsafe recovery.

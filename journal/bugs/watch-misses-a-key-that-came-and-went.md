# `WATCH` missed a key that was created and deleted again

Status: fixed.

## How it showed

Two buyers watched a missing sorted set, read the ticket that was then added, and both took it. The same happened with a key that
expired, and with a counter that `ADD` rebuilt to the same sum.

## Cause

A missing key had no version, so it always equalled itself. A counter's version held only the number and the sum of its adds.

## Fix

A transaction that deletes a key writes a deletion record with its timestamp, and a flush writes one for all keys
(`crates/data/src/deletion.rs`). A watch on a missing key compares that. Records are dated by periods of about 10 s, which are in the log, and
count as forgotten after 33 periods whether or not a store has dropped them. A period cannot end while a transaction of an earlier one is open.
A watch that may have missed a forgotten record gets `EXECABORT`. A counter's version now has the largest timestamp of its adds.

## Test

`crates/data/tests/parts/watches.rs` and `testing/sim/tests/sim/watches.rs`, all tests. The simulator's `watches` checker goes by the times of
requests and never looks into a version; it catches the mutants `WatchMissesDeletions` and `RebuiltCounterRepeatsItsVersion`. `skein check` has
tickets that come and go under `WATCH`.

## Cost

Each deleted or expired key writes one more small record, which keeps its space for about six minutes, also on a full disk. Watching a missing key
takes two more lookups. A key that stays missing can be watched for five minutes, and no longer for ever. `FLUSHALL` fails watches on missing keys too.
The wire and disk formats change.

## Attempts that failed

None.

## Review

Read for ways in which replicas could differ, and none found: a forgotten record costs the same as none, a compaction leaves a tombstone over older records, and a
counter's version does not depend on the order of its adds. Watches across an unsafe recovery were not tried. The data tests fail if only the deletion records are left out.

A later test of watches across an unsafe recovery [found a version that repeats](watch-passes-after-an-unsafe-recovery.md), which is fixed.

# `KEYS`, `DBSIZE` and `RANDOMKEY` showed half of a transaction

Status: fixed.

## How it showed

While atomic blocks moved the only key between two shards, `KEYS` gave no name or both, `DBSIZE` gave 0 or 2, and `RANDOMKEY` gave a null.

## Cause

They read one shard after another, each as it was then.

## Fix

The walk begins with a logged read of all its shards, whose lock conflicts with every writer of its slots. Each leader's store takes a snapshot of the keys'
names where that is delivered, and the walk reads those (`crates/protocol/src/delivery/key_snapshots.rs`). The lock is not held during the walk. The read
may be abandoned at any time, even by a new leader, so it is never in doubt. `RANDOMKEY` takes a snapshot only after it has found nothing.

A key that is due in the snapshot is absent, unless an open transaction with an earlier time uses it. Then the command is
[refused](keys-misses-a-key-that-moves-at-its-deadline.md). That rule has since been [replaced](keys-shows-two-times.md).

## Test

`testing/sim/tests/sim/walks.rs`: `a_snapshot_shows_a_key_that_moves_between_shards_exactly_once`, `writers_wait_until_their_shard_has_taken_its_snapshot` and
`a_snapshot_that_meets_a_failed_shard_does_not_stop_the_others`. `crates/cli/tests/cluster/types.rs`:
`keys_dbsize_and_randomkey_see_a_key_that_moves_between_shards_exactly_once`. The simulator holds each such walk to be one read of all keys that have no lifetime.

## Cost

Each call is one more logged transaction, which the writers of its slots wait for. On a busy machine, `DBSIZE` of two nearly empty shards took 37 ms instead of 12.
A snapshot whose delegate has died keeps its place for 5 s. A leader keeps up to eight snapshots, each with a copy of the names in its
memtable, and they keep obsolete files on the disk. A call is refused if a ninth finds no room in time, or if a leader changes before its shard has been read. The wire and log
formats change.

## Attempts that failed

None.

## Review

Two attacks succeeded, and are fixed: [a key that moves at its deadline](keys-misses-a-key-that-moves-at-its-deadline.md), and [walks that stop early or are slow](stopped-keys-gets-others-dbsize-refused.md).
The simulator had stopped checking keys with lifetimes in these walks, and again checks those that are shown. The cluster test fails with this fix alone taken out.
The snapshots' memory is bounded only by their number and by the memtable's size. The manual's figure for floods allows for it by an estimate, not by a measurement.

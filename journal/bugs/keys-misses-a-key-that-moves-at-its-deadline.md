# `KEYS` and `DBSIZE` missed a key that a transaction moved at its deadline

Status: fixed.

## How it showed

In a directed test. A block required a hold, deleted it and set a key on another shard. It was proposed just before the hold's deadline, and committed.
`DBSIZE` gave 0, though one of the two keys existed at every point in the order of transactions.

## Cause

The [snapshot](keys-and-dbsize-show-half-a-transaction.md) was proposed after the deadline, but ordered before the block. It had the hold as due, and settled that
by a later read, which came after the block. The new key was looked for before the block.

## Fix

No later read settles a snapshot's due key. The leader notes which keys the open transactions with earlier times use. If a due key is among those, the command is
refused. Otherwise no transaction can find it alive any more, and it is absent.

This check has since been [replaced](keys-shows-two-times.md).

## Test

`testing/sim/tests/sim/walks.rs`: `a_snapshot_does_not_miss_a_due_key_that_a_later_transaction_finds_alive`.

## Cost

A refusal in that race. A snapshot keeps the names of those transactions' keys.

## Attempts that failed

None.

## Review

Read for transactions that find a due key alive and are not noted: inherited ones, postponed ones, and those under a new leader. None was found.
The change to the simulator's `hidden.rs` only adds checks. No seed checks that a snapshot shows a key with a lifetime, so only the directed test guards this fix.

A later review found [two that were not noted](keys-shows-a-key-that-another-keys-saw-expired.md): another snapshot, and a reader that was delivered first.

# A failover left half of an acknowledged sale

Status: fixed. Release 0.4.0 had it.

## How it showed

A model testing hot sales killed a lender's leader while a sale with a `PUBLISH` was under way. That sale and those behind it were acknowledged, but the new leader dropped their writes. Seats were sold twice, and every node looked healthy.

## Cause

A lender skipped any inherited part whose verdict its data contradicted. That was [meant for a forced recovery](lender-stops-after-a-forced-recovery.md), but a plain failover met the condition too. So any bug that caused a contradiction, here [a lost count](revised-part-loses-its-count.md), became lost data. Without the failover the leader logged the part, and every replica stopped.

## Fix

The leader [holds the part](../../crates/protocol/src/delivery/holding.rs): it keeps the keys locked, serves the rest, gives way once, and raises `SkeinTransactionHeld`. An operator releases it with `force-apply`. Only a vote that spans origins is still skipped, and only an operator can cause one.

This was built while the count was still lost. In 12 failovers no sale was halved, and no node stopped.

## Test

`testing/sim/tests/sim/holding.rs` spoils a revision on its way, with and without a failover. `a_sale_that_a_new_leader_contradicts_is_held_until_it_is_forced` does it on real processes, with a falsified store.

## Cost

After a forced recovery of a decider, a lender may need an operator where it went on by itself. While a part is held, the feed, backups and flushes wait.

## Options that lost

- Naming the decider's origin in each decision needs a level, and still stops the shard at any other contradiction.
- Logging nothing at all would let a deposed leader page, since its data may contradict any decision. So it first commits an entry that changes nothing.
- Handing over once for each part would cause an election for each, if a bug spoiled many. Once in a process is enough: if a successor delivers the part, this process stops at it.

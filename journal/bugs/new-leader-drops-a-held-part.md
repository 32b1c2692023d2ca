# After a forced recovery, a new leader drops a held part

Status: open. Found by a model testing [held parts](failover-skips-half-a-sale.md).

## How it showed

A decider was started empty with `bootstrap --lost-shard` during hot sales, and its lender held one. The sale was named in `force-apply`, and the lender was restarted. It dropped the sale, and logged nothing. A third shard kept its writes. With three replicas, the leaders' own handovers dropped such a sale within 0.1 s.

## Cause

A hold and the outcome behind it are only in the leader's memory, so the next leader asks the other shards again. The recovered decider has never heard of the sale, and refuses it. That counts if it arrives before the third shard's outcome.

Without a forced recovery the decider keeps the outcome, and the hold survives.

## What is left to do

A hold would have to log its decision, which needs a new kind of entry and so a level. Until then the manual says to check the keys in any case. A forced recovery may leave transactions half applied anyway.

## Test

`a_forced_recoverys_held_part_is_forced_after_a_restart` in `testing/sim/tests/sim/unsafe_recovery.rs` is expected to fail.

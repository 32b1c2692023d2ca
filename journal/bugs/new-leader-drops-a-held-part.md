# After a forced recovery, a new leader drops a held part

Status: fixed. Found by a model testing [held parts](failover-skips-half-a-sale.md).

## How it showed

A decider was started empty with `bootstrap --lost-shard` during hot sales, and its lender held one. The sale was named in `force-apply`, and the lender was restarted. It dropped the sale, and logged nothing. A third shard kept its writes. With three replicas, the leaders' own handovers dropped such a sale within 0.1 s.

## Cause

A hold and the outcome behind it were only in the leader's memory, so the next leader asked the other shards again. The recovered decider has never heard of the sale, and refuses it. That counts if it arrives before the third shard's outcome.

Without a forced recovery the decider keeps the outcome, and the hold survives.

## Fix

From level 5 a leader logs the decision when it begins to hold a part (`Entry::Hold`), in the block that must commit before anybody is told. Checkpoints keep it while the part is open. A new leader takes it before it can hear from another shard.

A leader that fails before that block has committed has reported nothing. Its successor may then get the recovered decider's refusal, as for any transaction that a forced recovery has lost.

## Cost

One more kind of entry, which only a contradiction causes.

## Test

`a_forced_recoverys_held_part_is_forced_after_a_restart` and `a_forced_recoverys_part_stays_held_through_restarts` in `testing/sim/tests/sim/unsafe_recovery.rs`. The mutant is `HeldDecisionIsForgotten`.

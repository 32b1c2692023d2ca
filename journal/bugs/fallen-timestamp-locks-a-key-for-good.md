# A timestamp that rose and fell back left a key locked for good

Status: fixed.

## How it showed

By reading, and then in the simulator. It was not tried on real processes. A committed block was never applied on one of its shards, and a write of the same key
was never answered, until that shard changed its leader. Nothing was lost. It takes three changes of leader, clocks that are seconds apart, and a lost message:

1. A new leader of shard 0 inherits a block of two shards, and a later write of the same key. It votes on the block at its own proposal, which is the higher one.
2. Shard 1 loses its proposal with its leader. The next leader proposes above the write, so the block waits for the write.
3. That proposal is lost too. The third is low again, so the first vote counts, and the block commits.
4. The vote of shard 1 does not reach shard 0.

## Cause

A transaction that has had its turn at a timestamp does not ask the lock table again. So the table still said that the block waited for the write, which waited for the block.
A transaction that waits with a final timestamp sends no status queries, and an inherited one cannot be abandoned.

## Fix

A transaction whose turn has come is no longer listed as waiting ([`voting.rs`](../../crates/protocol/src/delivery/voting.rs)).

## Test

`a_leader_asks_for_a_lost_vote_after_a_timestamp_has_risen_and_fallen_back` in `testing/sim/tests/sim/failover.rs`. Without the fix the write gets no answer.

## Cost

None.

## Attempts that failed

None.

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

## Review

A model review found no fault. The fix clears only the note of what a lock waits for. Floors and lock lists alone decide a turn, so no order, verdict or timestamp can change.
The note steers status queries, wake-ups, shedding and how long reads wait. If the timestamp rises again, the lock table is asked again.

The rest of what a transaction keeps is either checked against its timestamp and ballot (its vote, its `Locked` message), or set only once the timestamp is final (dates, holds).
A new leader rebuilds all of it from the log.

Two probes ran in 30,000 seeds, half of them with `--lifetimes`, and in the directed tests. The first looked for a final transaction whose blocker is gone, lies behind it, or would not wake it.
It fired only in the new test, without the fix. No seed reaches this case, so that test is its only guard.
The second asked the lock table again after each turn. In 15,000 seeds with `--lifetimes` it objected 21 times, always to an add behind a delivered script or block on the same counter,
whose kept lock is exclusive by design. The escrow check had settled those adds before.

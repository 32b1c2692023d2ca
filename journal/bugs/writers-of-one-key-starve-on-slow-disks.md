# Writers of one key refuse each other while most disks take seconds to save

Status: open.

## How it showed

In the simulator, during a sweep of [slow disks](slow-disks-leave-a-shard-without-a-leader.md). A shard's majority took 2 s for each save, and three clients each set the same key as soon as they had their last answer.
The first two writes committed, and all others were refused for the remaining 35 s. The shard kept its leader. A single writer of a key is served.

The refusals are definite, and nothing is lost.

## Cause

A write waits at its key for the one before it. The leader abandons it once it has waited past its deadline, which is shorter than a save. It keeps its place at the key until that refusal is saved,
which takes one or two saves more. By then the next write has come, has waited behind it, and has been abandoned in turn. So the key is never free.

## Fix

None yet. A write could pass one that is being abandoned, or the deadline could stand still while the leader waits for its own majority.
The first changes when a transaction may vote, and the second a promised time.

## Test

`writers_of_one_key_are_served_on_slow_disks`, in `testing/sim/tests/sim/slow_disks.rs`, is expected to fail.

## Cost

None.

## Attempts that failed

None was made.

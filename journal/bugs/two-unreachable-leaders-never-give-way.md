# Two leaders of three that other shards could not reach never gave way

Status: fixed.

## How it showed

The leaders of two shards of three lost their links to other shards. Clients of the third shard's nodes were refused for both for as long as that lasted.

## Cause

A node that missed more than half of the leaders took the fault for its own, and never complained.

## Fix

It now complains of those that it still needs 3 s after their followers began to answer it. It needs a shard while a client's request or an open transaction waits for it.
By then a leader that is itself at fault has given way to the complaints of the others.

## Test

`most_leaders_are_cut_off_from_other_shards` and `no_leader_reaches_another`, in `testing/sim/tests/sim/complaints.rs`. The mutant `ComplainerAlwaysBlamesItself` fails them.

## Cost

Such a fault takes about 3.5 s to mend. One node that has clients, and reaches all followers but no leader, now causes an election in each shard that it needs. Cooldowns keep that from repeating.

## Attempts that failed

None.

## Review

Both tests fail without the fix, and the first case holds on real processes. Nothing else was found by reading. The [random cuts](complaint-cooldown-leaves-shard-unreachable.md#review) were of one shard only.

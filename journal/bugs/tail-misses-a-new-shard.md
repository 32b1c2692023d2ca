# A tail missed a shard that got its first slots, and a restore named only one silent shard

Status: fixed before any release. Found by a model testing backups.

## How it showed

A shard was added, another was killed, and a slot was moved from a healthy shard to the new one. A restore had no later write of either.
It named only the dead shard, and counted none of the new shard's writes as left out. With two shards down, it also named only the first.

## Cause

A merge begins to read a flip's target when the flip comes out, and nothing comes out of [a tail's](../tails.md) merge. So the flip lacked a part, and took all later writes of its source with it.
A tail recorded only how far its slowest shard was read.

## Fix

Draining a flip adds its target. A tail records how far each shard was read, and a restore names all that are behind.

## Cost

About ten bytes for each shard in each segment of a tail.

## Test

`merge::ahead::tests::the_target_of_a_flip_is_read_from_that_on` and `replay::sieve_tests::a_report_names_every_shard_that_has_fallen_silent`.

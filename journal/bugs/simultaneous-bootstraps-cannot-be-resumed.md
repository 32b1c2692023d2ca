# Simultaneous bootstraps that are all interrupted cannot always be resumed

Status: fixed.

## How it showed

On real processes. Four `skein bootstrap` commands ran at once, and were killed early in the second phase. In 2 of 48 starts the repeated command refused, saying that most folders of a shard are empty.
The manual promises that an interrupted command can be run again. Before [enrollments named their attempt](bootstraps-initialize-two-folders.md), that held in 77 of 77 such starts with two or four commands.

If none is killed, the cluster comes up, but some commands fail with the same message while another is still at work: 2 of 200 with two shards, and 9 of 96 with ten.

## Cause

A node saves and reports only the last attempt that has enrolled it. If that is not the one which has begun, its folder looks like one that an abandoned attempt has left under a mount point.
A shard with a majority of such folders is refused. One command can leave the same picture if it is repeated within moments of its interruption, and then fails too.

## Fix

The bootstrap is gone. [The config names each shard's founders](../founders.md). A repeated `skein format` prints the same id, and a second `skein init` makes another cluster, which changes nothing until it is installed.

## Test

`formatting_twice_gives_one_id_and_erases_nothing` and `a_folder_founds_only_the_first_cluster_that_uses_it`, in `crates/cli/tests/cluster/founding.rs`.

## Cost

None.

## Attempts that failed

None was built. A node could report every attempt that has enrolled it. But if two have begun, a shard could then start on the folders of one and be finished on those of the other, which is how a write was lost.
Ordering the attempts, like ballots, would be a new protocol. The bug that the check prevents was worse than this refusal, so the check stayed while the bootstrap did.

# A replica that lags behind a restore believes the epochs of an abandoned folder

Status: open.

## How it showed

It is what is left of [a wider bug](abandoned-folder-stops-sound-nodes.md), and was found by reading that fix. In the abandoned history, `s0a` and `s0b` started with a wall clock that was ahead of the one at their present start.
`s0b` has no commit of the restored shard yet when `s0c` starts on its folder from before the restore. `s0b` exits with "another process has started as s0b". If it is still recovering, it passes the epoch of `s0a` on instead, and that one may exit.
No commit is lost. Start those nodes again, and empty the folder. The shard may then ask for `skein confirm-not-restored`.

## Cause

Epochs are set aside only if two committed logs contradict each other. A log that ends before the fork contradicts neither history. By the same rule, a folder that knows of no commit after the backup is believed by everybody.

## Fix

None.

## Test

`testing/sim/tests/sim/histories.rs`: `nor_does_it_stop_one_that_lags_behind_the_fork` is expected to fail.

## Cost

None.

## Attempts that failed

None was built. To the replica that lags, the folder looks just like a peer that has gone on with a later process of that replica, and must be believed if it is to be counted in a recovery.
A replica that has recovered could wait a while before it stops, in case it catches up. That would only narrow the bug again, and would delay the exit of every real twin.

# A half-restored cluster is backed up and exported

Status: fixed.

## How it shows

A model testing backups interrupted `skein restore`. Clients were refused, but `skein export` succeeded with 298 of one `MSET`'s 600 keys, `skein backup` succeeded, and `verify-backup` called that sound.
A cluster that awaited its restore was copied as an empty one, and `--follow` offered the moments of the loading. 0.2.0 has it too.

## Cause

Only transactions meet a closed shard. Pieces, ticks and marks do not, and the restore itself needs pieces to see that the cluster is empty. The backup never looked at the stage.

## Fix

A run, which an export is too, fails at its start if a restore is awaited or unfinished. It looks again before each head that it saves. Then a single backup fails, and a following one saves nothing until it takes a new base.

That costs a request to each replica of one shard for each save, and none on a cluster that has been restored. Asking all nodes would let one silent node delay every save by 2 s, and [asking only a leader](silent-leader-stalls-a-following-backup.md) did so once.
If no node answers, the head is saved, for the last changes of a lost cluster matter most. Such a head has what clients last saw, since a restore's rows are in no change. A base can have them, so it waits for a leader's word.

The tests are `no_backup_or_export_has_a_moment_of_an_unfinished_restore`, `a_followed_cluster_that_is_lost_during_a_restore_leaves_none_of_its_rows`, and the one in `openness.rs`.

# Pruning hollows out an unfinished backup

Status: fixed.

## How it shows

A backup stalls for over an hour before it has finished, and `skein prune-backup` runs. If the cluster still has the changes since, the backup goes on and reports success. It is then the latest, and cannot be restored.

## Cause

Pruning takes such a run to be abandoned, and deletes its rows. It [closed](pruning-deletes-a-stalled-backups-base.md) only the bases of finished runs, so nothing told this one. A model review found that.

## Fix

Pruning closes abandoned runs too, and a run looks for its own closing once it has written its head. The test is `a_backup_whose_rows_were_pruned_as_abandoned_does_not_succeed`.

# A stalled backup named a pruned run as the latest

Status: fixed.

## How it showed

A backup stalled just before it saved the label. Another reached further, and `skein prune-backup` deleted the first. That then saved the label and reported success.
Verifying failed, and so did restoring the latest, if the other had begun earlier.

## Cause

A run looked for its [closing](pruning-hollows-out-an-unfinished-backup.md) only before it saved the label. And a missing run that the label names counted as lost.

## Fix

It looks again after the label. A full backup then fails, and an incremental one takes a new base.
Pruning closes every run that it deletes, and a label whose run is closed and gone counts for nothing. So a kill just after the label hides no backup either.

## Test

`a_full_backup_that_is_pruned_before_its_label_fails_and_hides_no_other` and `an_incremental_backup_that_is_pruned_before_its_label_takes_a_new_base` in `crates/cli/tests/cluster/backup/s3.rs`.

## Cost

Each pruned run leaves a tiny object, as only bases did before. After such a stall, the loss of the latest run's whole folder would not show until a backup has saved the label again.

## Attempts that failed

None.

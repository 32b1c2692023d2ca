# Second backup hides a dead one

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

With two following backups, such as one to a folder and one to another site, the death of either raises no alert.

Promise (docs/backups.md, Following): "An alert fires within a minute if the backup falls behind or dies." The manual does not say that only one may follow, and the second starts without a warning.

Cause: `note_backup` (crates/server/src/http/backup.rs) keeps one time and one flag for all backups, and each report overwrites them. All following backups also read under the name `backup`, which the rule for SkeinFeedBehind leaves out.

Fix, untried: keep the time for each place, and export it with a label.

CONTROL=1 runs only the backup that dies. It needs SKEIN_SOURCE and Prometheus: see user_`kit.py`.

## Test

`testing/known-bugs/second-backup-hides-a-dead-one.py` is expected to fail.

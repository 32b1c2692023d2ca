# Second backup hides a dead one

Status: fixed. A model testing 0.4.0 as users would found it.

With two following backups, such as one to a folder and one to another site, the death of either raises no alert.

Promise (docs/backups.md, Following): "An alert fires within a minute if the backup falls behind or dies." The manual does not say that only one may follow, and the second starts without a warning.

Cause: `note_backup` (crates/server/src/http/backup.rs) keeps one time and one flag for all backups, and each report overwrites them. All following backups also read under the name `backup`, which the rule for SkeinFeedBehind leaves out.

## Fix

A backup names its place in each report. Nodes export `skein_backup_place_timestamp_seconds` for each, and the rule judges each by itself.

Two machines may use the same path, so the name ends with a hash of the folder's time of creation, or of the store's address. A file system that keeps no such time leaves only the path.
A host's name would not do, since a pod gets a new one at each start, and the old one would page.

## Cost

The rule needs the new metric, so load it once the nodes are upgraded. The earlier rule still works. A backup that is killed, and then started at another place, pages for a week unless it is once stopped in order at the old one.

## Test

`a_dead_backup_and_a_dead_feed_show_beside_a_live_backup_and_after_a_restart` in `crates/cli/tests/cluster/backup/stalls.rs`, and `deploy/alerts-test.yml`.

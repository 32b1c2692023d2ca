# Restart silences a dead backup and feed

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

If the nodes restart after a following backup or a named feed has died, no alert says that they are dead.

Promises (docs/backups.md, Following): "An alert fires within a minute if the backup falls behind or dies." (docs/feed.md): "`--name` lets an alert notice a stopped reader."

The backup and the feed are killed, and an operator runs `skein restart`, as for a setting or an upgrade. SkeinBackupBehind and SkeinFeedBehind then never fire, and one that was firing ends as if the fault were mended. One power cut that takes the nodes and the backup's machine does the same. Nothing is backed up from then on, `skein status` says "Healthy", and the only alert left is SkeinBackupOld, a ticket after 26 hours. The feed's cursor becomes useless after `keep_changes`, without a page.

Cause: the nodes keep `is_backup_following` (crates/server/src/stats/mod.rs) and their readers (`Readers`) only in memory. The rule for SkeinBackupOld looks back for that reason, but these two rules in deploy/alerts.yml do not.

Fix, untried: save that a backup follows and which readers have names, until they are retired. Or let the rules look back, and tell a node that has been told of a stop from one that has heard nothing.

CONTROL=1 leaves out the restart. It needs SKEIN_SOURCE and Prometheus: see user_`kit.py`.

## Test

`testing/known-bugs/restart-silences-a-dead-backup-and-feed.py` is expected to fail.

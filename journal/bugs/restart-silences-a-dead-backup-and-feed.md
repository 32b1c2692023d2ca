# Restart silences a dead backup and feed

Status: fixed. A model testing 0.4.0 as users would found it.

If the nodes restart after a following backup or a named feed has died, no alert says that they are dead.

Promises (docs/backups.md, Following): "An alert fires within a minute if the backup falls behind or dies." (docs/feed.md): "`--name` lets an alert notice a stopped reader."

The backup and the feed are killed, and an operator runs `skein restart`, as for a setting or an upgrade. SkeinBackupBehind and SkeinFeedBehind then never fire, and one that was firing ends as if the fault were mended. One power cut that takes the nodes and the backup's machine does the same. Nothing is backed up from then on, `skein status` says "Healthy", and the only alert left is SkeinBackupOld, a ticket after 26 hours. The feed's cursor becomes useless after `keep_changes`, without a page.

Cause: the nodes keep `is_backup_following` (crates/server/src/stats/mod.rs) and their readers (`Readers`) only in memory. The rule for SkeinBackupOld looks back for that reason, but these two rules in deploy/alerts.yml do not.

## Fix

Each node keeps its named readers and following backups in `readers.note`. It writes that when one starts or stops, and every 10 s while one advances. Orderly stops are kept too, since a node that was down has missed them.

Rules that look back were not built. They could not tell a retired reader from a forgotten one, and would need Prometheus to have outlived the power cut.

A new server knows only the readers that it has heard from. So replacing all servers still ends an alert.

## Cost

One small synced write every 10 s on each node, while there are such readers. A retired feed pages for `keep_changes` again after a restart of a node that still remembered it.

## Test

`a_dead_backup_and_a_dead_feed_show_beside_a_live_backup_and_after_a_restart` in `crates/cli/tests/cluster/backup/stalls.rs`.

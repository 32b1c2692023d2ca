# Backup of a large database starts over

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

Over a narrow link, the backup of a large numbered database throws away all that it has uploaded, and starts again.

Promises: a backup goes to S3 (docs/backups.md), and "A slow [request] may take any time" (journal/corner-cases.md). The changelog's journal lists backups on narrow links as fixed.

What happens: database 1 has 90 MB, and the link to the store carries 150 kB/s and never stalls. No request fails. Yet the command deletes all that it has uploaded, and begins the same slot again. On a link that stays so narrow, each attempt meets the same conditions. To keep the run short, the link here becomes fast after 170 s, or NARROW_S. The same keys in database 0 are sent once. At 250 kB/s it did not show.

Cause: a node drops a piece of which no frame is taken for 120 s (`SEND_TIMEOUT` in crates/server/src/http/backup.rs). The cure for narrow links is that "a whole piece fits" into the 11 objects that may wait (`WAITING` in crates/backup/src/base.rs). But a piece cannot end within a slot, and a numbered database is one slot. So `Copier::attempt` stops reading until an upload ends, and eight that share the link take over 120 s. By the code, with several shards the wait is for all their queued objects, so faster links suffice.

Suggested fix (untried): spool a piece's objects to a temporary file, or keep the piece alive while uploads advance.

With CONTROL=1 the keys are in database 0. This takes about three minutes.

## Test

`testing/known-bugs/backup-of-a-large-database-starts-over.py` shows it. That depends on the machine's speed, so CI does not run it.

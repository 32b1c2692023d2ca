# After a restore, `OUTCOME` said `ABORTED` for acknowledged bookings

Status: fixed. Found by a model that stopped one shard of three under a following backup.

## How it showed

The other shards acknowledged bookings for 15 s, and then the cluster was lost. The restore lacked all of those, although the manual promised to lose about a second. For each, `OUTCOME` said `ABORTED`, and a resend booked anew.
No alert would have fired for 26 hours.

## Cause

A backup is one moment of all shards, so it ends when the first one stops. The restore's floor under tokens was that of the old cluster, an hour in the past, so every token that it lacked passed for a new one.
That was so after every restore, if only for the last second.

## Fix

The floor is now the time at which the new cluster opens, by the median of its nodes' clocks. It is the floor that moves and failovers already pass on, and that the next backup records. No format changes, so it holds for backups of every release.

| Floor | Objection |
| --- | --- |
| The backup's moment | The lost tokens are the ones after it. |
| The start of the restore | Requests that wait during the restore would succeed. But it covers less of a fast client's lead, and of an old cluster that is stopped late. |
| The opening, plus a fixed margin | Every new token is `EXPIRED` for that margin, or every restore waits for it. |
| The command's own clock, or the highest leader's | One clock that is a day ahead would block all tokens for a day, since a floor never goes back. |

A fast client's lost token can have a `SENT` after the opening, and then has the same bytes as a new one. No rule can tell those apart. But a token is never dated before its `SENT`, so the backup shows the leads of recent clients. The restore waits
until the greatest has passed since it began, up to a minute, and warns of greater ones. The lead is measured against the backup's moment, so it is short by the age of the client's last token. A model testing this had a clock 3 s ahead, backed up 1 s after its last booking, and restored at once: both lost bookings booked anew.

No better estimate could close this. A client whose clock jumps ahead after the backup's moment, or which first connects then, leaves no trace in the backup. Its resend reaches a cluster that holds the same data, at the same time,
as if it had made that token a moment ago. Only the client knows which cluster it first asked. So a cure needs tokens that name their cluster's origin, which is a new form of `ONCE` that clients would have to send.

A following backup now reports to the nodes every 5 s, from beside its work, and says that it follows. It used to report between two steps, and so not while it took a new base. `SkeinBackupBehind` fires at 30 s. The readers' lag was no use for that:
it knows nothing of uploads, and a backup that has finished looks like one that has died.

Saving the healthy shards' changes ahead was not built. A restore could use only those that depend on nothing lost, and that is no moment of the cluster.

## Test

`backup::tokens` and `backup::stalls` in the cluster tests, and `deploy/alerts-test.yml`. Two tests had expected a lost token to book anew, and now expect `EXPIRED`.

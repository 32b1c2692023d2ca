# Backup gives up on a short outage of S3

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

A following backup ends with an error once S3 has answered 503 for about 13 s, where three minutes were meant.

Promises (docs/backups.md, Following, and docs/operations.md, SkeinBackupBehind): `--follow` keeps archiving, ends with an error after a rollback or a forced recovery, and waits for a store that is to be repaired. crates/backup/src/s3.rs says that its retries "take about three minutes".

Six backups follow one cluster, and the store answers "503 SlowDown" for 60 s. They exit meanwhile. The manual advises a service that restarts, which mends that. But a single backup or a restore of many hours has the same retries, and nobody restarts those.

Cause: `RETRIES` in crates/backup/src/s3.rs allows 30, on the assumption that the waits double. In object_store 0.14 (client/backoff.rs) each wait is drawn between 0.1 s and twice the last, so it does not tend to grow. A simulation of that rule gives a median of 13 s for all 30, and under a minute in 94% of cases.

Fix, untried: raise `max_retries`, so that only `retry_timeout` ends them.

CONTROL=1 has an outage of 2 s. It uses the mock in s3_`kit.py`.

## Test

`testing/known-bugs/backup-gives-up-on-a-short-outage-of-s3.py` is expected to fail.

# An import dropped or refused jobs that `XNACK` had released

Status: fixed. Found by a model that compared the import with Redis 8.8.

## How it showed

Of three pending jobs, two were released. After `import --scan` had succeeded, only one could be claimed. The same data as a file, by `SYNC` or by `RESTORE` was refused as damaged.

## Cause

A released entry has no consumer, and the scan asked `XPENDING` only for each consumer's. Redis saves released entries in the order of their release, and the reader demanded ascending ids. The only fixture released one entry.

## Fix

The scan lists the whole group in one pass by id, and sorts the entries to their consumers itself. That also keeps an entry that changes its consumer during a scan with `--allow-changes`. Without that option, a list that is shorter than
the group's `pending` is an error. The reader of files sorts the released ids, and joins them to an earlier `(released by XNACK)`, which a stream has if it has been in Skein before.

## Test

`a_scan_copies_every_pending_job_or_nothing` and `a_file_is_imported_whatever_the_order_in_which_its_jobs_were_released` in the cluster tests, and `a_stream_is_restored_whatever_the_order_in_which_its_jobs_were_released` in `skein-rdb`.
CI has Redis 7.0, so the scan's source is a stand-in that answers as 8.8 did.

## Cost

A scan holds one group's pending entries in memory, at 32 bytes each, as the reader of files does.

# `OUTCOME` said `COMMITTED` for a booking that the railway example had declined

Status: fixed. Found by a model that used the cluster as an application would.

## Cause

The example's scripts returned their errors. As in Redis, a script that returns has run to its end, so its transaction commits, with that error as its reply.

## Fix

They raise them, which aborts the transaction. The manual's section on `OUTCOME` now names the difference.

Treating a returned error as an abort was not built. Scripts written for Redis write and then return an error, and rely on the write.

## Test

`books_and_pages` in `scripts/railway_checks.py`.

# RQ's scheduler stopped for good once 600 jobs were due

Status: fixed. Found by a model testing job queues.

## How it showed

The scheduler's `MULTI` block got `transaction is too large`, and its process died. So did every later one.

## Cause

It queues up to 1,000 jobs in one block, and each field of an `HSET` counted toward the limit of 10,000 operations.

## Fix

A key takes a leader far longer than a further step on it. So an operation on the key of the one before counts only toward a limit of 50,000. Scripts could already send as many, so this needs no level.
A block with a script keeps the old limit, because a position has only 14 bits for its step. Planning a step compares one more key.

## Test

`a_block_queues_a_thousand_jobs_with_many_fields` in `crates/commands/tests/session/backlogs.rs`.

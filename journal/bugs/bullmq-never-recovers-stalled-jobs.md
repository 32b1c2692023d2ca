# BullMQ never recovered the jobs of dead workers

Status: fixed at level 5, up to about 5,000 jobs, for which Redis needs over 250 ms. Found by a model testing job queues.

## How it showed

Workers died with 2,000 jobs in hand. The check for stalled jobs got `ERR script is too expensive` each time, so those jobs stayed active for good.

## Cause

The check has an `LREM` for each job. A search paid about 20 bytes for each element that it passed, several times what comparing takes.

## Fix

A search decodes only likely elements, and [a large script](../large-scripts.md) pays for that. That entry has the cost, and what else we tried.

## Test

`one_script_recovers_thousands_of_stalled_jobs` in `crates/commands/tests/session/backlogs.rs`, and `crates/data/tests/parts/tariffs.rs`.

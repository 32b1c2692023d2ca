# RQ's worker quits at its cleanup

Status: open. Found by a model testing job queues.

## How it showed

Every ten minutes a worker removes the ids of old jobs with one `ZREMRANGEBYSCORE`. At about 70 jobs a second that is 42,000 of 77,000 members, and gets `transaction is too expensive`. The worker quits, and so does each later one.
A shorter `--maintenance-interval` avoids it.

## Cause

Each member must leave the set's hash table, at a cost of about 1 KiB. The set is rebuilt from what stays only if that is under a third.

## Fix

None was built. Three were weighed, by counting their charges.

- Rebuilding whenever that is cheaper costs about 525 bytes for each member that stays. It needs a new operation, and would only move the limit to about 125 jobs a second.
- Removing the members page by page would use each page once. But a range touches nearly every page, and for half of 110,000 members that still comes to about 34 MB.
- Removing at any size means dropping whole subtrees, and leaving their members in the table for later writes to sweep out. Every lookup, count and scan must then allow for those, and the header needs a new field.

## Test

`half_of_a_large_sorted_set_is_removed` in `crates/commands/tests/session/backlogs.rs`, which is expected to fail.

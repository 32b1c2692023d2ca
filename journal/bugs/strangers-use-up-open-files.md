# Idle connections that never log in use up a node's open files, and it exits

Status: fixed.

## How it showed

Under a limit of 4,096 open files, strangers took every descriptor of a locked node. The store could not open its next file, which counts as a disk error.

## Cause

The limits of 1,024 for each port and of 10,000 clients took no account of the limit on open files.

## Fix

Both follow from that limit, after a reserve of 5,120 files or half of it (`server/src/net/open_files.rs`). Should the node's own files outgrow the reserve, no accepted
connection may keep one of the last sixteenth of the descriptors.

## Test

- `crates/cli/tests/cluster/strangers.rs`: `idle_connections_leave_a_node_the_files_that_it_needs`.
- `open_files.rs`: `connections_leave_the_reserve_at_any_limit_and_lose_nothing_at_the_usual_one`.

## Cost

A node with a low limit takes fewer clients: 1,536 at 4,096. Nothing changes from 21,504 up.

## Attempts that failed

None.

## Review

The fix was taken out alone, and its cluster test failed. Reading it showed no way around it.

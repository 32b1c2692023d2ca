# A read of a set that keeps changing takes 25 s, and is then refused

Status: fixed.

## How it showed

`SINTERCARD` of a small set with some hundred changes a second and a large one, on a healthy cluster with links of 5 ms.

## Cause

Each round found new members and lacked their pages. A round that brought any new record counted as a fetch, for which the time stands still, so only
the limit of 1,024 runs ended it.

## Fix

A round in which a known record has changed is a conflict, unless the run got further before its first guess than any earlier one. After a conflict, a
read of one shard is offered to its leader, which reads it all at one instant. If that is refused, as by a shard with full disks, it is sent as a
plain read again.

## Test

`crates/commands/tests/session/guesses.rs`: `a_read_whose_keys_keep_moving_is_offered_to_the_leader_and_ends_in_time`.
`a_long_fetch_that_advances_is_no_conflict_beside_a_hot_key` and `a_read_that_is_refused_as_a_write_is_sent_again_as_a_read` guard against new
refusals.

## Cost

A read that is offered to the leader goes through the log. If its shard loses its majority just then, it waits as a write does.

## Attempts that failed

None.

## Review

The change was read, and nothing found. No new case was staged.

# A script that read a key's `PEXPIRETIME` could end its lifetime early

Status: fixed.

## How it showed

In two directed tests. A script extended a lease with `PEXPIRE … GT` and read its `PEXPIRETIME`. Another client renewed the lease between the script's run and its commit.
The script succeeded, and the lease ended before the other client's deadline. And a script that renamed a hold and read its `PEXPIRETIME` brought the deadline forward.

## Cause

[`PinnedUnixTime`](script-reads-too-early-a-deadline.md) counts a lifetime from the time at which its key was fetched. But `GT` was tested at the transaction's time, and
what was left of the hold was read in a later fetch.

## Fix

The executor notes the deadline that `GT` has replaced. If the pinned one is not later than that, the run is stale. And once a run has read a time to live,
its pinned deadlines are later by the time that the request has taken.

## Test

`crates/commands/tests/session/scripts.rs`: `a_script_that_reads_its_deadline_does_not_shorten_a_lifetime_by_gt` and
`a_script_that_reads_the_deadline_of_a_renamed_key_does_not_bring_that_forward`.

## Cost

One more run in the first race. In the second case the key may end late by the time that the request took, as it does without pinning.

## Attempts that failed

None.

## Review

The added time [let `LT` lengthen a lifetime](script-that-reads-a-deadline-extends-it-by-lt.md), which is fixed. By the code, a `PTTL` after such a `PEXPIRETIME` can exceed the lifetime that was given by that time. The key does live so long.

# One block of the expiry index that hung stopped active expiry and all walks, with no report

Status: fixed.

## How it showed

The leader's search for expired keys hung in a read. It kept the lead and reported nothing, although both followers were sound.

## Cause

That search was not timed, since it may pass any number of tombstones. [Walks](hung-sector-holds-all-walks.md) queue behind it on the same thread, and are timed only once they begin.

## Fix

Each batch of the search, which is bounded, is timed like a leg of a walk.

## Test

`a_leader_whose_read_of_the_expiry_index_hangs_gives_way`, in the cluster tests' `stalls.rs`.

## Cost

A leader hands over if one batch takes 3 s.

## Attempts that failed

None.

## Review

The test fails without the fix, and so does that of walks. The reads of the keys that the search has found [were still not timed](hung-due-key-stops-expiry.md), which is fixed.

# An overload of cold reads stalls event loops

Status: open, though no request hangs. Models had measured unanswered bookings [at 2 TB](../full-scale.md).

## How it showed

Four runs of five had such bookings. The benchmark counts one so if its client has given up after refusals, so that need not mean a missing reply.

On one machine, two shards with 8 MiB of memory got 6,000 bookings at once, each with four cold keys. Every read of the disk took 20 ms, and left nothing in the page cache.
Most were refused, and all committed once the disks were fast again. But on a busy machine event loops stalled for seconds, leaders changed, and nodes closed their clients' connections.

## Cause

The event loop reads tables itself, which the prefetcher is meant to prevent. In four runs the six loops made 256 to 681 such reads. A node that has no leader for a second then hangs up, as the manual says.
Which reads those are was not traced. The guesses are rows that have left the cache since they were fetched, and the transactions that a new leader inherits.

## Fix

None yet. The first run of the test got every reply, and was wrongly taken to show that there was no fault.

## Test

In `cold_overload`, `no_request_hangs_and_every_booking_commits_once_after_the_overload` passes, and `cold_reads_never_stall_an_event_loop` is expected to fail.

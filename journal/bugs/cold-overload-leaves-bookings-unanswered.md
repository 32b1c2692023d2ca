# Bookings were left unanswered under cold reads and overload

Status: not reproduced as a hang. Models had measured it [at 2 TB](../full-scale.md).

## How it showed

Four runs of five reported unanswered bookings.

## Cause

The benchmark counts a booking as unanswered if its client has given up after refusals. So the figure need not mean that any request lacked its reply.

## Fix

None was needed for that. On one machine, two shards with 8 MiB of memory got 6,000 bookings at once, each with four cold keys, while every read of the disk took 20 ms.
In one run, three such waves had 5,611, 5,278 and 4,962 refused, and every request got its reply. With the disks fast again, two more waves committed the rest, each once, and no transaction stayed open.

## Test

`cold_overload::every_request_is_answered_and_every_booking_commits_once_after_the_overload`.

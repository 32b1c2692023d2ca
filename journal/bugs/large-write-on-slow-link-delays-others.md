# On a slow link, one large write delays its shard's other requests by more than 250 ms

Status: open.

## How it showed

Each node's link carried 120 Mbit/s. During an `MSET` of 7 MiB, a small `SET` and a `GET` of other keys of that shard took 0.5 to 0.7 s. At 1 Gbit/s they took 0.15 s.
Nothing is lost or wrong, and large reads delay nobody.

## Cause

A part is one entry of the log, and the log reaches a follower in order. Later writes cannot commit until it has arrived, and the messages that confirm reads queue behind it.

## Fix

None. A large part would have to reach the followers beside the log, or in pieces between other entries, before it is proposed. That changes what a follower must have
saved before it acks, and what an election and a recovery must copy.

## Test

`the_largest_write_on_a_slow_link_delays_small_writes_little` and `the_largest_write_on_a_slow_link_delays_reads_little` in `testing/sim/tests/sim/slow_links.rs`, which are expected to fail.

## Cost

None.

## Attempts that failed

None was made.

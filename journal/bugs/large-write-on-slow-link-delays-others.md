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

Two changes to `crates/server/src/net/peers/mod.rs` were tried on real processes, at 120 Mbit/s with four `MSET`s of 7 MiB each. These are the longest waits during each, in seconds:

| | `GET` at the leader | `GET` at a follower | `SET` |
| --- | --- | --- | --- |
| As it is | 0.49 to 0.52 | 0.40 to 0.41 | 0.52 to 0.58 |
| A block above 2 MiB takes the bulk link | 0.06 to 0.08 | 0.12 to 0.17 | 0.53 to 0.78 |
| For 2 s after such a block, read-index requests and replies to reads are copied to the bulk link | 0.08 to 0.21 | 0.25 to 0.28 | 0.51 to 0.60 |

Neither helps writes, and neither was kept. The second misses the bound for reads too. The first meets it, but by reading it is not safe under load: the next append overtakes the block, so the follower
sees a gap and asks for the block again. And the shard's log would wait behind large replies to reads, in a queue that drops messages silently.

Writes need the part to be sent ahead, with only a reference to it in the append. The leader would then hold a part for the whole transfer before it proposes, which the throttle's deadline, the part's time limit and the
other destinations' status queries all would have to allow for. That was not built.

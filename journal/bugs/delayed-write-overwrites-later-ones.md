# A write without a token that is delayed on its way to the leader overwrites later ones

Status: fixed.

## How it showed

In the simulator, a link held back `SET x old` for 4 s. After 3 s, `SET x new` committed through another node. Then the old write arrived, and committed too.

## Cause

A leader could not tell how old a part was. A time limit at the delegate alone does not reach a part that has left.

## Fix

The part carries its time limit in the shard's time, and the leader refuses a late one through the log. The delegate has a lower bound on that time, from the leader (`Message::ShardTime`).
A reading counts only if the leader has seen the time go on since its ballot. A leader sends its time with `Leading`, and whenever a part's reading is of another ballot or lags by over 0.35 s. The delegate then tries again.

What stays:

- A part of over 4 KiB gets 4 s more for each megabyte.
- A write of several shards that all accept in time takes the highest of their timestamps, so one whose clock is fast can place it after a later write. [That was fixed later.](inherited-write-overwrites-later-ones.md)

## Test

`testing/sim/tests/sim/late_writes/mod.rs`: `a_write_that_a_link_has_held_back_is_refused`, `a_time_that_stood_still_does_not_make_a_late_write_look_new`. Where the limit must not fire: `a_write_that_has_committed_is_not_refused_however_late_its_node_asks`,
`a_large_write_has_time_to_cross_a_slow_link`, `a_wrong_wall_clock_refuses_nothing`.

Two tests in `slow_links.rs` hold a small write back for 3 s, and expect it to commit. They now run with a token and without one.

## Cost

About 25 bytes in each such part, and one in the others. At a leader that has restarted since a node last wrote to it, that node's first such write may take a second attempt, which the client sees only as a few more message delays. The wire format changes.

## Attempts that failed

The first version estimated the shard's time from the wall clock, or from a reading under any ballot. That runs ahead by as long as all replicas were down, so a write that was delayed by just as long looked new.

The second accepted only the leader's own ballot. That cost a refused attempt at every transfer of leadership, and broke the bounds of three tests.

## Review

On real processes, 18 clients sent 25,000 blocks and scripts without tokens to two shards, through 49 pauses, cuts and kills of one, two or all three replicas of a shard. None of the 3,581 that were refused was applied,
and each of the others was applied wholly or not at all, and never twice. After each fault every node took such a write again. By reading: a leader refuses a late part only if it has no record of it, and through the log.
A part that a leader keeps across a fence loses its limit, but is dropped as soon as that replica follows another. That was [not enough](fence-lifts-a-writes-time-limit.md), and it now keeps it.

The change to `slow_links.rs` had given a token to more writes than needed one. All have their old workload again. The only exception is the 10 kB that take 3 s, which run with a token, beside 1 MB without one.
The small write that is held back must now be refused, and must still cause no election.

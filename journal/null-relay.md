# What is the least wait that these machines allow?

Status: current. [Its runs on 180 servers](where-the-time-goes.md) are recorded beside those of Skein.

Skein misses the main job's bound on 180 servers, but how much of the wait is Skein's? The machines are noisy, and change from hour to hour. A throwaway relay in C had a cross-shard p99 of 38 to 46 ms in one hour,
and [71 in another](carrying-packets.md), with no database behind it. So a figure from many machines means little without the floor of that same hour. [`skein-relay`](../testing/relay) measures that floor.

## The options

| Option | Outcome |
| --- | --- |
| Ping the machines | A round trip's p99 does not give a booking's, which needs three particular machines and the quicker of two followers in each shard. Waits also rise with a machine's own packets. |
| Switch off Skein's work with flags | The floor would move with every change to Skein, and would include its event loop, which is one of the suspects. |
| Keep the throwaway | It has no tests, and most of its switches are for designs that lost. It connects only before an agreed second, and two runs on many machines were lost by starting after that. |
| **A small program of its own** | Chosen. It shares no code with Skein, so the traffic's shape is written a second time. A test holds that to the main job's figures. |

## Decisions

- **No agreed time.** Each node tells the last one when all its links are up, and that one starts the run. Slices then begin a one-way delay apart. Each booking carries its variant, so counts are exact despite that.
  Waits leave out the first 15% and the last 5% of a slice. A stall that outlasts this margin still spills into the next variant: pausing a leader for 1 s spoiled two slices.
- **A lost link ends the run,** at every node. A floor with missing links would flatter.
- **One thread on epoll, and one for the log,** which overwrites a file with direct I/O and syncs it. A timer descriptor keeps the 2 ms between rounds, since the poll's own timeout is in whole milliseconds.
- **Work is counted by the thread's CPU clock,** so that time off the core does not pass for work. It is set for an entry of the log: 25 µs at the leader and 11 at a follower make 35 and 15 for a booking.
- **No elections.** Any replica serves what reaches it. A leader hands over after at least a second, if its saves take over twice as long as a follower's, and 1 ms longer. Its packets then name the new leader.
- **TCP keeps the machine's congestion control,** as Skein's does. The throwaway forced CUBIC, so the two may differ where that is not the default.
- **Only the mesh and the star.** UDP, the chain, direct acks and carriers for every leader [gained nothing or lost](carrying-packets.md).

It leaves out declines, conflicts between bookings, heartbeats, the store's writes, and the second read that Skein's client makes when a witness is late. Its messages' sizes are estimates.

## What was checked

All on one busy machine, with 4 shards and 2 generators at 1,000 bookings a second. Its waits say nothing, so only counts are given.

| Trial | Result |
| --- | --- |
| Messages between shards, for two shards and for three | Exactly 3 and 10 in the mesh, and 3 and 6 in the star. CI asserts this over TCP, and that every booking is answered. |
| 14 processes started in random order over 3 s | The run began after the last, and answered every booking. |
| A leader paused for 20 ms of every 21, for 3 s | One change of leader. Every booking was answered, with the same counts. |
| A server killed | Every other node ended with an error within about a second. |
| Three bugs planted together: the star's votes go to all, one save counts as a majority, a commit does not await its witness | The three tests of those rules failed. |

## Next

1. Run it on 180 servers, just before and after Skein. Nothing has yet shown that it agrees with the throwaway there. Measure a release build.
2. Add carriers for the busiest leader as a variant, before building them in Skein.

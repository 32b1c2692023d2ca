# Pacing

**Problem.** A thread napped for a third of a save, and rounds were three saves apart. But the save was timed on the event loop, so it included that loop's
turn and nap. At 4 × 3 and 58,000 bookings a second the busiest leader's log writer took 1.2 ms, and the leader believed 3.1. The median was mostly such waits.
And whatever saved CPU also shortened the measured save, so the batches shrank and the gain vanished.

## Options

| Signal | Verdict |
| --- | --- |
| The save as the event loop sees it | Measures its own naps |
| Fixed constants | Right for one machine and one load only |
| `/proc/pressure/cpu`, or the thread's `schedstat` | Not built. Linux only, a file to read, and blind to a host that withholds a virtual core |
| **The log writer's own time, and how late timers fire** | Chosen. Both are measured anyway, and waiting inflates neither |

The rule is in `protocol/src/time/pacing.rs`. Timeouts still follow the save as the loop sees it, since that is what an answer waits for.

## Followers in turn

At 20 × 3 and 20,000 a second, followers took 165 of 450 µs in their event loops and log writers, for 4.2 wake-ups a booking. On these virtual machines a wake-up costs 20 to 40 µs, and a follower has four or five for
each round. An earlier design let one follower [stand by](packets.md) for 20 ms, which lengthened the tail. Now the followers take alternate rounds, so a stalled one costs one round. That is only done
where nodes share a crowded machine. Elsewhere a follower's work costs the others nothing. A read index goes in the round's packet, and one that several reads share rests as a round does.

12 × 3 at 15,000 a second for 8 s, all three at the same time on a machine shared with compilers, twice:

| | CPU, µs | Median, ms |
| --- | --- | --- |
| Before | 381, 385 | 25.9, 25.9 |
| Read indexes in the rounds' packets | 377, 377 | 23.6, 24.4 |
| And followers in turn | 343, 346 | 24.4, 24.7 |

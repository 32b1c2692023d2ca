# Reads that wait for no disk

Status: current. A poll is now called a read index, and [witnesses](two-delay-reads.md) spare Skein's own client that round trip.

**Problem.** Half of a booking is a read, and a read was confirmed by the leader's next round of blocks. That costs no message, which is why I
chose it ([reads](reads.md)). But nearly every round carries a write, so the read waited for a sync that it had no use for. Worse, on a shared disk the
rounds are kept three syncs apart. At 60 × 3 on one machine, with a sync of 2.5 ms, I reckoned that a read spent 9 ms at its leader, of which 2
were the network. And the read's time counts twice for a booking that a change of fare restarts, which is the booking that sets the p99.

## Options

| Design | Delays | Why not |
| --- | --- | --- |
| A lease | 2 | Fresh reads would depend on clocks. |
| The client asks the leader and a follower at once | 2 | Safe for keys that nobody is writing, I believe. But only our own client could do it, and it doubles the packets of every read. |
| A follower acks a round once on arrival and again after the sync | 4 | It spares the sync, and not the wait for the round, which is longer. |
| **A poll of its own, which a follower answers from memory** | 4 | Chosen (f83cbed). |

At the time only the last was built; the second [came later](witnesses.md), and went again. A follower may answer without saving anything because it only says what it has *not* done: promised a higher ballot. One that
has restarted, and may have forgotten, answers nothing until it has recovered.

The old rule had a second tie to the disk. A read waited until a majority held the last transaction that the leader had run at once, whichever keys that had.
Now each of the leader's rows says which block it rests on, and a read waits only for those that it has looked at.

## Numbers

30 × 3 at 21,000 a second on 16 cores, 10 s each, with compilers on the other 16. Waits are in ms.

| | Median | p99 | CPU, µs | Disk operations a second |
| --- | --- | --- | --- | --- |
| Reads ride on rounds | 17.4 | 25 | 560 | 49,000 |
| Polls | 17.5 | 33 | 556 | 46,000 |
| Polls, and [longer naps](threads.md) | 16.7 | 23 | 521 | 48,000 |
| The same, with rounds at least 6 ms apart | 17.6 | 24 | 459 | 33,000 |

So where the disk keeps up, polls **gain nothing**: the sync took 0.8 ms there, and the second run had the busier neighbours. What they buy is in the last row. Rounds can be
far apart without a booking paying for it twice, and that is the state of 60 × 3 on one disk. There, at 42,000 a second, the median went from 27 to 20 and the p99 from
46 to 30, though several other changes came in between those runs. A fixed least distance between rounds, of 6 or 8 ms, then made no difference (medians of 21.6 and 20.7),
because the rest after a sync was that long already. Nor did keeping polls 4 ms apart, which cost a millisecond and saved no CPU.

The price is two small packets for each poll, and a wake-up of the follower: the followers' event loops went from 33,000 wake-ups a second to 48,000.

## What went wrong

- My first form polled again whenever an answer was 4 ms late, and counted itself done when the *last* poll was answered. On a slower network that is never. The
  simulator said "busy without end" at once.
- A busy leader polls only the follower that answered last, and all of them if a poll is late. But with so many reads that every poll is full, each follows the
  last before that can be late, and the leader went on polling a follower that had stopped. Only [rolling restarts](restarting.md) under load showed it.

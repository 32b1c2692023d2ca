# Naps that end when their work has come

Status: current.

**Problem.** At 8 × 3 and 160,000 bookings a second the median was 21 ms, against a limit of 8, with 14 of 32 cores idle. The aim was 18 or less, at no more CPU.
[Shorter turns and rounds](pacing-by-load.md) had lost, because each is dear.

**That is missed.** In three runs the median fell from 21.1, 21.8 and 22.1 to **18.7, 19.8 and 19.4,** and a typical tenth of a second's p99 from 33 to 29. A booking takes **2.6 µs more,** of 97.
Overloaded, the cluster commits as much as before. No run of 60 s was made, so no higher rate is shown to hold.

Waits are in ms, and CPU is the servers' µs for a booking, without flushes. Each table is of phases within single runs (`scripts/phases`), of 8 × 3 on 32 virtual EPYC cores that include the generator, with 1 ms links.
The builds were release builds whose compiler profile was stale. A difference of 0.5 in the median, or of 2 in CPU, may be chance. Every audit was clean.

## Where a commit's time went

These are means from [probes](patches/probed-naps.patch) on the seven ordinary leaders at 160,000, before any change, in a run that had probably lost its witnesses. Their frontends had a thread of their own, and each thread took a turn every 0.7.

| A commit on one shard waits for | | Of which a nap |
| --- | --- | --- |
| The frontend's turn (calculated) | 0.4 | All |
| The client's link, in and out | 2.8 | 0.8 |
| The frontend's work both ways, and its turn for the answer | 1.3 | About 0.4 |
| The event loop's turn, and the run | 0.5 | 0.35 |
| The round | 1.8 | |
| The links to a follower and back | 2.8 | 0.8 |
| The follower's log writer | 1.8 | |
| The follower's turn for the receipt | 0.6 | 0.4 |
| The follower's turn for the round, the leader's for the ack, and the work of those turns (by subtraction) | 1.9 | About 1 |
| **In all** | **14.0** | **About 4** |

A commit across shards took 20.2. Its other 6.2 are two more links with their naps, and the later of two or three rounds.
A read waits for the first four rows. The busiest leader's link thread adds two more naps to each round.

Only two of those waits make a batch: the frontend's first nap, and the rest between rounds. The other naps hold what is a batch already.

## The rule

Whoever passes on a batch ends the receiver's nap. Requests from clients and from other shards still wait for a turn.

| Who | Wakes for |
| --- | --- |
| A follower | Its leader's messages, and the end of a save. Its naps now only gather clients' questions |
| A leader | Its own shard, while a round or a read index is unconfirmed; and its own save, only if that is the last that a round needs |
| A frontend on another thread | The answers of a turn in which a round has ended |
| The event loop | A frontend's requests. It then naps half as long again, so that it takes one turn after each of the frontend's, and no others |
| The link thread | The loop's messages, likewise, and its own shard |

The replica says what it awaits at the end of each turn, so the simulator runs the first two rows. A thread naps on a bell and on a second poller, which has only the links within the shard.
A call that is not heeded makes no system call.

## What each gains by itself

[Switches](patches/nap-switches.patch) on the built form, at 135,000.

| | Median | CPU |
| --- | --- | --- |
| None | 20.9 | 102 |
| Followers | 20.1 | +0.2 ± 0.7 |
| Leaders, and their frontends' answers | 20.0 | +0.1 ± 0.7 |
| The loop after the frontends, and the link thread | 20.3 | −0.2 ± 0.5 |
| All but the loop after the frontends | 19.1 | +0.3 ± 0.6 |
| All | 18.7 | +2.3 ± 1.1 |

| None, and all | Median | CPU |
| --- | --- | --- |
| 135,000, in another run | 21.3; 19.1 | 105; +2.7 ± 1.1 |
| 160,000 | 21.3; 19.2 | 95; +5.3 ± 1.3 |
| 60,000 | 13.4; 12.8 | 165; +5.9 ± 2.2 |
| 20,000 | 10.7; 10.5 | 465; −2 ± 4 |
| 215,000, of which 196,300 and 195,300 committed | 32.3; 29.3 | 93; +0.4 ± 0.9 |
| **No injected delay,** with turns of 0.7 and rounds of 5.6: 135,000 | 12.0; 9.9 | 94; +4.4 ± 1.0 |
| The same at 160,000, in the prototype | 14.0; 10.7 | 101; −1.4 ± 1.9 |
| 60 × 3 at 90,000, in the prototype | 30.0; 29.0 | 272; +0.5 ± 0.9 |

So the gain is as large without the injected delay, and is not the benchmark's. The control was always the first phase after the opening, which may lengthen its waits a little.

**On separate machines it gains little, by the model.** `skein-lab fleet --shards 16 --duration 2s --sync 500us --budget-cores 3`, seeds 0 to 2, had medians of 10.8, 10.9 and 9.3 before, and 10.7, 10.8 and 9.3 after, with 1% more packets.
Followers do not nap there, and leaders only briefly. The model has no second thread, so it cannot show the last three rows of the rule.

## Turns and rounds, again

With all of the rule, at 135,000. The second pair of columns has no injected delay.

| | Median | CPU | Median | CPU |
| --- | --- | --- | --- | --- |
| Turns of 0.7, rounds of 5.6 | 19.1 | 108 | 9.9 | 99 |
| Turns of 0.5 | 17.3 | 110 | | |
| Turns of 0.9 | 19.9 | 101 | 10.3 | 95 |
| Turns of 1.1 | | | 10.9 | 92 |
| Rounds of 4.4 | 18.1 | 106 | | |
| Turns of 0.9, rounds of 4.5 | | | 9.9 | 96 |
| A round is full at 256 | 19.9 | 102 | | |
| Followers' turns of 0.5 | 18.6 | 109 | | |

**Turns of 0.5 might meet the aim, and I did not take them.** The injected delay ends only at a turn, so 1 ms lasts two turns of 0.75, or two of 0.55. By the slope without that delay, a real network would get 0.4 of those 1.8 ms.

Three runs at 160,000 then tried [rounds of six turns under pressure](patches/rounds-of-six-turns.patch), in place of eight. Each variant had six phases in each run.

| | Median | CPU |
| --- | --- | --- |
| None of the rule | 21.1; 21.8; 22.1 | 95; 97; 98 |
| **All of it** (built) | 18.7; 19.8; 19.4 | +3.2; +3.0; +1.6 |
| All but the loop after the frontends | 19.1; 20.3; 19.9 | +0.3; +3.1; +1.1 |
| All of it, and rounds of six turns | 18.2; 19.2; 19.3 | +3.2; +5.9; +4.9 |
| Those two changes together | 18.6; 19.2; 19.6 | +2.1; +4.7; +4.1 |

The shorter rounds gain 0.4 for 2 µs, and still miss the aim, so they are left out.

## Wrong guesses, and runs that misled

- **I expected 3.5 ms at no cost.** A thread that is called still takes 0.2 ms to wake on these virtual machines, and every nap that ends early is a further turn. I did not find why the parts cost nothing alone and something together.
- **The first prototype's runs at 160,000 showed a loss:** 24.0 without the rule, and 27.2 with it. There the ordinary leaders' reads took 5 ms and not 1, and the busiest loop had a queue. Another run gave 22.3 and 19.7, with variants scattered from 21 to 25. At 120,000, with over two cores withheld, it was 24.8 and 21.5.
  Probably a burst had [filled the machine](full-machines.md#witnesses), which turns witnesses off until it is under 58% busy. So the later runs at 135,000 and 160,000, which give the result above, kept witnesses on by a switch in every phase. That rule is unchanged, so a run that loses them may gain nothing.
- I feared that calls would take time from a loop that is behind. Sparing it those made no difference that shows: 197,900 committed against 195,300 and 196,300.

## Not built

| Design | Why |
| --- | --- |
| An injected delay that ends on time | It would take 0.4 from each of a booking's six links, but only in the benchmark |
| The log writer sends the ack itself | It saves one wake-up of 0.2, and two threads would share a socket |
| A frontend writes its answers before it parses new requests | About 0.2 for each request (estimated). It reorders the code that stamps writes |
| A leader that saves every second round | By calculation it needs as many syncs for the same wait |
| The busiest leader on more cores | Its loop already lends all that needs no replica |

## What stands in the way

Without the injected delay, a commit on one shard still spent 6.5 in its node, where it had spent 7.8. Of that, 2.3 was the round's rest, 1.7 the follower's save, 1.4 the wake-ups and turns around that, and 1.0 the frontend.
A save takes 1.2 to 1.9 under this load and 0.6 under a light one, since 24 logs share one disk, so more rounds make each slower. The injected delay adds 2.5 more than its 6.

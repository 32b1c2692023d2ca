# Sixty shards, from the first second

Status: measured. **The target is missed: none of eleven sales held.** With no fault, a kill or a pause, the cross-shard p99 was 72 to 120 ms, where the bound is 50.
The null relay missed too, with 52 to 63, so these machines cannot show whether Skein keeps that bound. **They do show three weaknesses that are Skein's own:** an opening on cold tables, a shard's last follower, and a leader that stays on a starved host.
The run had 1.2 TB, and so is **smaller than the target.**

[The last attempt](the-target-again.md) held 157,000 a second on 96 shards, after a warm-up. The target's 60 shards held in no run, but their servers were not chosen and had no history.

## The questions for many machines

These were written down before any machine was borrowed. One machine cannot answer them: it has no tunnels and no neighbours, and 180 nodes fill its cores. A smaller cluster has denser links or idler leaders than the target.

1. On 4 × 3 servers: do the steps work, with a kill, a pause, a lost zone and a change of build? How much history does a disk take?
2. On 60 × 3 servers of three cores, chosen as the 96 shards' were, with 40 million riders and full disks: does 157,000 a second keep a cross-shard p99 of 50 ms for 60 s, with no fault, a killed leader and a paused one?
   Does `skein bench` then say that it held? No run gets a warm-up or a rest after its loading.
3. In the first 5 s after an idle minute, is that p99 within 1.25 times the relay's?
4. Does it stay within 50 ms after a zone is lost?
5. Where does the time go, and why are the slowest 1% slow?

The budget was 700 core-hours. The rehearsal took 8, and the large cluster 638 in 52 minutes, of which 14 went by before the first run.
Waits are of cross-shard bookings, in ms, unless a row says otherwise. [The reports](data/sixty-shards.txt) have the details.

## The answers

| | Before | Needed | Now | Times the relay's | Met |
| --- | --- | --- | --- | --- | --- |
| p99 with no fault, a kill and a pause | 70 to 136 | 50, and "held" | 72, 78, 89; with the later build 99, 78, 120 | 1.2 to 1.5; 1.3 to 2.1 | **No** |
| p99 in the first 5 s after an idle minute | 114 to 754 | 1.25 times the relay's | 158 and 276. In the very first sale, over 1% had no answer | 2.2 and 3.8, of the nearest relay's 73 | **No** |
| p99 with a lost zone | 67, on 96 shards | 50 | 214 | 3.7, though the relay lost no zone | **No** |

The first and last ratios are to 58, the mean of the relay's three runs with the delay. The column "Before" is of other hosts, so **this page does not show what the latest changes gained.** No earlier build ran beside them.

## What ran

All machines were virtual, on hosts shared with strangers, with a tunnel for a network, CUBIC and no TLS. Their speeds vary from run to run.

| | |
| --- | --- |
| Servers | The calmest 180 of 210, by the steal and stalls in a probe of 60 s. They had three cores, 12 GiB and the default `memory`. Each shard got one from each third, and its first leader from the best. A sync took 0.55 to 0.8 |
| Generators | The calmest 48 of 78, chosen anew before each run. They had two cores, and five had six |
| Data | 1,200 GB of names and values, [written directly](growing-a-store.md), and 40 million fresh riders for each sale. That left 4.9 GB of a disk free, and 3.2 at the end |
| Delay | The network added 0.8 to each round trip. On the median link the quickest then took 2.0, as last time, but the usual one 3.1 to 4.2, against 2.6 |
| Routes | The tunnel forgets a route that is idle for 30 s, so each got a datagram every 15 s. That holds for Skein and the relay alike, and leaves their TCP links idle |
| Builds | Release builds with the compiler's profile trained anew. **A** is 7a279990, and **B** is 80688e74. Their symbols were stripped |

**The hosts were noisy.** They took 0.4 to 0.6 of a core from a follower. That is as in [the first attempt with 2 TB](two-terabytes.md), and two to three times what the 96 shards lost.

The rehearsal was on calmer hosts, with quick or older builds. At 10,500 a second it had a p99 of 53 with a lost zone, 27 with a pause and 39 with a kill, and the relay had 19.

## The runs

These are all of them, in order. Each offered 157,000 a second, and each sale lasted 60 s and committed 150,600 to 150,900 a second. **Every audit was clean.**
Skein's first 5 s are of one booking in eight. Its generators connect to their leaders in the second before a sale, and the relay's before the idle minute.

| Build | Run | Unanswered | Median | p99 | p99 of the first 5 s | A server's disk reads in the first second | Cores stolen from a follower |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | The relay with no delay added, 10 s | | 13.6 | 39 | 45 | | 0.52 |
| | The relay after an idle minute, 20 s | | 18.5 | **52** | **54** | | 0.58 |
| A | The very first sale, after an idle minute | 10,065 | 22.0 | 157 | **No answer** | 5,200 | 0.55 |
| A | No fault | 0 | 19.2 | **72** | 106 | 1,000 | 0.45 |
| A | The busiest leader is killed after 20 s, and stays down | 0 | 18.4 | **78** | 39 | 400 | 0.40 |
| A | It is paused for 5 s. Only 26 generators | 0 | 19.3 | **89** | 197 | 1,100 | 0.49 |
| A | A zone is killed after 20 s | 6 | 28.6 | **214** | 66 | 700 | |
| A | No fault, after an idle minute | 0 | 20.5 | 77 | **158** | 2,500 | 0.53 |
| | The relay after an idle minute, 60 s | | 18.1 | **63** | **73** | | 0.47 |
| B | No fault, after a restart and an idle minute. Three nodes were down | 0 | 22.7 | 180 | **276** | 1,800 | 0.60 |
| B | No fault. Those three were catching up | 18 | 21.3 | **99** | 290 | 3,600 | 0.55 |
| B | A kill. Two were still copying | 14 | 21.5 | **78** | 430 | 2,800 | 0.56 |
| B | A pause. Two were still copying | 69 | 21.9 | **120** | 287 | 3,000 | 0.59 |
| | The relay, 40 s | | 19.4 | **59** | 59 | | 0.63 |
| B | A zone is killed after 2 s, but for one node. Carriers are on and off by turns | 9,495 | 35.3 | 333 | 543 | 2,200 | |

**B's rows are worse than A's, and I cannot say why.** They also had more steal, colder tables and missing replicas, by [my mistake](#my-mistakes). The two builds did not take turns, so a loss in B is neither shown nor ruled out.

| In the 5 s after | The shard commits again after | p99 of bystanders, of 50 allowed | p99 of the affected, of 2,000 |
| --- | --- | --- | --- |
| The kill: A; B | 260; 79 | 60; 57 | 309; 113 |
| The pause | 206; 245 | 49.9; 76 | 267; 743 |
| The resume | | 48; 92 | 81; 277 |

## Where the time goes

This is A with no fault, the only sale with neither a fault, an idle minute nor a missing node. The sample is one booking in eight.

| | Median | p99 |
| --- | --- | --- |
| The limit: seven message delays of 1 ms, and one sync | 7.6 | |
| The relay with work, before and after | 18.5, 18.1 | 52, 63 |
| **Skein,** at 2.5 times the limit | **19.2** | **72** |
| Skein, in the seconds in which the booking's generator was not starved | | 49.5 |

| Phase | Half are done | 90% | 99% | The last | In a typical booking | In the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| The generator is late, or earlier attempts | 0.6 | 1.3 | 4.6 | 568 | 0.7 | 15 |
| The read | 4.1 | 8.8 | 27 | 324 | 4.3 | 47 |
| The commit | 14.0 | 23 | 45 | 448 | 14.2 | 66 |
| **In all** | 19.2 | 32 | 72 | 700 | 19.2 | 127 |

| The delegate waits | Typical | Its slowest 1% |
| --- | --- | --- |
| To send it, and for its own round | 1.0 | 3.7 |
| For its own majority | 3.6 | 7.3 |
| For the other shards' proposals | 4.3 | 18.2 |
| For their majorities | 0.6 | 10.1 |
| For locks and votes | 0.4 | 4.4 |

| Cores that a machine uses | The busiest leader | Another leader | A follower | A generator |
| --- | --- | --- | --- | --- |
| Computing: all but the next row, with 0.05 for the watching | 0.8 | 0.5 | 0.35 | 0.2 |
| Sending: the tunnel's and the kernel's threads | 1.1 | 0.9 | 0.5 | 0.6 |
| Stolen by the host | 0.05 | 0.1 | 0.45 | 0.2 |
| Idle, waiting for messages: the rest of three cores, or of a generator's two | 1.0 | 1.4 | 1.7 | 1.0 |
| The disk is busy for this share of the time | 12% | 13% | 18% | 0% |
| Packets a second | 13,000 | 10,800 | 3,700 | 5,800 |

| How the machines differ | Half | 90% | The last |
| --- | --- | --- | --- |
| The p99 of a shard's bookings | 49 | 101 | 287 |
| Cores stolen from a leader; a follower; a generator | 0.11; 0.29; 0.13 | 0.42; 0.90; 0.47 | 0.96; 1.75; 0.83 |

| Why the slowest 1% were slow | This sale | With the kill | With the pause |
| --- | --- | --- | --- |
| Their generator stalled or was starved | 69% | 11% | 9% |
| A leader stalled or was starved | 18% | 55% | 66% |
| One of about 110 changes of leader was near | 7% | 7% | 12% |
| Both followers stalled, a new fare, or none of those | 6% | 27% | 13% |

A booking needs its generator, its shards' leaders, and the better follower of each. This sorts the bookings by the most that any of those lost in that second. The rows are chosen after the fact, so they only suggest what calm hosts would give.

| Cores stolen | Share of bookings | Median | p99 | Share of those over 50 ms |
| --- | --- | --- | --- | --- |
| Under 0.1 | 12% | 15.2 | 31 | 0.4% |
| 0.1 to 0.35 | 35% | 17.4 | 37 | 4% |
| 0.35 to 0.7 | 30% | 20.2 | 48 | 9% |
| Over 0.7 | 23% | 26.2 | 142 | **87%** |

## What stands in the way

| | The measurement | What might cure it |
| --- | --- | --- |
| **The hosts** | The relay missed in all three runs with the delay. Choosing 180 of 210 servers did not make up for a noisy hour, and neither did the calmest 26 generators | Cores that are not shared |
| **An opening on cold tables** | In the very first sale the median was 47 in the first second, and 23 after ten. Four fifths of the unanswered were at home on the busiest shard, all within 8 s. Every opening with over 1,500 disk reads had a p99 of 158 or more, and the two with under 1,000 had 39 and 66. In three that I looked into, 3 to 8 disks were over 80% busy for a second, the worst mostly on hosts with little steal. In one, two leaders took 0.6 s to leave such disks | Accounts and indexes that stay in the node's own memory, or are read back before a sale. [Reading around a miss lost](opening.md) |
| **A shard's last follower** | After A's kill the busiest shard stayed slow to the end, and was in 73% of the slowest 1%. Its one follower lost 1.4 of three cores, and yet received up to 4,400 packets a second, against 900 before. After the lost zone, 23% of bookings stayed over 50 ms, against 7% before it | Five replicas, or a spare to move to. Not carrying helps a little: see below |
| **A leader that stays on a starved host** | Before A's pause, one led for 14 s while it lost 1.6 cores, and the replica that had just given way to it lost 0.3. It caused 45% of the slowest 1% | I suspect that replica's cooldown, and did not trace it |
| Three bad hosts in one shard | In B with no fault, one shard's replicas each lost about a core. It was in 36% of the slowest 1% | Moving a replica to a spare machine |

The tables go cold here although memory is free. At the end the median server had 0.8 GB of page cache and 9 GiB unused, and these kernels run a thread of DAMON, which can evict idle pages. So an ordinary server may stay warmer. A restarted one would not.

### After a lost zone: waiting or carrying?

In the last sale, [carriers](carriers.md) were switched off in every other slice of 4 s, in shuffled order. This leaves out its first 5 s.

| | Median | Over 50 ms | A typical slice's p99 | A leader's packets a second |
| --- | --- | --- | --- | --- |
| The one follower carries | 36.2 | 31.5% | 288 | 10,600 |
| Nobody carries | 34.9 | 28.6% | 216 | 11,500 |

**So carrying makes about a tenth of those slow bookings.** The rest remain without it, where whole shards had 4 to 7% just before. That is one run, with seven or eight slices each, and a slice's p99 ranged from 109 to 1,221.

## My mistakes

- **`scripts/fleet restart` started three of 180 nodes too soon,** while the killed process still held its folder, and they exited. It had worked on twelve. The step `ready` did not complain, and I saw it only in the next report's "177 machines".
  By then two were too far behind for the log. Each tried for 2.5 minutes to copy a snapshot onto its nearly full disk, then [discarded its store](discarding.md), and had caught up after 7. **So only B's last sale began with a whole cluster.**
  The script still has this race. It should wait until the process is gone or a zombie.
- **I destroyed the spare servers while the stores grew.** Both were slow, and the step took 7 minutes where I had planned 3.
- **I tried 26 generators in the middle of the series,** since the calmest had been so much better. It gained nothing, and that pause is not quite comparable with the rest.
- I expected chosen servers to be enough for the relay to keep the bound. A short run of the relay before growing the stores would have shown that they were not, for a sixth of the cost.

# The main job on 2 TB of real rows

Status: measured. **The target is missed.** Ten minutes at 157,000 a second had a cross-shard p99 of 104 ms, where the bound is 50 and [the best before](full-scale.md) was 425. The audit was clean.
The null relay had 113 on the same machines. **The run through faults has no result,** by my mistake. [A later attempt](the-target-again.md) held on 96 shards.

## The questions for many machines

These were written down before any machine was borrowed.

1. A few machines: how long does [growing a store](growing-a-store.md) take on their disks, and how much fits? And [what does one full shard cost](table-memory.md#three-replicas-on-machines-of-their-own), in reads, rate, waits and time to start?
   One machine cannot say: its disk is shared with compilers, and has no room for three copies.
2. Does the main job keep its bound at 157,000 a second for ten minutes, with 2 TB of small rows and 40 million riders? Does it through a killed and a paused leader?
   A disk holds under 26 GB, so no cluster under about 90 shards of three servers can hold that data.

There were 1,400,000 core-seconds, and so one large cluster for 1,470 s. The two small clusters took 47,000, and the large one 1,304,000.

| Step | Planned, s | Took |
| --- | --- | --- |
| The machines start | 250 | 227 |
| Growing the stores, where loading would take 1,200 | 200 | 193. Half were done after 92, 90% after 115, and the last after 152 |
| The relay, and links that are opened | 50 | 48 |
| Ten minutes, and the audit | 700 | 671 |
| A kill and a pause, and the relay again | 150 | 264, without a result |
| Fetching, and slack | 100 | 17 |

## What ran

- **90 shards × 3, not the target's 60,** on 270 virtual machines with three cores and 12 GiB, on hosts shared with strangers. So a leader has two thirds of the target's load.
- A plain release build of a1eb94ba, with the compiler's profile trained anew. It had the default `memory`, CUBIC and no TLS.
- 2,000 GB of names and values, and 40 million riders. That was 16 billion keys, and 22.8 GB of tables on each server at the end. The rows were [written directly](growing-a-store.md#its-gain-and-how-the-store-differs), and the caches began cold. There were no old tokens.
- No delay was added, where the job asks for 1 ms each way. The machines' own round trip is 1 to 2 ms. A sync took 0.5.
- The 34 generators were those of 48 with the least steal in the minute before. No server was left out.

**The hosts were the noisiest yet.** They took 0.58 of a core from a follower, against 0.24 in [the first table](where-the-time-goes.md#the-table), and 0.40 in that day's worst. A small cluster had shown this a quarter of an hour before.

These are all the runs, in order. Waits are of cross-shard bookings, in ms. [The reports](data/two-terabytes.txt) have every row.

| Run | Offered | Committed a second | Unanswered | Median | p99 | Audit |
| --- | --- | --- | --- | --- | --- | --- |
| The relay with work, 8 s, on all 48 generators | 157,000 | | | 20.4 | 113 | |
| 4 s to open the links, with 450,000 riders | 157,000 | 150,921 | 478 | 24.2 | 539 | Clean |
| **Ten minutes** | 157,000 | **150,783** | 2,143 of 94 million | **15.9** | **104** | Clean, of 259 million keys |
| A second sale of 60 s, during the first, from the 14 worst generators | 157,000 more | 150,710 more | 5 | 33.8 | 310 | Clean |
| 49 s; the busiest leader is killed, and a successor later paused | 157,000 | About 151,000 | Unknown | Unknown | Unknown | Unknown |

The relay afterwards and a run at 210,000 failed to start. A lost zone was not tried.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median | 17.6 | 15.0 | 14.5 | 18.6 | 17.6 | 14.8 | 16.8 | 16.6 | 13.8 | 15.4 |
| p99 | 152 | 76 | 89 | 97 | 156 | 69 | 108 | 117 | 61 | 105 |

The second sale ran from 195 to 255 s, with its loading before and its audit after. No minute outside it kept the bound either.

## Where the time goes

The sample is one cross-shard booking in twenty, and leaves out 175 to 300 s. **It lacks the bookings at home on the busiest shard,** which are 3% of all, since I lost their generator's file. About a tenth of those were over 50 ms, and 4.2% of the sample.

| | Median | p99 | How it was counted |
| --- | --- | --- | --- |
| The limit | 4.5 | | Seven message delays of 0.57, as measured on [an earlier cluster](where-the-time-goes.md#the-table), and one sync. With the job's 1 ms it is 7.5 |
| The relay with work | 20.4 | 113 | The same machines, but for only 8 s, and with the bad generators too |
| **Skein** | **15.3** | **93** | 3.4 times the limit |

| Phase | Half are done | 90% | 99% | The last | In a typical booking | In the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| The generator is late, or earlier attempts | 0.6 | 1.3 | 7.9 | 779 | 0.7 | 19 |
| The read | 3.3 | 9.7 | 34 | 630 | 3.7 | 53 |
| The commit | 10.8 | 24 | 60 | 703 | 11.1 | 89 |
| **In all** | 15.3 | 35 | 93 | 1,171 | 15.4 | 160 |

| The delegate waits | Typical | Its slowest 1% |
| --- | --- | --- |
| To send it | 0.1 | 5.6 |
| For its own round | 0.7 | 4.4 |
| For its own majority | 2.5 | 11.8 |
| For the other shards' proposals | 3.7 | 30.7 |
| For their majorities | 0.3 | 10.9 |
| For locks and votes | 0.2 | 7.7 |

| Cores that a machine uses | The busiest leader | Another leader | A follower | A generator |
| --- | --- | --- | --- | --- |
| Computing: all but the next row, with 0.05 for the watching | 0.57 | 0.47 | 0.34 | 0.22 |
| Sending: the tunnel's and the kernel's threads | 0.88 | 0.85 | 0.44 | 0.69 |
| Stolen by the host | 0.27 | 0.17 | 0.58 | 0.24 |
| Idle, waiting for messages: the rest of three cores, or of a generator's two | 1.3 | 1.5 | 1.7 | 0.9 |
| The disk is busy for this share of the time | 14% | 15% | 21% | 0% |
| Packets a second | 14,300 | 13,300 | 3,500 | 13,000 |

| How the machines differ | Half | 90% | The last |
| --- | --- | --- | --- |
| The p99 of a shard's bookings | 80 | 150 | 252 |
| The p99 of a generator's | 84 | 135 | 190 |
| Cores stolen from a leader; a follower; a generator | 0.17; 0.49; 0.17 | 0.43; 0.93; 0.52 | 1.04; 1.59; 0.77 |

| Why the slowest 1% were slow | Share |
| --- | --- |
| A leader stalled, or lost over 0.35 of a core that second | 50% |
| Their generator stalled or was starved | 45% |
| One of 2,372 changes of leader was near. All but eight were voluntary | 4.5% |
| Both followers of a shard stalled | 0.8% |
| A new fare, or none of those | 0.3% |

## What it says

**The tail follows the hosts.** A booking needs its generator, its shards' leaders, and the better follower of each. This sorts the bookings by the most that any of those lost in that second:

| Cores stolen | Share of bookings | Median | p99 | Share of those over 50 ms |
| --- | --- | --- | --- | --- |
| Under 0.1 | 4% | 9.4 | 18 | 0.02% |
| 0.1 to 0.35 | 26% | 11.4 | 27 | 0.3% |
| 0.35 to 0.7 | 31% | 14.9 | 41 | 3% |
| Over 0.7 | 39% | 23.1 | 145 | **97%** |

That suggests that calm hosts would keep the bound. It does not show it: the rows are chosen after the fact, and a busier machine also loses more.

- **The store does not show in the tail,** after the first minute. The p99 was 81 in seconds when a booking's leader was merging, 96 when one was flushing, and 96 otherwise. A store made 0.5 to 1.2 read calls a booking.
- **The first minute is cold.** A server read its disk 510 times a second, and later 100.
- **Twice the target's rate was served, by accident.** For a minute the two sales committed about 301,000 a second between them. The first had a median of 18 in those minutes.
- **All but one of the unanswered bookings were due within 0.7 s,** in the seventh minute. They were refused, and the bookings that touch the busiest shard then had a p99 of 1.2 s. One of its servers had just lost over a core for 2 s. I did not trace it further.
- **The faults.** By the nodes' logs, a successor was elected about 0.17 s after the kill, and as soon after the pause. Each generator printed every fifth second. In those, 1 to 4% of all bookings were over 50 ms, with no rise at the faults.
  That does not judge the job's bounds for faults, and the audit's verdict was lost.

## My mistakes

- **The generators that were not chosen did not wait.** They went on to the next step, waited three minutes for the others, and then held the next sale among themselves. That also left the steps of the machines out of order, which cost the relay's second run.
  The rehearsal that had a generator to spare was shorter than those three minutes, and so passed. `scripts/fleet bench --generators` still returns at once on a machine that is not chosen, so **start each run by a command of its own.**
- **I repeated the run with faults under a time limit of 88 s.** It ended the benchmark after the audit, but before the report. With `--fault outside` the report takes time for each change of leader, of which there are four a second. My command then deleted that run's waits.
- **I guessed that the store would be the risk,** and spent the rehearsals on it. It was the hosts, and my own script.

## What stands in the way

| | The measurement | What might cure it |
| --- | --- | --- |
| Hosts that starve a generator | 45% of the slowest 1%. Five of 33 generators had 35%, although all were chosen for low steal | Nothing in Skein. It takes cores that are not shared |
| A leader that stalls before it can leave | 50% of the slowest 1%. Leaving works: leaders lost 0.17 of a core, and followers 0.58. But when all three hosts are bad there is nowhere to go, and two shards were each in 8% | Moving a replica to a spare machine, which takes 3 minutes at this size. Or five replicas |
| The other shards' proposals | 3.7 ms of a typical 7.5 at the delegate, and 31 of its slowest 71 | Fewer machines on a booking's path |
| Packets | Two thirds of a leader's busy time is the tunnel's. With two thirds of the load, a leader has nine tenths of [the packets at 60 shards](where-the-time-goes.md#the-table), so more shards hardly help | Fewer messages between shards, or a network without tunnels |

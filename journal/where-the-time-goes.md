# Where does a booking's time go on 180 servers?

Status: measured. Servers of three cores held 157,000 a second twice without faults. Servers of two cores did not hold it in any run.

The main job had missed its bound on 180 two-core servers for three rounds, with twice the [null relay's](null-relay.md) waits. Nobody knew where the other half went.

## The questions for many machines

1. Two machines: what do their kernels let us measure?
2. At 157,000 bookings a second, in which phases do the typical cross-shard booking and the slowest 1% wait, for which machines, and what are those doing meanwhile?
   One machine cannot say, since it has no tunnels and no neighbours. A smaller cluster has either denser links or idler leaders than the target.
3. Which changes shorten those waits, in shuffled slices of one run?
4. If a quota is the cause, do servers of three cores hold the job?
5. Does the result hold on two cores, also through faults, and up to what rate?

## How it is measured

[`scripts/fleet`](../scripts/fleet) runs each step on a machine, and [`scripts/fleet-report`](../scripts/fleet-report) joins three records by the time:

- Each booking's phases, from `skein bench --waits`. The reports use one cross-shard booking in four to eight.
- The delegates' sampled traces, which existed already.
- Each machine's counters and threads for every second, and a **sentinel** on each core. That goes before all other threads and wakes every 5 ms, so when it is late, the core itself was gone.
  The clocks were up to 23 ms apart, so each is set against one machine's. All this costs a machine 0.04 of a core, and ran in every run here.

The servers were virtual machines on shared hosts, with CUBIC, no TLS and no archive data. No delay was added: a link's quickest round trip was 1.1 ms, and a leader's usual one to its followers 1.7. A sync took 0.7.
Waits are of cross-shard bookings, in ms. [The reports](data/where-the-time-goes.txt) have every row of every run.

## The table

This is c0b65362 at 157,000 a second for 60 s, with 40 million riders and 48 generators. The audit was clean. Of 244 machines, the 16 that stalled most in a probe of 8 s were left out beforehand, and the generators came from the better half.

| | Median | p99 | How it was counted |
| --- | --- | --- | --- |
| The limit | 4.7 | | Seven message delays of 0.57, which is half the quickest round trip, and one sync. With the job's 1 ms it is 7.7 |
| The relay with work, before and after | 12.9, 11.8 | 42, 59 | The same messages on the same machines |
| **Skein** | **19.6** | **93** | |

| Phase | Half are done | 90% | 99% | The last | In a typical booking | In the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| The generator is late | 0.6 | 1.3 | 3.1 | 191 | 0.7 | 2.4 |
| Earlier attempts, after a new fare | | | | | 0.0 | 7.7 |
| The read | 3.4 | 9.7 | 30 | 418 | 3.9 | 41 |
| The commit | 14.9 | 29 | 65 | 565 | 15.1 | 100 |
| **In all** | 19.6 | 39 | 93 | 607 | 19.7 | 151 |

Of a read, 0.3 is the wait for a witness after the leader's answer. Of a commit, 3.9 are the client's two hops, and the rest is at the delegate. There each milestone is charged with what it added to the one before:

| The delegate waits | Typical | Its slowest 1% |
| --- | --- | --- |
| To send it: for a turn, a leader, or in an earlier try | 0.2 | 25.8 |
| For its own round | 1.5 | 7.0 |
| For its own majority: two hops and a save | 3.2 | 10.1 |
| For the other shards' proposals, which leave with their summaries | 5.0 | 24.6 |
| For their majorities | 0.7 | 12.7 |
| For locks and votes | 0.6 | 9.5 |

| Of its two cores, a machine uses | The busiest leader | Another leader | A follower | A generator |
| --- | --- | --- | --- | --- |
| Computing: Skein's threads, with their system calls | 0.49 | 0.40 | 0.23 | 0.16 |
| Sending: the tunnel's threads | 0.82 | 0.80 | 0.30 | 0.48 |
| Stolen by the host | 0.20 | 0.11 | 0.24 | 0.16 |
| Idle, waiting for messages | 0.45 | 0.64 | 1.20 | 1.21 |
| The disk is busy for this share of the time | 7% | 8% | 10% | 0% |
| Packets a second | 17,500 | 15,000 | 2,100 | 7,100 |

| How the machines differ | Half | 90% | The last |
| --- | --- | --- | --- |
| The p99 of a shard's bookings | 75 | 111 | 208 |
| Cores stolen from a leader; from a follower | 0.10; 0.18 | 0.24; 0.48 | 1.04; 1.10 |

| Why the slowest 1% were slow | Share |
| --- | --- |
| A leader stalled, or lost over 0.35 of a core that second | 35% |
| One of 205 changes of leader was within 50 ms. Most follow a stall, so this is partly the row above | 24% |
| Their generator stalled or was starved | 17% |
| A new fare | 3% |
| Both followers of a shard stalled | 0.1% |
| None of those. This includes the run's first half second, and queues at the busiest leader | 22% |

## What it says

- **A leader's machine is full, although a third of it seems idle.** Both its cores stop together for 4 to 18 ms, and each such stop ends on a grid of exactly 100 ms. The stops grow from 11 ms a second at 1.25 busy cores to 49 at 1.45.
  So the host gives the machine a quota for each tenth of a second, and presumably counts its own work for the packets against it. An ordinary leader is just under that quota, and the busiest is at it.
  Priorities inside the machine cannot help. Fewer packets and less CPU at the leader do.
- **The tunnels ping all their peers at the same moment,** for 0.3 s of every 2. That costs each machine 0.1 s of CPU, even with no load, and takes every leader over its quota. Then 11% of bookings are over 50 ms, and otherwise 3 to 4%.
  It grows with the number of machines, so half-size runs flatter.
- **A bad host is bad for 10 to 20 s,** as its neighbours come and go. So a probe beforehand predicts little: its rank correlation with the steal in the run was 0.15.
  Steal in the last 20 s does better. The worst sixth by that went on to stall for 35 ms a second, and the others for 2 to 14.
- **A leader can leave a bad host, and a generator cannot.** One or two starved generators had over half of the slowest 1% in two later runs. Generators of four and eight cores were no better than those of two.
- **A run's start is slow.** The first 0.2 s had a median of 84, and a later run on the same cluster had 21. I suppose that is the leaders dialling each other. The stores also flush the loaded riders for 6 s, which `--rest` now waits out.

## What was tried

Each column is one run, in which the variants took turns in shuffled slices. A cell has the median, and the p99 of a typical second. Every audit was clean.
The client's switches are in [a patch](patches/client-knobs.patch).

| Variant | 60 shards | 30 shards | 30 shards again | 60 shards again | A leader's packets |
| --- | --- | --- | --- | --- | --- |
| As it was | 18.0, 61 | 14.3, 38 | | 17.3, 63 | 15,300 |
| No naps, and rounds of 2 ms | 17.3, 61 | | | | 16,200 |
| Turns of 0.25 ms, and rounds of 1 | 19.0, 63 | | | | 16,700 |
| Turns of 1 ms, and rounds of 3 | 17.7, 68 | | | | 14,800 |
| Appliers and flushes at a low priority | 17.6, 65 | | | | 15,800 |
| More patience with witnesses, and no rest after it | 18.0, 59 | | | | 15,600 |
| That, with a question every 1.5 ms at most | 18.5, 67 | | | | 15,400 |
| No witnesses | 22.7, 72 | | | | 15,700 |
| **Followers carry the votes that no client waits for** | | 13.7, 33 | | **14.5,** 63 | 13,400 |
| That, and the busiest leader's other packets | | 13.7, 40 | 14.0, 43 | 14.8, 55, with turns of 0.5 ms | 12,900 |
| Carrying, with turns of 1 ms and rounds of 3 | | | 16.0, 43 | 16.1, 56 | 11,800 |
| Carrying, and clients that gather for 1 ms | | | 14.8, 52 | 15.6, 64 | 12,200 |
| Carrying, and clients that gather for 2 ms | | | 16.4, 59 | | 11,400 |

Only carrying paid. At full size the busiest shard's median was 31 as it was, 25 with its unawaited votes carried, and 19 with its other packets too.
The p99 of a slice follows the generators' hosts, and cannot tell these variants apart.

**My wrong guesses.** I suspected the hand-overs between a node's threads, its background threads, its naps, and the witnesses' patience. A thread waits about 0.1 ms for a core, and the log writer uses 0.06 of one.
Seconds with a flush had a p99 of 45 to 50, and others 41 to 43. Second reads were 0.08% of all. None of them is worth a change, so the node and the client stay as they were.

## Servers of three cores

If the quota is the cause, one more core should end it. This is a plain build of 490b3063, which has [carriers](carriers.md) but no compiler's profile. **It is not the two-core configuration of the other runs.**

From here on, each cluster first got 2 s of bookings to open its links, and each run of 60 s rested for 6 s after loading its 40 million riders. No server was left out.
The generators had two cores, and before each run `--generators` chose the 26 of 36 with the least steal in the last 15 s. These are all the runs, in order. Every booking was answered, and every audit was clean.

| Run | Offered | Committed a second | Median | p99 | Changes of leader | Held |
| --- | --- | --- | --- | --- | --- | --- |
| The relay with work, 4 s | 157,000 | | 13.0 | 58 | | |
| 60 s | 157,000 | 150,708 | 13.1 | **41.2** | 55 | **Yes** |
| 60 s; the busiest leader is killed, and its successor later paused | 157,000 | 150,829 | 14.9 | 85 | 56 | No |
| 60 s | 157,000 | 150,822 | 13.7 | **43.7** | 58 | **Yes** |
| 24 s, with 2 million riders and 30 generators | 210,000 | 201,668 | 15.1 | 52.4 | 26 | No |
| The relay with work, 3 s | 157,000 | | 12.9 | 151 | | |

- **Skein's median is now the relay's.** The busiest leader used 1.7 cores, and its shard's median was 16 to 17.
- **The run with faults missed before its first fault.** All three machines of another shard lost over a core to their hosts, and so nearly did two generators. Those had 86% of the slowest 1%.
- The shard committed again 136 ms after the kill, and 166 after the pause. The affected bookings had a p99 of 235 and 225, and the bystanders of 63 and 46. So the rate holds there only without faults, as far as was shown.

## Servers of two cores

This is a plain release build of 4e29ad7b, which adds the compiler's profile, pacing by load and the choice of leaders by steal. **No run held.** Every audit was clean.

The first cluster came with an older processor, on which a packet cost about 76 µs and not 54. I gave it back after two runs. The second had the usual processor, and the noisiest hosts of the day:
they took 0.40 of a core from a follower, against 0.24 in the first table.

| Cluster | Run | Offered | Unanswered | Median | p99 | The busiest shard's median |
| --- | --- | --- | --- | --- | --- | --- |
| Older | The relay with work, 4 s | 157,000 | | 20.8 | 70 | 33 |
| | 60 s, with 28 generators of 38 | 157,000 | 0 | 22.9 | 155 | 67 |
| | 48 s in slices, with a million riders: as built | 157,000 | 0 | 20.7 | 70 | 51 |
| | Without pacing by load | | | 21.2 | 70 | 49 |
| | Carrying only unawaited votes | | | 21.8 | 78 | 59 |
| | **Without carriers** | | | **27.6** | 85 | 65 |
| Noisy | The relay with work, 4 s | 157,000 | | 18.3 | 451 | 24 |
| | 60 s, with 26 generators of 34 | 157,000 | 0 | 22.3 | 113 | 48 |
| | 60 s; the busiest leader is killed, and its successor later paused | 157,000 | 3 | 22.7 | 141 | 49 |
| | 35 s with 2 million riders; a zone is killed after 10 | 157,000 | 149 | 31.5 | 340 | 36 |
| | 60 s, with 22 generators | 105,000 | 0 | 16.7 | 103 | 19 |
| | The relay with work, 3 s | 157,000 | | 16.7 | 120 | 23 |

- **Skein's median is now 1.1 to 1.3 times the relay's,** where it was 1.5 to 1.7. On the older machines, whose hosts were quiet, carriers cut the share over 50 ms from 9.3% to 3.4%.
- **The relay missed the bound on both clusters,** so they cannot show whether Skein can meet it. Its p99 rests on a few seconds. Its slices also had the same order each time, so its first second may have counted against one variant.
- **The kill and the pause.** The shard committed again after 183 and 221 ms. The affected bookings had a p99 of 530 and 359, and the bystanders of 106 and 64, which is no worse than at other times.
- **The zone.** Its 20 leaders were replaced within 252 ms. But the median rose from 22 to 37 and stayed there, where [an earlier run](full-scale.md) without carriers, on calmer hosts, had recovered.
  A shard then waits for its one follower, however bad, and that follower also carries. I did not separate the two.
- **At 105,000,** one shard whose three hosts were all bad was in 61% of the slowest 1%. Two generators caused 36%.

Three runs without faults, the kill and the pause in separate runs, and rates above 157,000 were planned for two cores. The budget for machines ran out first.

## What stands in the way

| | The measurement | What might cure it |
| --- | --- | --- |
| The busiest leader is at its quota | Its cores stop for 90 to 140 ms a second, and 46 to 69% of its bookings are over 50 ms. That alone is 2 to 3% of all, where 1% is allowed. On three cores it is 2.5% of its own | A third core. Or followers that serve its clients: its frontend takes 0.2 of a core |
| Every leader is close to it | 1.2 to 1.3 cores are busy. The tunnels' pings double the share of slow bookings for a sixth of the time | The star around the delegate. In the relay it has a sixth fewer packets at a leader, and had the lower p99 in all nine runs: 25 to 53, against 38 to 451. Mind the order of those slices |
| A generator cannot leave a bad host | Generators caused 1 to 63% of the slowest 1%, and typically a third | Nothing in Skein. It takes quiet hosts |
| Nor can a shard whose three hosts are bad | One such shard spoiled two runs | Moving a replica to a spare machine |

# The target again, on chosen machines

Status: measured. **With 2 TB, 96 shards × 3 held 157,000 a second:** three times for 60 s, within the job's bounds for a killed and a paused leader, and barely for ten minutes.
**The target has 60 shards, and those held in no run,** although they had no history. So the target as it is written is still not met.

[The last attempt](two-terabytes.md) had a cross-shard p99 of 104 ms. Nothing in the servers was changed for this one. The hosts were calmer, and the machines were chosen with more care. I cannot say how much each gave.

## The questions for many machines

The first three were written down before any machine was borrowed.

1. On 16 × 3 servers: do the steps work, with a kill and a pause? How long is a round trip? Do servers of four cores stall less than those of three, and which size suits a generator? Does a probe tell which machines will stall later?
   One machine has no hosts to compare.
2. With 2 TB and 40 million riders, does 157,000 a second keep its bound for 60 s, through a killed and a paused leader and a lost zone, and for ten minutes? Does 200,000? The disks need 96 × 3 servers, to leave room for all those sales.
3. Does it on 60 × 3 servers of two cores, without the 2 TB? The transport has changed since they last ran.
4. Added during the second: if two cores miss, do 60 × 3 servers of three cores hold? That is the target's own number of shards, whose leaders have 1.6 times the load.

They took 116,000, 2,819,000, 274,000 and 335,000 core-seconds. All machines were virtual, on hosts shared with strangers, with a tunnel for a network, CUBIC and no TLS. Their speeds vary from run to run.
The programs were a release build of a7c6725f, with the compiler's profile as it then was. **Later commits were not measured.** Waits are of cross-shard bookings, in ms, unless a row says otherwise.
[The reports](data/the-target-again.txt) have the details.

## The rehearsal

At 28,000 a second with 22 GB a server, its four runs had a p99 of 39, 57 with a kill, 24 with a pause, and 53 with a lost zone. The relay had 32. The audits were clean.

- Four cores showed no gain over three, on 24 servers of each. Generators of one core stalled for 40 to 75 ms a second once they had 3,500 bookings a second.
- A probe of 60 s predicts something. Four of the six machines with the worst probes later lost over half a core for a minute, and so did eight of the other 60.
- An idle generator loses little even on a bad host, so the old choice favoured those that it had just left out. It now goes by the steal for the time used.

## What was chosen for 2 TB

| | The choice | The target |
| --- | --- | --- |
| Shards | **96 × 3,** with three cores and 12 GiB each, and the default `memory`. A sync took 0.5 | 60 × 3 |
| Data | 2,000 GB of names and values, [written directly](growing-a-store.md), and 40 million fresh riders for each run. There were no old tokens | 2 TB, 40 million riders |
| Servers | **The calmest 288 of 336,** by the steal and stalls of 60 s in which each core woke 2,000 times a second. Each shard got one from each third, and its first leader from the best. None was replaced later | |
| Generators | **The calmest 48 of 72,** chosen anew before each run, after 10 s of that same probe. The first three rows had 40, and the run at 200,000 had 56. They had two cores, and five had six | |
| Delay | The network added 0.3 to each round trip. On the median link the quickest round trip was then **2.0,** and the usual one 2.6. A tenth of the links had under 1.7 and 2.1 | 1 each way, on every link |

Round trips were measured under load, from generators to servers. With nothing added they were 1.6 and 2.1. The first two rows had 0.5 added, which gave 2.25 and 2.9.
I fixed the delay and the number of generators after the third row, and before the runs that count.

## The runs with 2 TB

These are all of them, in order. **Every booking was answered, and every audit was clean.**

| Run | Offered | Committed a second | Median | p99 | p99 of all bookings | Held |
| --- | --- | --- | --- | --- | --- | --- |
| The relay with work, 30 s | 157,000 | | 16.4 | 56.3 | 50.0 | |
| 20 s to open the links, with cold caches | 157,000 | 150,929 | 19.8 | 105 | 81.9 | No |
| 60 s with no delay added | 157,000 | 150,851 | 14.1 | 39.4 | 36.2 | Yes |
| 60 s | 157,000 | 150,806 | 16.8 | **40.5** | 36.5 | **Yes** |
| 60 s | 157,000 | 150,833 | 16.8 | **43.1** | 39.1 | **Yes** |
| 60 s | 157,000 | 150,885 | 16.4 | **34.9** | 31.1 | **Yes** |
| 60 s; the busiest leader is killed after 20, and stays down | 157,000 | 150,828 | 15.9 | 39.6 | 35.2 | By the job's bounds; see below |
| 60 s; the busiest leader is paused for 5 | 157,000 | 150,748 | 16.1 | 40.0 | 36.1 | By the job's bounds; see below |
| The relay with work, 30 s | 157,000 | | 15.5 | 45.7 | 43.1 | |
| 60 s; a zone is killed after 30 | 157,000 | 150,881 | 17.9 | 66.7 | 58.7 | **No** |
| 60 s | 200,000 | 192,150 | 17.2 | **49.99** | 44.4 | Yes, by a hair. No fault was tried |
| **Ten minutes** | 157,000 | 150,843 | 16.0 | **49.94** | 45.8 | Yes, by a hair |

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 | 40 | 48 | 43 | 49.6 | **53** | **60** | **56** | **51** | **51** | 48 |

Five of those minutes would not have held by themselves. The last two runs were each made once, and could as well have missed.

### The faults

| In the 5 s after | The shard commits again after | p99 of bystanders, of 50 allowed | p99 of the affected, of 2,000 |
| --- | --- | --- | --- |
| The kill | 170 | 37.8 | 220 |
| The pause | 131 | 36.3 | 150 |
| The resume, within a window of 7 s | | 32.1 | 33.1 |

**`skein bench` printed "did not hold" for both runs.** With `--fault outside` it [also judges the 5 s after every voluntary handover](benchmark-definitions.md), anywhere in the cluster, as if that were a fault.
There are two a second, so it asks in effect that every 5 s of the run keep the bound. All its complaints were of that kind: "leader … gave way: p99 of bystanders is …, against a bound of 50.0 ms".

- The run with the kill had 14 among 114 handovers, from the 49th second on, with 52 to 92 ms. The kill was not blameless: most of those slow bookings needed its shard, which had two replicas left, and a starved leader.
- The run with the pause had 4 among 134, with 51 to 59 ms. Their windows were all cut short by the run's end.

The job asks for the p99 of the whole 60 s, and for the 5 s after each kill, pause and resume. Both runs kept those. I left the benchmark's rule as it is. A run without `--fault` is not judged by it.

**The zone.** Its leaders were replaced within 217 ms, and the affected had a p99 of at most 297. But each shard then waits for one particular follower, and 3 to 4% of cross-shard bookings stayed over 50 ms, against 0.8% before.

### Where the ten minutes' time went

| | Median | p99 |
| --- | --- | --- |
| The limit: seven message delays of 1 ms, and one sync | 7.5 | |
| The relay with work, some minutes before | 15.5 | 46 |
| **Skein** | **16.0** | **50** |
| Skein, in the seconds in which the booking's generator was not starved | | 33 |

| Phase | Half are done | 90% | 99% | The last | In a typical booking | In the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| The generator is late, or earlier attempts | 0.6 | 1.2 | 3.7 | 394 | 0.6 | 7 |
| The read | 3.4 | 6.2 | 19 | 262 | 3.5 | 28 |
| The commit | 11.8 | 17 | 30 | 479 | 11.9 | 40 |

| Why the slowest 1% were slow | Share |
| --- | --- |
| Their generator stalled or was starved. One that lost a whole core throughout had 48% | 78% |
| A leader stalled or was starved | 12% |
| One of 1,334 changes of leader was near. All were voluntary | 5% |
| Both followers stalled, a new fare, or none of those | 5% |

The hosts took 0.21 of a core from a follower and 0.05 from a leader, against 0.58 and 0.17 last time. A leader was busy for 1.5 cores, of which Skein had 0.5, and handled 11,000 packets a second.
**The traces show no large cause that is Skein's own.** Last time's refusals did not recur, and so are still untraced.

## 60 shards

These had 40 million riders and no history. **No server was left out,** and the generators were the calmest two thirds of 60, and of 54. They had the same delay, unless a row says otherwise.
On two cores the hosts took 0.39 of a core from a follower. Every audit was clean.

| Cores | Run at 157,000 | Unanswered | Median | p99 | Bystanders; the affected |
| --- | --- | --- | --- | --- | --- |
| Two | The relay with work, 15 s | | 21.0 | 93 | |
| | 4 s to open the links | 5,577 | 59.7 | 754 | |
| | 60 s | 0 | 23.6 | **136** | |
| | 60 s with no delay added | 0 | 18.4 | **83** | |
| Three | The relay with work, 10 s | | 18.5 | 61 | |
| | 4 s to open the links | 0 | 21.5 | 114 | |
| | 60 s with a killed leader | 0 | 19.3 | **70** | 57; 82 |
| | 60 s with a paused leader | 0 | 19.8 | **114** | 109; 310. After the resume: 123; 130 |

The relay missed the bound on both clusters, so they cannot show whether Skein can keep it. With the same delay, Skein's p99 was 1.5 times the relay's on two cores, and 1.1 and 1.9 times on three. On 96 shards it was 0.8 to 1.1 times that of the relay's second run, apart from the zone and the opening.
On two cores, generators caused 76 and 51% of the slowest 1%. The busiest shard's median was 21 to 22, where [it had been 48 to 67](where-the-time-goes.md#servers-of-two-cores).

## The scripts' faults

- A generator that is not chosen now waits until the run has ended. A run goes on in a process of its own, so a time limit cannot end it, and no run's name is used twice.
- The relay now runs on the chosen generators too, so it is a fairer floor.
- The report no longer goes through all later bookings for each change of leader. A run with 114 changes took about 6 s longer than one without `--fault`. The old code was not timed beside it.

## My mistakes

- **I split the last of the budget between two clusters of 60 shards,** and so could afford neither spare servers nor a history for them. One cluster, chosen as the large one was and with the 1.3 TB that its disks take,
  would have shown whether the number of shards matters. As it is, shards, hosts and the choice of servers all differ at once.
- I expected two-core servers to fail at their busiest leader. That shard did better than the rest, and the generators did worst.

## What is left

- **60 shards with 2 TB** need disks of 40 GB, which these machines lack.
- **A generator cannot leave a bad host,** so a long run is a lottery. A shard that has lost a replica can hardly leave one either.

# A shard whose machines are all starved

Status: current.

**Problem.** [On 180 two-core servers](where-the-time-goes.md), 149 bookings went unanswered after a zone was lost, and 3 after a kill. The median rose from 22 to 37 ms, and stayed.

**Result.** The 149 were refused, after the client's 0.8 s of retries. I take the 3 for the same. Most of that run's slowest bookings met four shards whose leaders' hosts withheld a quarter to half of their time. Such a leader is just over its capacity, and three rules made that worse:

1. It got every ack late, took its followers for stalled or distant, and **gave up its carriers**.
2. Every other shard **asked it again** for each late transaction, and probed it.
3. It [**did not leave**](bugs/leader-stays-on-the-worst-host.md) for a follower whose host was only middling.

Carrying through the only follower was not to blame: in the simulator, the follower of an overloaded leader carried nothing. All three rules are changed. The first two were tried on 42 servers, and the third only in the simulator.
Waits are in ms, and a slow booking takes over 50.

## In the simulator

```sh
skein-lab fleet --shards 16 --rate 21000 --tunnel 60us --budget-cores 1 --duration 3s --sync 700us --fault lost-zone-and-starved-shard --timeline
```

The busiest shard keeps two machines, which lose 45% of their time. These are single runs of one seed, with [throwaway switches](patches/leader-knobs.patch).

| Rules | Refusals | Affected p99 | Status queries | The shard recovers |
| --- | --- | --- | --- | --- |
| As they were | 1,337 | No answer | 12,400 | No. The leader's tunnel is offered 130%, and its follower's 8% |
| It keeps its carriers | 1,372 | No answer | 13,900 | No |
| Others ask and probe less | 15 | No answer | 9,500 | No |
| **Both** | **0** | 607 | 3,700 | **After 1.1 s** |

- **Carriers.** The lag that all followers share now counts only against one that has stopped answering, or whose saves take twice the leader's. And a follower that has once acked quickly counts as near for the whole term, where it was one second.
  The exception matters. With only the follower starved, by 70%, the busiest shard's median was 27 as it was, 29 as built, and 41 if the shared lag never counted.
- **Asking again.** A node sent up to ten repeated questions in each sweep of 3 ms. That ration was made for a few shards: with 60, every late transaction is asked about. Above 12 shards a node now waits 3 ms for each shard between two such sweeps, and
  150 ms at most. So a message that is really lost may be repeated that much later, but only while others are overdue too.
- **Probes** of a silent leader are spaced likewise, up to 50 ms. Alone that changed little: at 60 shards with a paused leader, the shard committed again after 176 ms against 191, and its busiest machine had 3% fewer packets.

**Wrong guess.** I suspected the delegates' windows, which take jitter for a queue. With an early form of both cures the affected p99 was 900. Windows that never halve made it 1,300, and three times their tolerance 1,690.

## The questions for many machines

One machine has no tunnels, and the simulator's packets do not get cheaper as they queue. The smallest cluster with many partners for each leader, and the target's load on each shard, has 24 shards.

1. With a zone lost, and both remaining machines of some shards starved, do the new rules shorten those shards' waits?
2. Are bystanders slower after a kill, a pause or a resume than before it?
3. [Does a transfer away from a slow machine pay?](leaders-by-steal.md#a-trial-by-coin) A coin decides whether each one that is due is made.
4. [What do fewer bare acks, one thread, or a higher priority save](bare-acks.md) at the busiest leader?

My script spoilt the run for the first two, so they got a second cluster, of only 14 × 3 two-core servers. It was offered 36,600 a second for 140 s, with 2 million riders, by a build without link-time optimisation. The audit was clean.
The waits are of one cross-shard booking in three.

## Bystanders

| The 5 s after | Median | p99 | The affected: p99 |
| --- | --- | --- | --- |
| Nothing; twice | 14.8; 15.0 | 35; 38 | 81; 43 |
| The kill of the busiest leader | 14.5 | 36 | 119 |
| Its restart | 14.5 | 32 | 61 |
| The pause of the busiest leader | 14.4 | 31 | 103 |
| Its resume | 13.3 | 30 | 57 |
| The loss of a zone: its first second; the next four; the next five | 16.1; 14.9; 15.8 | 134; 37; 38 | 193; 44; 44 |

**Bystanders wait for nothing that a kill or a pause causes.** The simulator agrees, with 23 to 26 at 16, 20 and 60 shards. The 63 and 106 on 180 servers were below those runs' own p99s of 85 and 141, so they measured the hosts.
In the zone's rows, bystanders are only those without the busiest shard. After the zone's loss the median rose by 1 to 2 ms, since each shard then waits for one particular follower.

## Starved shards on real servers

The zone stayed down. For 5 s of every 10, a program of the highest priority took a share of each core on both machines of four shards. The rules took turns, three times each. A cell has the share of slow bookings, and the p99.

| Shard, and the share taken | As they were | As built | As built, and every leader gives up most urgent packets |
| --- | --- | --- | --- |
| The busiest, 25% | 39%; **1.8% unanswered** | 25%; 143 | 40%; 845 |
| Another, 45% | 20%; 99 | 16%; 98 | **5%;** 68 |
| Another, 45% | 24%; 147 | 20%; 173 | **8%;** 73 |
| Another, 33% | 1.5%; 59 | 0.4%; 45 | 1.3%; 54 |
| Shards that were left alone | 0.7%; 43 | 0.2%; 35 | 0.8%; 45, and the median is 17.5 for 13.1 |

The new rules were better in every row's share, and left nothing unanswered. But three slices prove little. The worst slice of the old rules came right after the worst of the last column, and began with its backlog.

## What is left

- **A starved leader should give up more.** That cut two ordinary shards' slow bookings by over half, but cost healthy shards 4 ms, and overloaded the busiest shard's only follower. A budget that shrinks with steal would need a run with real steal,
  where followers are usually worse off than their leader.
- A shard whose hosts all withhold half of its time is overloaded at the target, and will still refuse bookings.

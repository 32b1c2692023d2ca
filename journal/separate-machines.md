# On separate machines

Status: a record of measurements.

Does 60 × 3 carry 150,000 bookings a second over a real network, does a booking's cost stay flat as shards are added,
and does an acknowledged booking survive a loss of power?

**It carries the rate with clean audits, and is at the edge of the 50 ms bound.** With 40 million riders and 240 GB, 150,000 a second has held
for 60 s without a fault and with a kill, but in no run with a pause. The highest rate that held with both is 130,000. The target's 180 separate servers and 2 TB
were **not run**. The cost is flat, and no power loss lost a booking.

The sections are in the order of the work, and [the latest runs](#a-third-time) are at the end.
[`machines-runs.csv`](data/machines-runs.csv) has the runs, with their commits; "run 7" means its rows.
[`machines-faults.csv`](data/machines-faults.csv) has the waits around the kills and pauses, and
`scripts/plot` draws both. Waits are in milliseconds.

## The machines

Virtual machines (AMD EPYC, 4 GiB a core, one virtual disk with 24 GB free) on hosts shared with strangers. We could
not get 180 at once, so the full cluster is **45 machines of 8 cores with four nodes each**, no two of one shard: the
target's 360 cores, on a quarter of its machines. Four more machines (28 cores) generated the load.

- **Delay.** None was added. An idle `PING` and its answer took a median of 1.4 to 3.7 ms, depending on the machine
  (15 sampled; the middle one 2.1 ms, p99 up to 8 ms). So about 1 ms one way. A sync took 0.3 to 0.5 ms.
- **The network is a tunnel** that runs on each machine's own cores. On the busiest leader's machine it took more CPU
  than the leader (about 1.2 cores against 0.7). It is not in the figures for server CPU.
- **The hosts withhold CPU.** The typical machine lost 0.2 of a core as steal time. At most moments some machine lost
  about 3 of its 8, and which one changed within minutes. The 45 were those of 60 that had lost least in run 1.
- No TLS, and `--memory 3GiB`. The archive was 240 GB, or 4 GB a replica, which took two thirds of each disk's room.
  Twenty generators loaded it in 108 s. Nothing read it, and it fits in the page cache.

```sh
skein init --hosts hosts.txt --shards 60 --memory 3GiB --insecure --out rail
skein node --config cluster.toml --id s0a --data DIR --insecure               # for each line of nodes.txt
skein bench --connect db0:6379 --rate 150000 --riders 40000000 --archive 240GB --seed 60 \
    --worker 0/4 --gather load0:7000 --json run.json                          # --fault outside with a fault
```

## 60 × 3

Runs 1 to 5 are of commit `0cdcc9a`, and 6 to 11 of `e5b0c76`. From run 3 on they share one cluster, with the archive.
The busiest leader got `SIGKILL` and was restarted 15 s later, or `SIGSTOP` and 5 s later `SIGCONT`. Bystanders are given
for the 5 s after that, and after the slash for the 5 s after its return.

| run | offered | fault | committed | median | p99 | cross-shard | CPU, µs | bystanders | affected | commits again |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 150,000 | | 143,974 | 18.1 | 65.0 | 70.5 | 308 | | | |
| 2 | 150,000 | | 143,974 | 16.0 | 53.0 | 57.2 | 306 | | | |
| 3 | 150,000 | | 144,105 | 17.1 | 62.3 | 67.7 | 321 | | | |
| 4 | 150,000 | kill | 144,089 | 16.2 | 55.4 | 59.8 | 321 | 57.9 / 59.4 | 82 | 73 |
| 6 | 150,000 | kill | 144,105 | 15.8 | 56.9 | 61.7 | 327 | 50.2 / 62.5 | 102 | 95 |
| 8 | 150,000 | kill | 144,038 | 15.8 | 56.7 | 61.6 | 332 | 51.1 / 58.8 | 131 | 125 |
| 5 | 150,000 | pause | 144,038 | 16.6 | 62.4 | 68.0 | 325 | 56.7 / 70.0 | 180 | 159 |
| 7 | 150,000 | pause | 144,089 | 15.5 | 46.3 | 50.5 | 335 | 46.3 / 43.0 | 169 | 158 |
| 9 | 150,000 | pause | 144,173 | 18.2 | 81.4 | 88.0 | 329 | 60.9 / 69.2 | 185 | 151 |
| 10 | 100,000 | kill | 96,058 | 14.9 | 58.3 | 62.3 | 433 | 65.6 / 53.7 | 84 | 67 |
| 11 | 100,000 | pause | 96,060 | 12.7 | 39.5 | 42.6 | 429 | 53.0 / 37.6 | 168 | 162 |

The other 4% were declined, as the traffic intends. Run 1 had 60 machines, with each of three nodes pinned to two cores.
Each audit read back 27 or 38 million keys and was clean. The runs without a fault had no election. No highest rate
that holds was found: both runs at 100,000 missed too, and nothing lower was tried on these machines.

Over 5 s, a fault shows little in the bystanders' p99 beside the noise. Yet their bound was kept only in run 7, which then
missed by 1.7 ms on the cross-shard bookings outside the faults. Two of the three kills took under 100 ms to mend, and one did not.

## What makes the tail

The machine that its host treats worst. For each of the 480 seconds of runs 2 to 9, here is the most that any one
machine lost, against that second's p99 (the median of its ten steps). They correlate at 0.75, and at 0.63 to 0.87 within
each run. The one second below 1.5 cores had 55 ms.

| cores withheld from the worst machine | 1.5 to 2 | 2 to 2.5 | 2.5 to 3 | 3 to 3.5 | more |
| --- | --- | --- | --- | --- | --- |
| seconds | 23 | 76 | 154 | 122 | 104 |
| median of their p99 | 38 | 42 | 49 | 55 | 68 |

One leader of 60 has a part in 2% of the bookings, so a single starved machine sets everybody's p99. The nearest to an
experiment is runs 31 and 32, which differ in the machine of the busiest leader: p99 was 132 where half its time was
withheld, and 41 where none was. That 60 × 3 would hold on hosts of its own is likely, and has not been shown.

Wrong guesses:

- **That the busiest shard would be the limit.** In run 2 its bookings had a lower p99 than the others (40 against 48,
  in the median step). Its leader used 0.7 of a core in run 1: 0.38 in the event loop and 0.2 in the door.
- **That it would be stalls in the nodes.** Most nodes logged no turn or save over 15 ms in run 2, and the longest was
  48 ms. A starved machine is a little late at every wake-up, in the tunnel too, and never late enough to be called stalled.
- **That a lower rate would hold.** Rounds get smaller and hardly fewer: the servers used 42 cores at 100,000 and 47 at
  150,000.
- **That opening links on first use would matter.** In runs 1 and 2, on fresh clusters, the first seconds were no worse
  than many later ones. It was left as it is.

Two things would help, and neither was built. A leader hands over when it stalls, but not when it is steadily starved,
although a follower on a better machine is nearly always at hand. And packets: at 60 shards the busiest leader sends
10,000 frames a second, against 5,300 at 8 shards with the same bookings, because few messages share a peer. A vote could
often wait for the summary of acks that follows it.

## The busiest shard on two cores

At 8 shards and 20,000 a second, the busiest is home to 6,250, as in the target. With its replicas on three two-core
machines and the rest on four large ones, that **held for 60 s** (run 35: p99 45.3, cross-shard 49.1). Its leader's
machine was half busy. None of three kills and three pauses held (runs 33, 34, 36 to 39: p99 49 to 99, bystanders 40
to 112); both followers' machines, and most of the large ones, were starved. The shard committed again after 35 to 114 ms
and 171 to 218 ms. A lone shard on two-core machines held 8,000 a second, and committed all of 20,000 at a p99 of 112.

## Growth

2,500 bookings a second and 667,000 riders for each shard, four nodes on each machine, 30 s, `e5b0c76` (runs 12 to 18).

| shards | 10 | 20 | 40 | 60 |
| --- | --- | --- | --- | --- |
| server CPU for each booking, µs | 290, 297, 320 | 314, 316 | 298 | 304 |
| p99 | 30, 38, 32 | 160, 56 | 145 | 127 |

![Server CPU for each booking by shards](data/machines-growth.svg)

The cost at 60 shards is **1.01 times** the mean at 10. The dearest of the longer runs above would make it 1.11.
Only the runs at 10 shards held. Those with 160 and 145 began just after the archive was deleted, and were slow mostly in
their first 13 s; we did not isolate why. In the run with 127, one machine lost half its cores throughout.

Runs 40 to 47 put 5 to 60 shards on the same four machines. Their cost for each booking falls as shards are added, but
that says nothing of growth: a crowded machine batches more.

## Power, partitions and clocks

A loss of power kills the processes without closing their connections, and drops what was not synced. Every audit here
was **clean**: nothing acknowledged was lost, and no outcome stayed unknown. While everything was down, bookings were refused.

| run | cluster | what happened | commits again |
| --- | --- | --- | --- |
| 19 | 2 × 3 on three machines, 4,000 a second | power: a machine with only followers | no stall |
| | | power: a leader's machine | 161 ms |
| | | power: all machines, twice | under 1.9 s after the restart |
| 20 | 60 × 3 on 45 machines, 50,000 a second | power: a machine with two leaders, the busiest among them | 177 and 187 ms |
| | | power: all machines, restarted 2 s later | every shard within 2.8 s of the loss |
| 21 | as 19 | a leader cut off from its peers, but not from clients | 167 ms |
| | | a leader that hears its peers, and is not heard | 181 ms |
| | | two leaders that are heard, and hear no peers | 231 and 249 ms |
| | | a leader cut off from peers and clients | 163 ms |
| 22 | as 19 | a leader's wall clock an hour ahead, then an hour behind; the other's an hour behind | no election; p99 23 ms |

## What went wrong with the measuring

- **Run 28 failed its audit**, with 64,041 doubled and 195,027 partial bookings. The cause was our script, which wiped
  the nodes for the next run without waiting for the audit. The nodes' logs have them start with empty disks 2.7 s into
  an audit of 4.1 s, and the counts fit every key from wallet 482,269 on reading as absent. Run 29 is the same kill
  without the wipe.
- After run 20 the bench took a minute to write its report. It passes over all bookings several times for each event,
  and a whole cluster going down and up is 360 events.
- With `--fault outside`, two nodes on one machine are two events, and each counts the other's shard among its
  bystanders. The lead going home 30 s after a return is listed as a lost leader too.

## Following the manual

Later I followed [the manual](../docs/operations.md) on two-core machines, with TLS and users: 4 × 3 on three of them, a spare, and a
fifth for the operator. Two things differed. What it does with `ssh` and `scp` was done on each machine itself. And these machines have
another init, so systemd 252 ran as the init of namespaces of its own. The shipped unit worked as it is, sandbox and credentials included.

| Step | What happened |
| --- | --- |
| Deploy, and 1,000 bookings a second for 60 s | Held, with a p99 of 29 ms. |
| At 2,000 a second, destroy a machine | It had all four leaders. Each shard committed again after 185 ms. |
| Replace its four nodes, on a machine with a new address | Each had caught up within a second of its start. |
| Restart all twelve in turn, 3 s apart | In the 5 s after each of the four that the bench saw, p99 was 29 to 39 ms. |
| Audit | Clean. All 239,216 bookings were answered, with a p99 of 34 ms. |

The manual said that `skein replace` only rewrites files. It also asks the shard's other nodes, and refused when I ran it where it could not
reach them; I gave `--force`, and the manual now says so. The bench called the run "not held", because it counts the bookings of the other three lost
leaders among each one's bystanders, and it does not watch servers that are put in during a run. That one machine had all the leaders came of
an early form of the [rule for starved leaders](starved-leaders.md), which the build had; that entry also takes up the two ideas above.

## 60 × 3 again

Runs 48 to 65 are those of [leaders on starved machines](starved-leaders.md). With that rule in place we asked for 180 machines again, several times, and
could have at most 56. So it is 45 of 8 cores once more, with `--memory 2GiB`. A commit with a `+` had [the memory holder](#where-a-kills-time-goes) added.

After run 68 **I left out the most starved machines**: two servers of 45, from which the hosts had withheld 3.3 and 2.4 cores, and the two worst
generators (1.1 and 0.9), keeping six. After run 70 I changed one more generator (2.0). That helped only for minutes, since others took their place. Runs 72 to 79
share one cluster, whose 240 GB took 237 s to load. Every audit was clean, and every booking was answered.

| run | offered | | median | p99 | cross-shard | bystanders | affected | commits again | cores withheld: typical, worst | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 68 | 150,000 | no archive, all machines | 19.0 | 66.8 | 78.6 | | | | 0.3, 3.3 | no |
| 69 | 150,000 | no archive | 17.7 | 50.7 | 57.7 | | | | 0.3, 1.7 | no |
| 73 | 150,000 | | 17.2 | 43.2 | 49.5 | | | | 0.3, 4.0 | **yes** |
| 74 | 150,000 | kill | 19.1 | 62.8 | 71.4 | 153 / 45.7 | 112 | 69 | 0.4, 4.0 | no |
| 75 | 150,000 | pause | 19.9 | 51.0 | 58.1 | 44.6 / 47.2 | 223 | 189 | 0.4, 2.5 | no |
| 76 | 100,000 | kill | 16.9 | 52.9 | 57.3 | 39.2 / 61.4 | 102 | 80 | 0.4, 3.9 | no |
| 77 | 100,000 | pause | 15.0 | 36.1 | 40.4 | 31.9 / 35.5 | 229 | 191 | 0.2, 3.6 | **yes** |
| 78 | 60,000 | kill | 12.2 | 29.0 | 32.3 | 25.7 / 33.2 | 62 | 41 | 0.4, 3.2 | **yes** |
| 79 | 60,000 | pause | 12.6 | 45.0 | 49.2 | 29.5 / 28.1 | 258 | 226 | 0.4, 3.5 | **yes** |

Run 73 held by half a millisecond, beside a machine that lost half its cores. It shows that the rate can hold here, and not that it usually does. Runs 74 and 75
missed outside their faults too. In run 74 the bystanders had two bursts, 0.6 and 2 s after the kill. The longer one began when every save on a machine with no replica of
the killed shard started to take 20 to 38 ms. I found no cause for the other. In run 75 the pause itself kept its bounds.

**Growth**, once more (runs 80 and 81, 30 s each): 347 µs of server CPU for a booking at 10 shards and 361 at 60, which is **1.04 times**. The run at 60
did not hold (p99 63.0); it began 20 s after the archive was deleted, and its first 5 s were slow, as in runs 15 and 17.

### Leaders gather on the good machines

The same three machines have all the replicas of four shards, so leaders that give way tend to end up together, behind one tunnel. Their saves do not
show what that costs. From run 72, for each shard and second:

| Leaders on the machine | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| seconds | 883 | 722 | 1,611 | 444 |
| the leader's saves | 0.75 | 0.75 | 0.74 | 0.77 |
| the shard's median, p99 | 14.1, 25 | 14.6, 27 | 16.4, 29 | 22.3, 38 |

So I guessed that where nodes share a machine, giving way does more harm than good. Three runs at 150,000 did not bear that out, and nothing was changed:

| run | | median | p99 | cross-shard | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 70 | Never giving way, and rounds as on shared cores | 16.0 | 47.5 | 52.6 | 292 |
| 71 | Never giving way; the pace of rounds changed every 2 s | 16.3 | 55.4 | 62.6 | 339 |
| 72 | Giving way from 1.5 ms instead of 1, and rounds as on shared cores | 18.0 | 50.9 | 57.0 | 297 |

In run 71 the five paces gave a p99 of 53 to 58, and most slow bookings touched one of two starved leaders. With a machine for each node, leaders cannot gather.

### Where a kill's time goes

Mostly into the death itself. Peers and clients act as soon as a connection closes, but Linux frees a process's memory before it closes its files, and that
took about 15 ms for each 100 MB. So each node now starts a tiny second process that shares its memory, and is left to free it (`b39a320`).

Two clusters of 10 × 3 ran side by side at 25,000 a second, and in each the busiest leader, of 200 to 370 MB, was killed seven times (runs 82 and 83):

| | A connection from its own machine closes after | The shard commits again after |
| --- | --- | --- |
| Before | 27 to 66 | 40 to 79, median 53 |
| With the memory holder | 0.5 to 1.3 | 16 to 37, median 21 |

Run 83 did not hold, for a generator lost half its cores in the last 20 s. At 60 × 3, with leaders of up to 640 MB, the connection closed within 4 ms and the shard
committed again after 41, 69 and 80, where it had taken 67 to 125. The machines' clocks differed by tens of milliseconds, so the logs cannot divide what is left among the
election, the dialling and the client's search.

The price is some unsafe code, and a second line in `ps` that seems to have the node's memory. Huge pages should be freed faster, but [they stall](hot-leader.md). So that
was not tried. The holder has [since been removed](timers.md#without-the-memory-holder).

## A third time

We asked for 196 machines six more times, and could have had 119, 0, 17, 46, 0 and 55. So it is 45 of 8 cores again, with 2f4745d. They were the 45 of 48 that lost least
to their hosts in a probe of 5 s, and likewise six generators of seven; none was changed afterwards. The hosts were kinder: in run 84 the typical machine lost under a tenth of a core and the worst 1.3,
averaged over a time that includes the audit. The code that a booking runs had hardly changed, so that is the likely reason for the better figures. These are all the runs, in their order, on one cluster.

| run | offered | | median | p99 | cross-shard | bystanders | affected | commits again | handovers | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 84 | 150,000 | | 16.2 | 41.7 | 48.1 | | | | 72 | **yes** |
| 85 | 150,000 | kill | 15.7 | 37.7 | 43.4 | 34.0 / 36.5 | 39 | 20 | 32 | **yes** |
| 86 | 150,000 | pause | 17.2 | 46.4 | 52.4 | 42.8 / 39.8 | 255 | 199 | 62 | no |
| 87 | 150,000 | pause | 16.0 | 47.3 | 52.4 | 42.9 / 46.6 | 294 | 202 | 36 | no |
| 88 | 150,000 | kill | 14.0 | 43.6 | 48.0 | 32.9 / 32.9 | 109 | 62 | 33 | no |
| 89 | 130,000 | pause | 13.8 | 36.6 | 40.9 | 40.1 / 36.3 | 167 | 164 | 34 | **yes** |
| 90 | 130,000 | kill | 14.5 | 38.5 | 42.8 | 30.2 / 35.8 | 83 | 49 | 40 | **yes** |
| 91 | 150,000 | pause | 16.8 | 40.9 | 46.1 | 42.4 / 38.8 | 278 | 250 | 24 | no |

![Waits around a kill and a pause](data/machines-faults.svg)

**Every kill and pause kept its own bounds.** Runs 86 and 87 missed outside their faults, by 2.6 and 1.2 ms on the cross-shard bookings. Runs 88 and 91 kept the bound over the whole minute too. They
missed only the benchmark's further rule, which judges the 5 s after each voluntary handover as it would a failover: 50.9 after one in run 88, and 61.5 in run 91 after one that was dated to the run's last instant. That rule
was left as it is, and so they count as not held.

There is about one handover a second, as machines' speeds change. Whether so many do good is not known: runs 70 to 72 could not tell.

# The baseline

Status: a record of measurements.

Every later result is set beside this one: commit `af4488e`, started with `--delivery total-order --delay 1ms`.
That is the plain protocol, in which every two transactions conflict. Servers and `skein bench` are both of
that commit.

| cluster | offered, held for 60 s | committed a second | server CPU for each booking | a leader killed | a leader paused |
| --- | --- | --- | --- | --- | --- |
| 8 × 3 | 4,300 | **4,120** | 1,860 µs | bystanders 37 ms | bystanders **301 ms**: fault-free only |
| 60 × 3 | 3,300 | **3,160** | 3,490 µs | bystanders 41 ms | bystanders 34 ms |

These are small runs, far from the target. All nodes and the load generator shared one otherwise idle virtual
machine: 32 cores of AMD EPYC, 125 GiB, Linux 6.18, ext4 on one virtual disk. The data was one rider for every
four bookings (64,500 and 49,500 in 60 s; at least 1,000 a shard) and no archive. Waits are in milliseconds.
Every run in the tables had a clean audit.

```
git worktree add ../baseline af4488e && (cd ../baseline && cargo build --release)
scripts/measure --skein ../baseline/target/release/skein --delivery total-order --shards 8 --rate 4300 --seed 2
```

## The number

Every 60 s run that was made. None had an election.

| cluster | offered | seed | committed | median | p99 | cross-shard p99 | CPU, µs | sync | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 × 3 | 4,000 | 1 | 3,863 | 14.5 | 29.2 | 31.7 | 1,962 | 0.58 | yes |
| 8 × 3 | 4,300 | 2 | 4,121 | 15.9 | 35.5 | 37.5 | 1,885 | 0.60 | yes |
| 8 × 3 | 4,300 | 3 | 4,123 | 15.4 | 34.6 | 37.2 | 1,847 | 0.56 | yes |
| 8 × 3 | 4,300 | 4 | 4,144 | 15.4 | 32.0 | 33.9 | 1,844 | 0.55 | yes |
| 60 × 3 | 3,300 | 1 | 3,171 | 14.9 | 31.8 | 36.9 | 3,548 | 1.88 | yes |
| 60 × 3 | 3,300 | 3 | 3,159 | 14.7 | 31.9 | 36.2 | 3,422 | 1.82 | yes |
| 60 × 3 | 3,300 | 4 | 3,172 | 14.7 | 35.7 | 40.3 | 3,506 | 1.85 | yes |
| 60 × 3 | 4,000 | 2 | 3,855 | 18.0 | 47.3 | 52.4 | 3,344 | 2.99 | no |

**At 8 × 3 there is a cliff**, with most of the machine idle. Runs of 5 s:

| offered | 4,000 | 4,360 | 4,760 | 5,660 | 8,000 |
| --- | --- | --- | --- | --- | --- |
| committed | 3,841 | 4,190 | 4,571 | 3,326 | 1,589 |
| p99 | 35.3 | 40.9 | 104 | no answer | no answer |

So the highest rate lies between 4,300 and 4,760, and beyond it the cluster commits less, not the same.

**At 60 × 3 there is a slope.** 180 logs share a disk, and a sync takes 0.4 ms at 157 a second, 1.8 ms at 3,300
and 3 ms at 4,000. The highest rate lies between 3,300 and 4,000, and 4,000 missed narrowly, so a comparison
that wants to be safe should use 4,000. During a surge this cluster committed 6,332 a second at a p99 of 54 ms.

**A wrong guess: that short runs would find the rate at 60 × 3.** No run of 5 s held, at any of nine rates from
4,000 down to 157: the cross-shard p99 stayed between 55 and 100 ms. A fresh cluster is slow for its first several
thousand bookings and then settles (seen in the series of a run at 1,000 a second, on a shared machine). The likely
cause is that a link is opened when there is first something to send, and 180 nodes have many pairs; this was not
isolated. Search with 60 s runs at this size.

## Faults

One short run each, at the rates above, with seed 0. The waits are p99 in the 5 s after the event, and after the
slash in the 5 s after it was undone. "Again" is the time until the shard commits again.

| fault | 8 × 3: run | bystanders | affected | again | 60 × 3: run | bystanders | affected | again |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| kill | 9 s | 36.9 | 40.2 | 31 | 15 s | 41.1 | 50.3 | 46 |
| pause | 18 s | **301** / 33.3 | 406 / 34.1 | 269 | 18 s | 34.3 / 33.5 | 168 / 34.2 | 189 |
| cut | 12 s | **223** / 25.3 | 283 / 26.9 | 251 | 15 s | 35.4 / 34.5 | 179 / 35.7 | 186 |
| stutter | 16 s | no result | | | 16 s | **80.9** | 196 | 189 |
| follower-kill | 7 s | 29.4 | 31.3 | 11 | 12 s | 41.5 | 47.5 | 31 |
| follower-pause | 11 s | 36.4 / 28.4 | 37.9 / 29.0 | 9 | 12 s | 42.8 / 29.9 | 49.2 / 31.9 | 15 |
| follower-wipe | 8 s | 30.6 | 32.1 | 12 | 12 s | 37.2 | 39.8 | 36 |
| shard-down | 36 s | **no answer** / **no answer** | no answer | 30,588 | 36 s | 35.3 / 29.6 | no answer | 30,106 |
| crash-all | 13 s | | everyone: 548 | 257 | 13 s | | everyone: 627 | 341 |

- As whole runs, only the three follower faults and crash-all at 8 × 3 held. The kill at 8 × 3 kept the two bounds
  in the table and had a p99 of 45 ms overall, yet did not hold, and the reason was not recorded. At 60 × 3 runs this
  short are dominated by the slow start (overall p99 of 53 ms or more), which also colours the numbers above.
  So neither rate has been shown to pass a whole 60 s run with a fault.
- **A paused leader stops everybody at 8 × 3.** The whole cluster committed 6 bookings in the first 100 ms, against
  the usual 410. The shard had a leader again after 269 ms, but bystanders waited over 50 ms for 1.7 s, because
  so near the cliff a backlog drains slowly. At 60 × 3 the same pause did not show in the bystanders' p99: at this
  rate few transactions are caught by it. Ten pauses in a row did show.
- With one shard down, 8 × 3 committed 759 a second over the whole run, and 60 × 3 committed 3,052.
- **Stutter at 8 × 3 tips the cluster over the cliff, and it stays there.** The run had not ended after 56 s and
  was stopped. Repeated on a heavily shared machine, it booked under 10 a second for the whole minute after the
  traffic ended, with every node up, and **failed its audit**: 1,987 unknown outcomes, 142 doubled bookings and
  2 false declines. Hundreds of transactions were still open while the audit read. After a restart, with no clients,
  they ended within seconds, and the `sold` counters of all 733 departures then equalled their taken seats (13,975).
  So the doubling seems to be the audit reading a database that was still changing; the two declines were not
  looked into. The unknown outcomes are real.

[`data/baseline-paused-leader.csv`](data/baseline-paused-leader.csv) has both paused-leader runs in
steps of 100 ms, from 1 s before the pause to 4 s after the resume at 5 s. Commits count when they were
acknowledged, and waits when the booking was due.

## Other traffic

| traffic | 8 × 3 at 4,300 | 60 × 3 at 3,300 |
| --- | --- | --- |
| hot-counters (8 s, 10 s) | 76 commits a second; counter reads' p99 671 | 4 commits a second; counter reads' p99 467 |
| surge (18 s) | 848 a second during it, and no recovery within the run | 6,332 a second at p99 53.6; under 50 ms at once after |

Most bookings got no answer in the hot-counters runs and in the surge at 8 × 3. Those are rates of collapse under
overload, not the highest that the baseline could hold with such traffic, which was not searched for.

## Message delays on real processes

`scripts/message-delays` starts 3 × 3 with `--delay 20ms`, commits transactions that read and write on two shards,
and divides the times in the nodes' logs by 20 ms. The pairs in conflict come through two different leaders, from
0 to 2 delays apart in steps of a quarter.

| from multicast to | expected | least | median | most | of |
| --- | --- | --- | --- | --- | --- |
| the outcome at the delegate, alone | 3 | 3.06 | 3.07 | 3.10 | 20 |
| delivery at both leaders, alone | 3 | 3.06 | 3.07 | 3.10 | 20 |
| the outcome, two in conflict | at most 5 | 3.05 | 3.08 | 5.12 | 108 |
| delivery, two in conflict | at most 5 | 3.06 | 3.08 | 5.12 | 108 |

What `--delay` adds to each link, as a median against the same cluster with no delay:

| `--delay` | 1 ms | 5 ms | 20 ms |
| --- | --- | --- | --- |
| a client's link (half a `PING`) | 1.055 | 5.089 | 20.107 |
| a link between nodes (a third of a commit) | 0.914 | 4.966 | 20.036 |

That is within 0.11 ms. It needs the idle machine: on one with a load average of 50, a lone commit took up to 5.4
delays and the script failed.

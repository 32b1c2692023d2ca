# Reads in two delays, again

Status: current.

**Problem.** On 180 real servers a read waited 6.2 ms for its leader's read index: 2.4 for the round, and 3.8 for a follower. That is a quarter of a booking.
[Witnesses](witnesses.md) had saved that once, and were removed because 60 × 3 on one machine collapsed. Waits are in ms, and CPU is the servers' µs for a booking.

| Option | Verdict |
| --- | --- |
| A lease | Ruled out. Fresh reads would depend on clocks |
| The client commits on an unconfirmed fare, since `REQUIRE` checks it anyway | Not built. It changes the job, and helps no other read |
| The client asks a follower, which tells the leader | Not built. Three delays, and as many packets |
| The leader answers twice, at once and when confirmed | Not built. It never reads again, but adds work to the leader, which sets the ceiling |
| **The client asks a follower itself** | Chosen. Only this can take two delays: a follower must speak after the read has begun |

## What is new

`multicast/src/witness.rs` has the rule and its argument. Keys have since got deadlines, and slots move, so each needed a condition. A term covers the origin and the epochs as well as the ballot.

- **One question serves all earlier reads,** and a follower has at most two unanswered. So questions cost the same at any rate above a few thousand reads a second.
- **Followers are asked in turn,** so a stalled one costs a read only the time until the next question. Sparse reads ask both.
- **A late witness makes at most one batch of reads go twice.** For the next 200 ms the leader confirms them all.
- A follower's frontend answers from a copy of the term, without a turn of its replica.

Only Skein's client does this. A node that forwards a stock client's read does not, and neither does a read that had to wait for a writer.

## What it gains by itself

`skein-lab fleet --shards 8 --duration 3s --sync 1000us`, seeds 0 to 2. The model charges nothing for a client's packets.

| | Median | Cross-shard p99 | Began again, % | Packets between nodes |
| --- | --- | --- | --- | --- |
| `--no-witnesses` | 15.1, 26.4, 15.2 | 38.3, 57.5, 53.2 | 0.24, 0.44, 0.28 | 2.3, 1.6, 2.0 |
| With them | 12.3, 19.7, 12.6 | 30.0, 44.0, 41.8 | 0.15, 0.23, 0.15 | 1.9, 1.4, 1.7 |

One binary with a switch, on 32 cores with 1 ms links, in runs of 6 s. The host withheld 2.5 cores from the runs at 100,000, and 0.6 from the others. All audits were clean.

| Shards, rate | Median: without; with | Cross-shard p99 | CPU | Generator's p99 lateness |
| --- | --- | --- | --- | --- |
| 1, 60,000 | 16.7; 12.4 | 23; 28 (of all) | 84; 85 | 1.8; 1.6 |
| 8, 30,000 | 16.5; 12.2 | 26; 21 | 309; 345 | 1.5; 1.3 |
| 8, 100,000 | 25.6, 24.2; 19.5, 19.2 | 109, 46; 41, 38 | 150, 141; 158, 156 | 4.9, 2.2; 2.0, 1.9 |
| 8, 135,000 | 28.3; 29.8 | 56; **187** | 131; 133 | 2.5; 3.0 |
| 20, 50,000 | 19.3; 17.1 | 42; **81** | 326; 365 | 5; 26 |
| 60, 10,000 | 26.8; **2,606** | 93; 6,097 | | 21; 1,430 |
| 60, 40,000 | 30.2; **6,975** | 136; 10,907 | | 37; 4,520 |
| 60, 70,000 | 32.2; **1,344** | 153; 7,299 | | 27; 2,228 |

**So 60 × 3 collapsed again,** although I had taken repeated reads for the cause, and had bounded them. The generator fell behind: its threads were nearly saturated already, and where no two reads
share a packet, witnesses cost a client half as much again (36 µs against 23, at 16 shards).

So a leader asks for witnesses only if its host has a core for each node, or holds just one shard. A client that is short of CPU can decline with `without_witnesses`.

On a later build and another such machine, three runs each had medians of 15.8, 15.4 and 14.7 at 100,000 a second, and 13.4, 13.1 and 12.9 at 60,000. They had no control.

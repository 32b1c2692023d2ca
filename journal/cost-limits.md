# What a transaction may cost

Status: current.

## The problem

Every bound in a node counted bytes of log or of input. But `EXPIRE` on a string of 1 MiB is 30 bytes in the log, and a megabyte in the
store. An outside test sent 30,000 such commands, and the replicas aborted with 4 GiB of unsaved rows, and again at each restart, for the
replay did the same. The same test found single transactions that held a shard for up to 80 s. I repeated one: a block of 9,000 `APPEND`s to
one key made an unrelated `SET` wait for 10.0 s, through seven elections.

## Removing causes

| Cause | Now |
| --- | --- |
| Each step read its record from the store again | A part reads a large record once |
| `APPEND` copied the whole value | It grows in place |
| A hash's page held its fields whole, and could be 64 MiB | A field of over 512 bytes has an overflow record. A page has at most 256 entries |
| A small row could share a table's block with a large one | A large row begins its own block |
| `MATCH` took the pattern's length times the name's | A bit-parallel automaton, linear in the name |
| A scan copied all unsaved values, under a lock | It copies their headers |

## A limit, and a throttle

What is left is real work, and only running a part shows how much. So a part is metered as it runs, and fails past 32 MiB. The meter decides
verdicts, so it must not see anything that can differ between a vote and its delivery. Two things can: the digits of a counter, which
commuting adds change, and whether the store still has a forgotten token. Neither counts.

A limit on each transaction does nothing about thousands of them. I weighed three ways to keep those from cheap requests, and built the last.

1. **Estimate the cost when the keys are prefetched.** The estimate is stale whenever a pipeline first makes a value large and then reads it.
2. **Run expensive parts on other threads.** The overlay would have to be shared, and every booking would pay for that.
3. **Run with a small allowance, and queue what gives up.** Running changes nothing until its writes are taken, and the store can tell
   that a record is large without copying it. So a failed attempt is cheap, and the choice is exact.

The leader logs each delivery's cost. Every replica paces its store and its checkpoints by that, which also bounds a replay. All of this lies
above the storage engine, which need only be able to skip a large record.

One transaction at a time, on three replicas and a machine at a load of 25:

| Transaction | It took | An unrelated `SET` waited |
| --- | --- | --- |
| 9,000 `APPEND`s to 1 MiB | 30 ms | 6 ms |
| 10,000 `HEXISTS` of a missing field, whose page has 60 fields of 1 MiB | 35 ms | 13 ms |
| The same of 30 of those fields: too expensive | 68 ms | 35 ms |
| `EXPIRE` of 16 keys of 1 MiB | 15 ms | 14 ms |
| Eight `SET … GET` of 1 MiB | 146 ms | 63 ms |
| `MSET` of 10,000 keys of 800 bytes | 92 ms | 60 ms |
| `HSET` of 10,000 fields into a hash of 50,000 | 69 ms | 39 ms |
| `HGETALL` of those 60,000 | 127 ms | 33 ms |

## What the fuzzer found

I thought that this was most of the work. The first two minutes of `skein fuzz` then had five elections and a wait of 3.6 s.

| Finding | Fix |
| --- | --- |
| One connection with 16,384 `ASYNC` units took all of the delegate's room, and filled the link to the leader | Floods wait at the door once 2,048 requests are under way at a shard. Sparse requests queue apart |
| Each of eight doors had the whole budget for clients' buffers, and a waiting request took far more than it counted for: 2.4 GiB resident | One budget, and a limit on the number |
| A link was read 256 KiB a turn, so a large frame took dozens of turns, with small messages behind it | A frame is read to its end |
| Sorted vectors for a hot key's queue, its thresholds and the ended transactions: turns of 480 ms | Trees and chunks |
| Prefetching copied large values, and decoded pages, under the store's lock and without a budget: a turn of 2.2 s | Neither under the lock; 1 MiB a turn |
| A thousand steps on one small record counted as cheap | Steps are charged too |
| 2,000 connections asked for the slot map 16,384 times each, and all were answered in one turn | Eight for each connection, 64 a turn |
| A leader took its own long turns for a sick machine, and handed over the lead | Its processor time is no stall. Estimating that from the cost, my first attempt, left out too much |

The simulator found one mistake of mine: the rest after expensive work could be longer than a request may wait, so that a flush never got
through. It is now capped.

## The first long run, which failed

2 × 3 nodes with `--memory 256MiB` and a limit of 2 GiB resident, from seed 1000, on 32 cores that other builds and tests shared. Three earlier
attempts I stopped within four minutes, each at a finding above. The fourth was meant to last 30 minutes, and **ended after 23, when a node
reached 2.3 GiB**.

| | |
| --- | --- |
| Rounds, attacks, sent | 324, 569, 885 GiB |
| Crashes, malformed replies | None |
| Unrelated requests | 1,840,628, all answered; 23 refusals on the way |
| A round's longest unrelated wait | Median 68 ms; over 250 ms in 32 rounds; at most 2.0 s, or 2.3 s behind `FLUSHALL` |
| Campaigns, changes of leader | 14, 11 |
| Disk | At most 3.4 GiB |

I sampled the kernel's scheduling statistics of the event loops meanwhile. In the second before nine of the changes of leader, the old leader's
loop had waited for a core for 46 to 76% of the time, with about 65 threads runnable. The nodes' own doors, up to 48 of them, are much of
that, so it is not only others' load. The other two changes gave the lead back to a first replica, after no long turn. Of the 32 slow rounds, 24 had a
loop starved by 40% or more, one had a slow disk, and seven had neither. The worst of those is seed 1184.

The memory went in seed 1323, which alone takes a node to 1.9 GiB: 300 connections queue `COMMAND DOCS` with replies of megabytes. The node drops
nearly all of them, as it should, so I suspected freed memory that the allocator keeps.

Five more minutes from that seed, on a fresh cluster and with the store by then compressed, had no election, a longest wait of 562 ms, three rounds
over 250 ms, and a peak of 1.9 GiB.

## What I changed after it

These are single rounds on a fresh cluster, on a machine at a load of 25 to 60, so only large differences mean anything. By then the delegates'
windows followed the delay, and keys' queues were bounded.

**The memory was the allocator's.** Seed 1323 took a node to 1,320 MiB, and to 595 MiB with the allocator told to give freed memory back at once. We keep it for
up to 30 s on purpose, because touching a new page is slow.

| Option | Peak in seed 1323 | |
| --- | --- | --- |
| Keep nothing | 595 MiB | Every thread would pay for page faults, under ordinary load too |
| Give it back when the node is 64 MiB past the most that it has ever needed | 1,044 MiB | I measured the need just after giving back, when a flood has already made new garbage, so it can creep up without limit |
| Give it back every 10 ms while the node is above twice `--memory` plus 256 MiB | 820 MiB | Other floods stay above that, and would fault their pages in again and again |
| **The same, plus 512 MiB** | 1,070 MiB | Chosen. Below the ceiling nothing changes |

This bounds what is kept, and not what is in use, which the budgets for clients, requests and the log bound.

**Seed 1184** no longer waited for 2 s: 105 ms with the new windows alone, and 106 to 571 ms in five more rounds during the changes below. So I left the leader's
queue as it is, and went through the other slow rounds of that run.

| Seed | Cause | Fix | Longest wait, elections |
| --- | --- | --- | --- |
| 1219 | `HDEL` of 9,999 fields under a key of 800 bytes has a step for each field, and each step carried the key: 8 MB on the links and in the log, from a command some fifty times smaller | A run of steps shares a long key, in memory and encoded. A request is encoded only once it is admitted | From 0.5–4.4 s and up to 5, to 0.2–0.3 s and none |
| 1165 | While any key had a window, the delegate sorted the thousands of keys of each waiting bulky request, at every sweep: turns of 280 ms | It first sees whether the request must wait anyway | From 1.2–1.9 s and 1 or 2, to 0.1–0.5 s and none |
| 1209 | A flood left the event loop's thread only once that had used half a core for 100 ms, which a starved thread never does | It leaves in its first turn. The other doors run at nice 10 | Clients' work fell from 12% of the loops' samples to under 1% |

My wrong turn: I made the last change for seed 1219, because a profile showed over half of the event loop's time in parsing. That was an artifact: `perf report --comms`
merges all threads' samples unless it also sorts by thread. Neither the move nor the priority cured that seed, and I have not measured the priority's gain by itself, nor
what any of these changes cost bookings.

## The second long run

The same settings, from seed 1000, on a machine that other builds loaded. It was **cut off after about 20 minutes, when the machine was shut down, and its
record is lost.** What I had noted by then: no crash, a peak of 1,399 MiB, 6 elections, and about 14 rounds with an unrelated wait over 250 ms, the
worst of 2.7 s.

## What I changed after that

From here on the six nodes and the fuzzer had 16 cores to themselves, and shared the disk. A fresh start from seed 1000 had 4 elections and 6 slow
rounds in its first 55, so I stopped it. A temporary build then logged an unrelated request's age at each stage, from door to door, and I went on to seed 1251 with it.
Each figure is a single round, and those after a fix include the other fixes.

| Seed | Where the request waited | Fix | Longest wait, ms |
| --- | --- | --- | --- |
| 1009 | 125 ms in the leader's lobby, and 150 among the transactions that were ready for a vote, which got no time until the lobby was empty | A request carries its sparse mark to the leader, where both queues have a passing lane. Half of a turn is kept for the second | 333 → 110 |
| 1010, 1015 | At a door. A busy event loop sent all its clients to the door that had the flood, with a low priority and turns of 200 ms | Floods start at the third door. The second has normal priority, and sparse clients are sent back to it | 409 → 117, 268 → 164 |
| 1014 | 100 ms on the link each way, which was read 256 KiB a turn | A link is read for up to 1 ms | |
| 1014 | Each step of an `HSET` copied a page of 256 fields and added up its size, which the meter does not see | A page changes in place, and keeps its size | |
| 1014 | It was refused, for the flood had overshot the admission lines' memory | 64 KiB are kept for sparse requests | 557 → 83 |
| 1024 | Behind one `FLUSHALL`, which waited in the throttle behind the last round's work | A flush goes first there, and throttled transactions in its way are abandoned and retried | 304 → 69 |
| 1121 | An election. Heartbeats waited while the link thread decoded | That thread sends before it reads, and after 5 ms the other links get one read each | 294 → 313, no election |
| 1154 | Two elections. Transactions of 7 MiB made turns of 140 to 260 ms, spent in copies and page faults | A follower that has just sent or received over 2 MiB waits longer for its leader, by the time that takes at 32 MB/s | 1,769 → 600, no election |

My wrong turn: I first read each link eight times a turn, whatever that took. It made the leader's turns longer, and probably caused the election in seed 1121.
No test holds the changes to the links, which are a matter of time. Only the fuzzer does.

## The third long run

The same settings, from seed 1000, for the whole 30 minutes. **No node crashed, no shard held an election, and every unrelated request was answered. But six rounds of
427 had a wait over 250 ms, so `skein fuzz` reports a failure.** Steal time was 0.1%.

| | |
| --- | --- |
| Rounds, attacks, sent | 427, 750, 1,064 GiB |
| Peak memory, disk | 1,278 MiB, 2.0 GiB |
| Unrelated requests | 2,914,688; 177 refusals on the way, all in one round |
| A round's longest unrelated wait | Median 44 ms, 90th percentile 112, at most 704; 575 behind floods of `FLUSHALL` |

| Seed | Wait, ms | The control's longest sync, ms | The round |
| --- | --- | --- | --- |
| 1121 | 313 | 6 | `EXISTS` of 1,000 long keys, on 300 connections |
| 1154 | 600 | 30 | Blocks of 7 MiB, on 300 |
| 1212 | 389 | 25 | Blocks of 7 MiB, on 2,000 |
| 1301 | 704 | 36 | `EXISTS` of values of 1 MiB, on 300. The wait was a run of refusals as overloaded |
| 1392 | 497 | 27 | It began with a `FLUSHALL`. I have not shown that this is the cause |
| 1395 | 282 | 11 | Blocks of 10,000 conditions on values of 1 MiB, on 2,000. No core was idle, and one save took 216 ms |

The control syncs beside the nodes, so the disk explains none of these. I traced only the first two, in earlier rounds: the request waits behind large frames on the links.

The run was made before the two-step failure detector and the late votes for keys that are read often were merged. That detector gives a busy leader
300 ms, which may make the longer wait after large requests needless. I have not measured what the changes since the second run cost bookings.

A fourth run, of 95c9e4b with those merged, on 16 cores at 0.1% of steal time, was much the same: **no crash and no election in 30 minutes, and 10 rounds of 430 over 250 ms.** Six of those were under 300 ms. The others were
356, 383, 457 and 645, and the longest had been refused once as overloaded. The peak was 1,186 MiB.

## The price

Bookings at 25,000 a second on 2 × 3, old and new side by side on a machine at a load of 65, took 100, 108 and 103 µs of server CPU before,
and 105, 113 and 107 µs after. That 4 to 5% includes the other changes of the same days. By the profile at least a third of it is the metering and the
throttle. I then trimmed those a little, and two more pairs gave 128 and 128 µs before, and 132 and 133 µs after: 3 to 4%.

## What is not solved

- Small requests share a link with large ones, and the event loop or the link thread copies each large one several times. Transactions of megabytes through
  every node at once can so delay others for over half a second. That would take a second connection for bulk.
- A sparse request can still be refused at its delegate during a flood, as in seed 1301. I have not found by which bound.
- A door parses and refuses a flood as fast as it can, which takes cores from the event loop even at a low priority. Slowing a refused
  connection might help; I have not tried it.
- `EXISTS`, `DEL` and `EXPIRE` pay for a value that they do not need, and `HEXISTS` for a large field that exists. That would take a record's header stored apart from its value.
- The rate of 512 MiB a second is fixed, and not measured on the machine.

# The busiest leader's one thread

Status: current.

**Problem.** At 8 shards one shard is home to 31% of the bookings, and one thread of its leader orders them all. With
conflict-aware delivery, that thread was 80 to 90% busy at 60,000 bookings a second while most of the machine idled. At the end
it is still the limit. This is the record of pushing it from about 50 µs for each of its bookings to about 27.

Profiles are from `perf` on virtual machines, some of them shared. One machine's figure for one build varied by 20% from hour to
hour, so only differences between runs made back to back mean much.

## The wrong guess

I estimated 15 µs by counting instructions. The profile was flat, and what stood out was not work but *first touches*: finding a
hash-table row that had been inserted 4 ms before took 230 ns. On these machines a thread that sleeps comes back to cold caches.
Parsing 600 bytes of RESP took 0.5 µs; looking up nine keys took 2. So the cost is the number of cache lines touched, times the
number of separate moments at which they are touched.

## What was tried

| Change | Commit | Effect on that thread |
| --- | --- | --- |
| Keys and values of up to 38 bytes inline; a logged part stays encoded until it is run | 83f1c4d, a8385fa | Allocation and decoding left the top of the profile. Server CPU for a booking, with the pacing of the same hour: 245 to 165 µs (shared machine) |
| One row for each key in use, shared by the conflict table and the unapplied writes: 16 hash lookups for a booking instead of 90 | 6fdf439 | 2 × 3 at 30,000 a second: from saturated to 84% |
| A thread of its own for clients, which also fetches keys | e530ca6 | 84% to 64%; total CPU up from 127 to 137 µs |
| A lone transaction is run as it is proposed, while its keys are in the cache | 18c24f4 | **None that could be measured** at 2 × 3 (57.5% and 59%). Kept: it replaced two other special cases, and such a transaction no longer holds its keys for a round trip |
| The door cuts and encodes the transaction | b77c1e4 | About 7 points of the profile moved to the door |
| The leader keeps its own entries instead of decoding them again | ec85f79 | 9.6% of the profile to 6.0% |
| The door frees what it allocated | e5b0c76 | About 3 points moved to the door |
| Whole-program optimisation, and one code unit | 4897cc8, removed in d82abc3 | No gain above the noise (p99 at 125,000 a second: 53, 335 and 76 ms against 143 and 44), and a build of 175 s instead of 30 |

The simulator failed 20 seeds of the first 3,872 after the fourth change. The protocol was right and the checker was not: it had
assumed that some node *learns* an outcome before any replica *applies* it. The mended checker had a model review.

## Stalls

At 20,000 a second the p99 of single tenths of a second went to 200 ms at every checkpoint, with both the door and the loop
stalled for 15 to 80 ms. A first touch of a page cost 1.6 to 8.4 µs there, so a transparent huge page cost milliseconds. Two runs
of 20 s, back to back:

| Allocator | p99 | Longest stall of a thread |
| --- | --- | --- |
| With huge pages | 85 ms | 83 ms |
| Without | 48 ms | 15 ms |

## Where that left it

The loop is 90% busy from 90,000 a second on, its batches growing with the load, and the door is at 75%. Runs of 6 s hold 125,000;
runs of a minute do not, because the door's lookups get dearer as the data moves into tables, and every dip in the machine's speed
then builds a queue. What is left of the loop, in percent: store lookups 11, the table of rows 12, claims 10, running the steps 12,
the ledger 6, the delegate 8, peers 9. No single item is worth more than a tenth.

Considered and not built: handing the records that the door has fetched to the loop (about 5% net, and a new rule about when
they are stale), and splitting a shard's keys among several threads (which is what more shards are for: at 60 shards the busiest
has 6,250 a second).

## The second pass: I had guessed wrong again

"No single item is worth more than a tenth" was true, and "about 5% net" was not. The items had one cause, which is that the loop met each key
five times, in four different tables. These profiles are of 4 × 3, whose busiest shard has the load of 8 × 3's at twice the rate. Compilers ran on the
machine's other half, so the replica's work is given beside that of the followers' appliers, which did not change.

| Change | Commit | Effect |
| --- | --- | --- |
| The door passes on the records that it has fetched; and a lone transaction claims only those keys that somebody else has claimed, which is two of its seven | 9aa973b | At 50,000 a second the replica's work fell by a third. The median went from 21.5 to 17.1 ms and the p99 from 37 to 24, in a pair of runs of which the second also had a faster machine |
| Ended transactions in a sorted list for each delegate, attempts in a hash map, and no filing of a proposal whose delivery is the next entry | 6747704 | The ledger and the delegate went from 14 to 10 points of the profile |
| Touching a batch of requests, and a batch of rows, before using them, so that the cache misses overlap | not kept | **Nothing**: 87% busy with and without, in two pairs. What it saved in one place it spent in the other |

The rule for staleness turned out to be one line. A fetched record is as good as the store unless a write that it may have missed has left the
leader's rows since, and the leader knows the last block that has. Without a little lag in dropping rows, every pass of the applier would
spoil all the requests then in line. The simulator catches the rule's absence (`StaleFetchTrusted`) by its fortieth seed.

My first lag was one pass of the applier, and that was a trap. At 130,000 a second a short backlog made the fetches too old, the loop went back to the store (13% of its profile),
and so the backlog grew. Rows now stay for as long as requests that were fetched before them keep coming, and those lookups are gone from the profile under a backlog too.

The rate that held rose far less than all this promised. The reason was [elsewhere](interrupts.md).

What is left of the loop is flat: running the steps 12, rows 12, claims 9, peers 9, the ledger 5, the delegate 6.

## The third pass: where the rows lie

4 × 3 at 35,000 a second on 12 cores, in runs of 6 or 7 s. The machine was shared, and the data was in memory. One build's event loop took between 50 and 63% of a core from run to
run, so each change was judged by its share of that thread's profile, which is steadier.

The rows were 15% of the thread, and most of their samples fell on the first touch of a row or of its place in the index. A slab hands out the slot that was vacated last, so after
a while one booking's rows lay anywhere.

| Change | Effect |
| --- | --- |
| A new row takes the lowest vacant slot, so that a booking's rows are neighbours; and a key is hashed in one step. The two were not measured apart | The rows went from 14.8% of the profile (13.6 to 16.0 in seven runs) to 12.9% (12.3 to 14.3 in seven) |
| The index holds 4 bytes for a row instead of 16 | 11.4% (10.8 to 12.3 in three) |
| Searching the ended transactions from the newest backwards (not kept) | **Nothing**: a little over 1% with and without |

In seven alternating pairs without the profiler, the loop was less busy with the two changes in six, and the medians were 57.1% and 53.4%. The profile accounts for about half of that gap, so
3 or 4% is the figure to believe. Server CPU for a booking did not change by more than the noise (medians of 125 and 122 µs, lower in four pairs). The highest rate that holds was not measured.

Looked at and not built:

- Handing a transaction its rows instead of finding them again: the lookups made while its steps run are 2.4% of the thread, and most of that is the row's first touch, which would remain.
- A shorter way from the delegate to its own scheduler: what shows there is the first touch of what the door's core has written, and not the queues in between.
- Fewer copies of blocks: nearly all are made by the links, which a loop near its limit lends to another thread.
- A decoder of our own for parts: unpacking is 17% of an applier, which is about 3% of all the servers' CPU, and only some of that could be saved.

## A model review

It read the rule that a delivery reuses the run of its vote, and found nothing. Between the two only adds reach the part's keys: a script takes no key on which a vote is out, and another timestamp, date or verdict discards the run.
No case was staged for this rule alone.

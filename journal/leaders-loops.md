# The leaders' loops: fewer moves, one run, and warm caches

Status: current.

**Problem.** The leaders' event loops took about 60 µs for a booking at 4 × 3, and the busiest of them caps the whole cluster.
[Two earlier passes](hot-leader.md) had left a flat profile. The aim was 25 µs.

## Measuring on a machine with a load of 50

Two runs of one binary differed by 30%. So I wrote `crates/protocol/examples/loop_cost.rs`, which drives a whole cluster in one thread and
in virtual time, and counted its leaders' turns with callgrind (8 × 3 at 100,000 a second, a last-level cache of 1 MiB). The counts repeat
exactly. It has no kernel, and its requests come from the same core, so its times are less than half of a node's.

| For one booking, all leaders | Instructions | Cache misses |
| --- | --- | --- |
| Before | 70,200 | 515 |
| Transaction table in flat tables; a serializer that inlines short numbers | 65,900 | 492 |
| The other six changes below, together | 57,800 | 427 |

I did not build those six one at a time. These are the inclusive counts of the functions that each touched, before and after.

| Change | Instructions | Misses |
| --- | --- | --- |
| The transaction table: a hash table for open ones, and ended ones in chunks with one buffer each. Followers gain as much | 5,050 to 2,320 | 38 to 26 |
| A serializer that pushes numbers of one or two bytes | 6,350 to 5,880 | |
| The delegate: windows in an array, attempts in boxes (`submit`) | 4,170 to 3,160 | 29 to 23 |
| The last drop of a request is its frontend's, and a read's outputs are moved (`on_outcome`, `on_read_reply`) | 3,550 to 1,930 | 50 to 20 |
| A message is 104 bytes and not 192, and a queued effect 112 and not 352 (`memcpy`, which the other changes cut too) | 7,390 to 3,750 | 154 to 89 |
| A part's rows are looked up once (`find`: 25 calls to 11.5) | 2,540 to 1,160 | 14 to 10 |
| The delivery reuses the vote's run (`certify`) | 5,420 to 3,430 | 28 to 25 |
| The learner keeps evidence out of its table, and ids hash as two words (`hear`) | 3,270 to 2,600 | 33 to 28 |

The fourth row overstates the gain: frontends already kept their requests, and only the example did not. That flatters the totals too, by about 900
instructions and 30 misses.

## Running a part once

A vote holds the lock, so its run is still right at the delivery, except for counters that other adds have passed. Reusing it only if no
row had changed would have missed most home parts, because a popular train's count changes all the time. So the adds are made again on the
present values. Appliers still replay every part and check its verdict, so a part now runs four times and not five.

**My first version was wrong,** and seed 639 showed it. A part may flush and then add. Its claim is a counter's, but the add counts from
nothing. Parts that flush are no longer kept, and `KeptRunAddsToAFlushedCounter` is that bug.

## The wrong guess, for the third time

I began by counting instructions, although [the earlier entry](hot-leader.md) says that they are not the cost. After those changes a real loop was still three times
as slow as the example. Its samples sat on first touches: of a request that a frontend had written, of a vacant row, of a free block, and at each
atomic count, which waits for all earlier stores. So the loop now [warms](../crates/protocol/src/replica/warming.rs) the next 16 items of each
queue, one pointer deeper in each pass. That *adds* instructions: the example went to 61,900 with it and the other work of that hour.

These are real clusters, each pair at the same time on one machine, for 6 s of a 12 s run. The figures are µs of the event loops for each booking of the
whole cluster. The followers' loops show how far the two sides of a pair differed by chance.

| Change | Shape | Busiest leader | All leaders | Followers |
| --- | --- | --- | --- | --- |
| Warming, by itself | 4 × 3 at 25,000 | 13.7 to 10.6; 14.2 to 13.3 | 39.4 to 34.6; 40.8 to 40.4 | 18.6 to 17.4; 19.1 to 21.6 |
| | 1 × 3 at 40,000 | 13.6 to 11.2 | | 5.2 to 5.4 |
| Sweeps skip young transactions, and the rows get an index that can be warmed. The second build also had others' changes to scripts | 4 × 3 at 25,000 | 15.1 to 14.7; 16.5 to 15.6 | 46.3 to 46.2; 51.3 to 49.8 | 26.2 to 27.5; 29.7 to 29.8 |
| All of this entry, with the same hours' changes to pacing, the allocator and the executor | 4 × 3 at 25,000 | 16.9 to 12.9; 15.3 to 13.1 | 48.2 to 35.5; 44.4 to 34.4 | 22.9 to 12.1; 22.1 to 11.7 |
| | 1 × 3 at 35,000 | 12.7 to 9.7 | | 5.7 to 4.5 |
| | 4 × 3 at 20,000, as a script | 19.9 to 15.1 | 57.3 to 44.1 | 23.7 to 13.1 |

The third row is hardly above the noise. I kept it because the profile agrees: the sweeps were 1.6% of the busiest loop, and 5% in a backlog, and
removing rows fell from 2.5% to 0.8%. Two more changes were not timed by themselves. A lone transaction is checked against the locks without entering
them, which took it from 1,100 instructions to 470. And an empty queue starts again at the front of its buffer.

**The aim was missed:** the leaders' loops fell by a quarter, to about 35 µs, where 25 was wanted. Larger batches help. In single runs at 40,000 a second, the
busiest loop was 63 to 65% busy before the warming and the allocator's change, and 37% at the end. None of this was measured on a quiet machine.

## Not built

The first and the last [have been since](batched-bookkeeping.md).

- **One multicast for a turn's bookings with the same destinations.** Its members would share their locks' lifetime and their abandonment. It saves only
  the messages and the learner, which were about a fifth of the instructions (estimated), and nothing at 60 shards, where such a batch has one member.
- **Forgetting by a watermark.** A shard could answer with its table's highest timestamp and its open transactions, in place of a list of ended ones. I
  estimated 2% of the instructions, for a new rule that must also hold across an unsafe recovery.
- **A hand-written codec for entries and evidence.** Postcard is a seventh of the instructions, but its samples were few on a real loop.
- **Local reads that bypass the delegate.** About 6% of the instructions, but a second path around the windows and the deadlines.

## What is left

On the busiest loop at 4 × 3: the kernel 16%, the overlay 9, warming 7, copying 6, the allocator 4. A booking still touches about 400 cache lines on the
leaders, so the next gain is in smaller records: a claim is 80 bytes, a key's locks about 190 and a row about 150. At 20 × 3 half of a leader's loop is the
kernel, mostly wake-ups and packets, and no function of the protocol is over 1%.

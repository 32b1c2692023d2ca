# Cheaper lookups

Status: current.

**Problem.** Looking keys up was 35 to 40% of the busiest door's time, and most of every applier's. It grows as tables pile up. A booking
looks up two keys that do not exist and two accounts picked at random, and each asks up to a dozen runs.

The profile showed next to no computing, only cache misses in a row: the indexes of the rows in memory, the locators, a second line of a locator, the list of
blocks. Each stripe's lock keeps the processor from overlapping one key's misses with the next's. Releasing it also waits for the row just written, whose line was never in the cache.

## What was done (99e1d11)

`crates/storage/examples/load`, one replica with 5 million riders at 47,000 bookings a second for 40 or 45 s, flushes and merges included. The machine was shared. The figures of one
column ran at the same time, and only they should be compared. They are µs of CPU for a booking, and each row adds to those above.

| | First | Second | Third |
| --- | --- | --- | --- |
| Before | 20.4 | 19.8 | 19.2 |
| An index of our own, whose lines can be asked for ahead; the same for the end of each buffer | 18.0 | | |
| Ten bookings' keys take each step together | 17.6 | | |
| A locator's next line is asked for with the first, and its tags are compared all at once | | 17.0 | 15.9 |
| At most ten rows in a block (**chosen**) | | | 15.2 |
| Huge pages, in place of the last row (not kept) | | 16.3 | |

The median time of a batch of 50, which leaves out flushes and merges, fell from 770 to 540 µs. I had expected most from taking keys together, and it gave
the least: 0.4 and 0.7 µs in two trials. The processor can follow only so many misses at once, and one key's dozen locators already came close. An index of our own and the locator's
next line had both been [tried before](storage-engine.md), and had gained nothing then.

Huge pages stay off because of [their stalls](hot-leader.md). Smaller blocks make more files, since a table has at most 65,536 blocks.

What is left is mostly the two reads from the system's cache, and one or two lines for each run. Fewer runs would take more rewriting, on the disk that the log needs.

## Six minutes at 100,000 a second

8 × 3 on a 32-core virtual machine (AMD) that ran nothing else, at 4f974a0. One run, with a clean audit. Shares of a core, over 12 s:

| After | Busiest applier | Busiest door | Busiest event loop | All flushes and merges |
| --- | --- | --- | --- | --- |
| 12 s | 34% | 51% | 81% | 157% |
| 1 minute | 41% | 60% | 88% | 191% |
| 3 minutes | 52% | 63% | 89% | 111% |
| 5 minutes | 48% | 61% | 87% | 110% |

So lookups get dearer for two or three minutes, and then no more. The run **did not hold**: its p99 was 133 ms. The slow moments did not follow the flushes and
merges, and until the last 12 s hardly a turn of a door or of an event loop took more than 15 ms. I put them down to an event loop that was 87% busy. Two more things showed:

- Every 36 s, saves stalled for 0.4 to 0.9 s summed over the nodes, and the host withheld more processor time. Nothing in Skein has that period.
- In the last 12 s saves stalled for 35 s in all, and bookings were refused. I did not find out why.

The 36 million bookings left 46 GB on the disk. Ten minutes at 150,000 a second would need about 115 GB.

## A model review

It read the ring of cached rows, and found no way to an outdated one: a write and a fill hold the same lock, and a fill is dropped if written rows have left memory since its miss. Nothing was staged for it.

# A sale's first seconds, and 185,000 a second

Status: current. **185,000 [did not hold again](figures-of-0.4.0.md#runs-of-60-s)** with the release build, in three runs.

**Problem.** 200,000 bookings a second [had missed three times](full-machines.md#the-final-runs) on one machine, with bookings unanswered. Even 180,000 missed at 10 × 3, by one burst from 1.3 to 2.7 s.
In that burst the stores' flushes took 5 cores, against 2 later. The 3 million riders that had just been loaded lay in the memtables, and all 30 nodes flushed them at once, under the sale.

**Result.** A store now saves such rows in the lull after them. **185,000 held for 60 s at 10 × 3,** once through a kill and once through a pause. **200,000 is still missed,** in [all five runs of 60 s](#runs-of-60-s).

The runs had 32 virtual EPYC cores that include the generator, 1 ms links and a release build, whose compiler profile was not recorded anew. They were on three such machines, A to C. Waits are in ms, and CPU is the servers' µs for a booking.
Each was made once, and every audit was clean.

## The number of shards

50e253c8 on machine A, at 200,000 for 25 s, which has only 1.25 million riders. None held.

| Shards | CPU | The busiest loop, % of a core | Median | Typical p99 | Cross-shard p99 |
| --- | --- | --- | --- | --- | --- |
| 8 | 94 | 86 | 26.8 | 39 | 54.8 |
| 9 | 98 | 81 | 28.1 | 40 | 77.3 |
| 10 | 99 | 75 | 27.2 | 39 | 63.2 |
| 11 | 100 | 69 | 29.1 | 42 | 66.9 |
| 14, for 20 s | 103 | 59 | 29.2 | 43 | 63.9 |

At 8 shards the busiest loop has no slack, and a slower minute of the host is enough to leave it behind for good. From 11 on the nodes outnumber the cores, so the busiest shard has [no witnesses](two-delay-reads.md), and at 11 nearly every change of fare made a burst.
So I chose 10. On that machine 180,000 also held for 25 s at 8 × 3, with 47.1, and missed in the machine's first run.

## The rule

- A store with 50,000 rows unsaved takes a checkpoint once it has had no write for 200 ms. It used to wait for 10 s.
- That puts all stores in step, and their next flushes took 4 cores together. So each takes its next checkpoint at a random size, from 8 to 32 MiB.

**This helps only where a lull comes between a load and a sale.** The benchmark has one of a second. A sale that opens over 10 s after the load, or during it, gains nothing.

10 × 3 at 200,000 for 10 s with 3 million riders, on machine B, in this order. The new build also had [paced huge pages](patches/paced-huge-pages.patch), and lacked the rule's second half.

| Build | Tenths of a second with a p99 over 50 | Median | Cross-shard p99 | CPU |
| --- | --- | --- | --- | --- |
| c0cfa6a7 | 56 | 33.1 | 444 | 107 |
| New | 15 | 25.9 | 56.3 | 103 |
| New, with the rule switched off | 42 | 30.4 | 377 | 105 |
| New, with 8 threads in the generator, not 11 | 13 | 26.3 | 57.8 | 100 |
| c0cfa6a7, five minutes later | 82 | 37.9 | no answer | 110 |
| New, likewise | **75** | 38.3 | **no answer** | 110 |

The last row fell behind from 2.6 s on, with the first flushes after the lull. That is why the rule has its second half. **No run shows that this half gains:** with it, two runs at 200,000 still had bursts from 1 s to 2 or 3 s.

My first form went by bytes, and a simulated test of repairs failed, whose peers must not take a checkpoint between writes of large values. A flush's time goes by its rows, so the rule now does too, and that test is unchanged. All runs here had the first form.

## Smaller changes

| Change | Gain alone |
| --- | --- |
| The generator gives a thread 60,000 requests a second, not 40,000 | 2.5 µs of the generator's 19, and 3 of the servers', in the one pair above. Traffic and accounting are the same. |
| The log's compression takes no match under 6 bytes, and has a larger table | 6% of its time and 0.5% of its bytes, on recorded frames |
| An index that is cleared keeps room for only as many rows as it had. After a load it had been four times too large | Not measured alone |

## Runs of 60 s

Machine C had touched 64 GB of memory beforehand, and ran all of the above with 8 threads in the generator.

| Machine | Shards | Offered | Fault | CPU | Median | Cross-shard p99 | Held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| B | 10 | 200,000 | | 98 | 26.2 | 52.2 | no |
| B, with fewer threads in the generator | 9 | 200,000 | | 92 | 25.6 | 60.8 | no |
| B | 8 | 200,000 | | 103 | 35.5 | no answer | no |
| C | 10 | 200,000 | | 98 | 28.6 | 68.5 | no |
| C, for 30 s, with all threads in `SCHED_BATCH` | 10 | 200,000 | | 99 | 27.1 | 48.3 | yes |
| C | 10 | 185,000 | A kill | 99 | 25.7 | 44.7 | **yes** |
| C | 10 | 185,000 | A pause | 99 | 25.9 | 49.1 | **yes** |
| C | 10 | 200,000 | | 98 | 27.2 | 272 | no |

At 185,000, 177,707 committed a second. The bystanders' p99 was 38 after the kill, 37 after the pause and 40 after the resumption. The affected's was 94, 170 and 41. No run at that rate was without a fault.

**The four misses at 9 and 10 shards each had a late burst that I did not trace,** at 53 s, at 35 s, from 32 s on, and at 30 and 58 s. One shard at 45,000 a second started no merge in 60 s. The row cache takes no absent seats, and no scrub is due so early.
The hosts reported next to no steal. The run with `SCHED_BATCH` ended before any such burst would have come, so it shows nothing about that class.

## Bytes to disk

`scripts/bytes-written --shards 2 --rate 45000 --duration 40s` ran for both builds at once on machine C.

| | Log | Zeros | Flushes | Other | Together |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1,061 | 123 | 1,167 | 61 | 2,412 |
| New | 1,059 | 137 | 1,236 | 47 | **2,479** |

So that figure has grown by 2.8%. Part of that is the last memtable, which 0.3.0 writes only after the script has ended. So I also counted until 20 s after the audit, on one shard at 7,000 a second for 30 s, once, on a crowded machine.
0.3.0 wrote 2,828 bytes, 50e253c8 2,850 and the new build 2,877. Of those, 1,123, 1,149 and 1,175 were flushes. **So the bytes have grown by 1.7%, where they were not to grow.**
I did not trace the first step. The second is probably the loaded accounts, which are now saved once before they are first overwritten.

## What gained nothing

| Idea | Result |
| --- | --- |
| [Huge pages made at a pace that goes by the free cores](patches/paced-huge-pages.patch), and memtables sized ahead | Their thread still took 0.9 core for the first 6 s, against 0.8. The nodes grew by about 40 MB more. |
| An LZ4 encoder of our own for tables | 29% quicker on one recording, and 5% slower on another |
| [Reading the client's replies by hand](patches/replies-by-hand.patch) | 0.45 µs a booking, against 0.6 to 0.8. Too little for a parser of our own. |
| Turns of 1 ms and rounds of 6, at 190,000 | 5.3 µs less, and 3 ms more at the typical p99 |
| Turns of 1 ms and rounds of 4, with shorter ones for followers | 2.0 ± 1.2 µs less |

A machine's first run is still lost, for the host must supply each new page: the thread that makes huge pages then took 22 µs a booking, against 4.

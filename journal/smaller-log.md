# A smaller log

Status: current.

**Problem.** A booking [wrote 3% more to disk](one-machine-figures.md) than at 4ed77cb2. Its log had grown by 4%, probably because rounds had become smaller and each save is padded to a page.

**The log's frames now use Zstandard at level −1 instead of LZ4.** On one shard a booking writes 2% less than at 4ed77cb2. At 8 × 3 the log is level with it.

## Options

The savings are bytes of log for a booking, over three replicas. Each figure is from one run of `scripts/bytes-written` or `scripts/measure` on one shard, beside its control on a heavily loaded machine.

| | Saves | Log writers' CPU, µs | |
| --- | --- | --- | --- |
| LZ4 | | 7.3 | |
| Zstandard, level −3 | 54 | 7.7 | Too little. |
| **Level −1** | 121; 134 | 8.0 | Chosen. |
| Level 1 | 136 | 9.0 | |
| [Delta-encoded entries](patches/delta-encoded-entries.patch), with LZ4 | 44 | Not measured; all threads went from 62 to 61 | Too little alone, and see below. |

**Delta encoding** writes the ids, timestamps and times of proposals and deliveries as differences within their block. I had hoped that it would do, for it takes about 80 bytes off a booking before compression. But LZ4 had removed most of them.
It also changes the sizes that the protocol counts, and two tests of the simulator then failed. I left both as they are, and did not find the causes.

- `stalls::refusals_add_at_most_three_backlogs_to_the_log_that_awaits_a_checkpoint` found 3,995 bytes, and so no longer reached the worst case that it stages.
- `load::a_busy_leaders_refusals_do_not_outlast_their_cause` recovered in 3.5 s instead of 2, with a saturated leader refusing 2,500 requests a second. If a smaller log is enough for that, [the weakness](bugs/load-seeds-miss-their-bounds.md) that it guards against is still near.

**Compressing a block once,** at the leader, was not built. LZ4 took 1 µs on each replica, so it would save 2 of 60. But the block must be compressed before it is sent. On the event loop that adds a tenth to the thread that
caps the shard, and on another thread it adds two wake-ups to every commit.

## Measured

`scripts/bytes-written` on a quiet machine with 32 cores, three times in turn. No audit failed.

| | Build | Log | Zeros | Together | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| `--rate 40000 --duration 15s` | 4ed77cb2 | 1,072; 1,069; 1,068 | 104; 114; 122 | 2,422; 2,421; 2,419 | 89; 93; 98 |
| | LZ4, 0e9a0e2a | 1,114; 1,114; 1,109 | 152; 162; 239 | 2,497; 2,496; 2,521 | 81; 83; 87 |
| | Zstandard | 984; 981; 981 | 144; 138; 167 | **2,366; 2,365; 2,364** | 81; 85; 86 |
| `--shards 8 --rate 60000 --duration 8s` | 4ed77cb2 | 1,360; 1,394; 1,374 | 1,622; 1,742; 1,654 | 3,894; 4,005; 3,914 | 207; 196; 198 |
| | Zstandard | 1,429; 1,335; 1,370 | 1,856; 1,611; 1,715 | 4,209; 3,872; 3,999 | 211; 211; 212 |

The runs at 8 × 3 are so short that filling the first segments with zeros is their largest item. Their totals overlap, but the mean is still 2% above 4ed77cb2's.
Padding grows as rounds shrink, so quicker pacing can use up this gain. A save that fits in one page gains nothing.

Tables keep LZ4, because every cold lookup unpacks a block.

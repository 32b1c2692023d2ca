# Whose the disk's stalls are

Status: measured. **Both causes are known, and neither is removed.**

**Problem.** At 160,000 bookings a second on 8 × 3, all nodes' saves sometimes stalled for 94 to 184 ms, and bookings were then slow for 1 to 2 s. Other runs went bad [after half a minute](first-seconds.md#runs-of-60-s), for no known reason.
Our flushes, merges, removals and blank segments were the suspects.

**Result.**

- The virtual disk has a **slow state,** in which each 2 MiB of new blocks stops it for 3 to 4 ms. That needs no Skein, and a run of 60 s mostly reaches it after 35. It explains the late bursts.
- If a sale opens in that state, **our own writes turn it into stalls of over 200 ms.** Saves then wait for the log's next segment.
- Outside that state, nothing that a store writes holds up a save.

The runs had 32 virtual EPYC cores, 1 ms links, ext4 without a journal and a release build without a compiler profile. `perf` recorded every request to the disk, and sampled all cores. Waits are in ms.
Each run was made once, and every audit was clean. None held, for without a profile the busiest leader's loop is nearly full at this rate.

## A quick disk

| Requests | A second | MiB/s | Median | p99 |
| --- | --- | --- | --- | --- |
| The log's frames | 3,700 | 148 | 0.12 | 0.8 |
| The log's inodes | 3,100 | 12 | 0.09 | 0.7 |
| Syncs | 3,600 | | 0.07 | 0.5 |
| Tables | 660 | 170 | 0.30 | 1.1 |
| Blank segments | | 250 for 2 s, and next to none after 10 | 0.33 | 1.4 |

In that run of 60 s none of the first four kinds took over 5 ms. No run started a merge.

**The first flushes do not make the first seconds slow.** This is the typical p99 in each of the first four seconds. In the bursts that followed the very first, the busiest loop had 96 to 100% of a core.

| | | | | |
| --- | --- | --- | --- | --- |
| As it is, twice | 60; 61 | 101; 85 | 72; 61 | 42; 49 |
| With the logs filled beforehand | 50 | 80 | 48 | 52 |
| With no table synced, so that none reaches the disk | 69 | 76 | 97 | 70 |

## The slow state

| A run of 60 s | Seconds 20 to 35 | From 35 on |
| --- | --- | --- |
| The p99 of a frame's write, in three runs | 0.5 to 0.6 | 6.5 to 9.4 |
| The typical p99 of bookings | 33 to 42 | 38 to 56 |

Nothing in Skein changes at that moment. One process that writes a new file past the page cache finds the same: 1,500 to 2,900 MB/s until the disk holds about 8 GiB more, and then 400 to 520. That came on three of the four machines where I tried it, and lasted for 5 GB or more.
These are its successive writes of 256 KiB in that state:

```
new blocks     0.2 0.2 2.9 1.1 0.2 0.2 0.2 0.2 0.2 0.2 2.7 1.1 0.2 0.2 0.2 0.2 2.8 1.1
the same again 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1 0.1
```

I take it that the host must find memory for new blocks. Everybody's requests wait meanwhile. Tables take 170 MiB of them a second, so the disk stands still for about 30% of the time.

`scripts/bursts` now prints the disk's mean time for a write. It is 0.2 on a quick disk, and 1.2 to 1.7 in the slow state. Two runs, of 50 and 60 s, never entered it. Both came right after 16 GB had been written and removed, and I do not know why.

### What does not help

24 processes saved as the logs do, beside four that wrote as flushes do. Each figure is from 1 s, in the slow state unless it had just ended.

| | A save's p99, three times |
| --- | --- |
| As Skein writes | 7.8; 6.0; 5.4 |
| Half as many bytes of tables | 6.8; 5.1; 8.5 |
| Large files that are allocated ahead, and aligned writes | 8.7; 5.8; and 1.6 as the state ended |
| A tenth of the log's bytes | 5.4; 13.3; 4.5 |
| A log of 4 MiB, not 80 | 5.9; 4.8; 5.1 |
| The flushes take turns, by a lock between their processes | 6.0; 3.9; 5.6 |

One pause is as long whatever causes it. In a whole cluster, flushes at a third of their speed left the p99 of a frame's write at 8 to 9. They also ran on from the lull into the sale, whose first 4.5 s were then slow.

## A sale that opens on a slow disk

A file was written until the disk turned slow, and then 130,000 a second were offered for 5 s. The two builds took turns.

| | The longest save | Saves that found no segment ready | Unanswered | The first burst lasted |
| --- | --- | --- | --- | --- |
| As it is | 214; 230 | 34; 24 | 55,319; 22,217 | 3.1 s; 3.5 s |
| With 60 MB of each log filled at its start | 56; 63 | 0; 0 | 0; 0 | 1.1 s; 1.3 s |

All 24 nodes had slow saves at once, as in the stalls that I was looking for. Those earlier runs had no trace of the disk, so I cannot prove that they were the same.

1. The flushes of [the lull](first-seconds.md#the-rule) need 460 MiB/s, and no longer end before the sale. With 24 of them in the queue, a request takes 10 to 20 ms. That alone is the second row.
2. A young log wants blank segments at up to three times its own rate. Those are new blocks too, and they fall behind.
3. A save that has no room then waits for the rest of the segment, and for the new list of segments. All logs are in step, so they do that together.

To see it, run `dd if=/dev/urandom of=/tmp/ballast bs=1M count=8400 oflag=direct`, and then `scripts/bursts --rate 130000 --duration 5s --riders 2400000`. I wrote that file with a script, which stopped once the rate fell.

| Cure | Why it is not merged |
| --- | --- |
| Fill each log at its start, as in the table | Every node would take 60 MB, and not 268 KiB. It would have to go by the free space and the number of nodes on the disk. **Build this first,** since only it has shown a gain. |
| A save that has no room takes the segment as far as it is filled | Saving the list takes about ten requests, and so half as long as the stall (estimate). A bulk load would also leave hundreds of small segments. |
| [A flush rests](patches/resting-flushes.patch) for three times as long as a slow write took | It gave no clear gain; see below. On a disk that is always slow the flush may also fall behind, and then loses its limit altogether. |

I tried the last only on a model: `examples/load` with 24 nodes, whose writes slept in one queue as long as the slow disk's take. The host withheld 4 to 10 cores meanwhile.
In nine pairs the longest save was 268 to 846 without the rest, and 69 to 900 with it. It was shorter in six. But the median save was longer in all nine, 6 to 15 against 3 to 7.

## CPU

Log writers take 1.8 cores, of which Zstandard has 60%. Flushes take 1.6, of which LZ4 has a quarter, and nothing else over an eighth.

| Change | Result |
| --- | --- |
| **A flush prefetches its next rows and its filter's lines while it compresses, and hashes each name once** | 3% and 4% of a flush, in two runs of `examples/load` beside the old code. Merged. It does not show in a whole cluster. |
| The same prefetches, one row at a time | 2% more than the old code |
| A table of 4,096 entries for Zstandard, not 16,384 | 12% less time with a cold cache, none with a warm one, and 1 to 2% more bytes |
| Zstandard at level −3, with that table | 27 to 30% less time, and 10 to 12% more bytes |

A booking still writes 2.4 KB. The busiest leader's log writer still waits for a core for 13 to 16% of the time. It sleeps three times in a save, and I changed nothing there.

## Wrong guesses

- **That the copies of the filters cause the late bursts.** Most nodes save their first at about that time. But the disk turns slow without them.
- **That touching 64 GB of memory beforehand brings on the slow state.** The one machine that never had it was also the only one that had touched nothing. The next such machine turned slow after exactly 8 GiB.

## What stands in the way

From second 35 on, this disk adds 5 to 20 ms to the typical p99 at 160,000 a second. Over half of a table's bytes are the booking's random record, so no encoding keeps a run of 60 s under 8 GiB.

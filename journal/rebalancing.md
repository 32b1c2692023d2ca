# Rebalancing

Status: current.

## The problem

`skein move` needs an operator who knows which slots are large or busy. Nothing measured either.

## Measuring

| What | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Load | The samples that `skein hot` already keeps, one request in 32 | A counter for each slot in every leader | It adds nothing to the event loop. It counts uses of keys, so a costly script weighs no more than a `GET`. |
| Size | 4,096 rows at even distances in the tables, each checked to be alive, and the memtable | A count kept with every write | That would need the size of each overwritten row, and so a read. Former versions count until they are compacted. |

Neither alternative was built.

## Planning

The plan is made once, from one measurement. Measuring after each move would see ten seconds of old load. Greedy steps lower the sum of the squares of the shards' data and load, data first.

| Case, in `balance/tests.rs` | Moves | Copied |
| --- | --- | --- |
| 8 shards to 12 | 8 | 1.00 of the least possible |
| 60 to 61 | 56 | 0.99 |
| 60 to 110 | 101 | 1.00 |
| 64 busy tags on one of 8 shards, with half of all load | 55 | 3% of one shard |

These were taken before the smoothing below.

**The first planner chased noise.** Beside a hot tag it picked hundreds of single slots that had had two samples by chance, and a second run picked more. Now a slot counts as its shard's mean unless it stands six deviations above the median.

## On real processes

One run of the main job at 8,000 a second, 8 × 3 with 100 MB on each shard, grew to 12 shards and shrank back. The audit was clean. The plan took the busiest shard from 18,452 keys a second to 5,394, with all
twelve between 4,982 and 5,652, in 85 moves. Those are the plan's own estimates.

The machine's load was over 130, and every booking was late before anything moved: 156,023 of 718,777 had no answer in time. The 140 pieces paused for 68 ms at the median. So the run says nothing of latency.
`scripts/resize-under-load` [misses the bound on a quiet machine too](release-build-figures.md#resizing), but every booking is answered. At a load of about 200, a debug build left 627 of 59,672 bookings unanswered, with a clean audit.

## What is left

- A plan that would fill a target [is refused](bugs/plan-fills-a-targets-disk.md), and not changed to fit.
- Two commands that start within the same moment are not told apart. Their plans are nearly the same.

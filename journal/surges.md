# Surges at a busy leader

Status: current.

**Problem.** One slow moment could tip a run into a backlog that never cleared, at a rate that the cluster had carried a second before.

It shows at will with `skein bench --traffic surge`. At 4 × 3 and 45,000 bookings a second, the median was 17 ms before the surge. Six seconds after it the median was still 1 s, and
33,000 of the 45,000 committed.

## The cause

A booking is a read of the fare, and then a write that requires that fare. Both waited in one queue for the leader's event loop. With 0.7 s in that queue, the fare of a hot train had usually
changed by the time that the write was served. So the booking began again, and was more load: 84,000 restarts, against a few thousand. The fare changes once a second, which is why the slow moments did.

A second effect showed in the simulator. A queue that is served in order and is a whole deadline long passes on only requests that are overdue, so the loop spends its time refusing them.

**Wrong guesses.** I expected a change of fare to get its key called congested, so that the delegate would give all that train's bookings a window of four. In these runs `KeyWindowNarrowed` was counted 0 to 3 times,
`AbandonedInTheWay` under 120 times and `Narrowed` under 10, in a million bookings. The wait behind the fare's writer is a few milliseconds and does not spread.

## Options

4 × 3 at 56,000 a second, which is about what the busiest leader could carry, and 10 s of twice that. One run each, on a machine that was shared with compilers. The third had a backlog even before the surge.

| | Commits a second in the surge | Restarts | Median in the six seconds after it, ms |
| --- | --- | --- | --- |
| One queue | 61,000 | 61,000 | 850 to 1,010 |
| Reads and writes queue apart, and take turns | 66,000 | 15,000 | 390 to 620, or no answer |
| **The same, and a swamped queue of reads is kept to 20 ms** | 71,000 | 18,000 | 32 to 79 |

- **Writes first** was not built. It could starve reads, and taking turns is enough: no more such writes come than reads were answered.
- **Newest first** was not built. The old requests would hold their connections' `ASYNC` slots for 0.7 s, and the event loop would have to refuse them. A frontend refuses an arrival for nothing.
- **Shedding only once a read has missed its deadline** was the third row. The simulator then showed the second effect above: the overdue reads counted as served, so the queue did not seem swamped. It now begins halfway to the deadline.
- **Writes are not shed early.** A bulk loader keeps thousands in flight, and one stall would leave it refused for good. So after a surge of scripts, up to 0.7 s of backlog must still drain.

## On a quiet machine

One run of 8 × 3 at 90d3c95d, at 110,000 a second with 10 s of 220,000. In the surge 168,000 committed a second, as many as in a separate run of 6 s at 200,000. The p99 was back within 50 ms 0.1 s after it.

**Scripts are still served worse.** One shard at 50,000 a second, beside compilers, committed 55,000 during its surge and was not back within the bound 6 s later. Its frontends were the busiest threads, and they run a script before its queue can refuse it.

## Scripts

That blamed the frontends, but a profile of such a surge showed the event loop reading the store, because [the backlog had lost its prefetched records](bugs/backlog-loses-its-prefetches.md).
These are 1 × 3 with 10 s of twice the rate, each pair once and at the same time, on a machine with a load of 140.

| Usual rate | Commits a second in the surge, before and after the fix | Back within the bound |
| --- | --- | --- |
| 40,000 | 28,800 to 44,500 | Not in 6 s; now after 0.9 s |
| 50,000 | 34,300 to 46,500 | Not in 6 s, either way |

So a rate above what a backlog is served at still does not recover. A script that has waited 0.7 s has often missed a change of fare, and running it again took a tenth of the loop.
Shedding scripts early, as reads are, was not built. It would have to refuse them before their frontend runs them, or the resends would use up the frontends.

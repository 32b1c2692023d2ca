# What a booking costs with the cures of level 4

Status: a record of measurements.

The cures added a database to every key, a check for overdue writes to every proposal, and a shared turn function, and split the scheduler. Did bookings pay for that? **Not in CPU, nor in their waits without a fault.**

0.3.0 and cd1b498d ran alternately, three times each: plain release builds, 8 × 3 and the generator on 32 quiet cores, 1 ms links, and a nearly empty store. These are short runs, not the 60 s of the benchmark's number. All 18 held, with clean audits. Waits are in ms.

| Run | Figure | 0.3.0 | cd1b498d |
| --- | --- | --- | --- |
| 120,000 offered for 15 s | CPU for a booking, µs | 174, 166, 168 | 162, 166, 168 |
| | Cross-shard p99 | 43, 33, 28 | 38, 32, 28 |
| 100,000, with a killed leader | Bystanders' p99 | 25, 21, 21 | 22, 22, 21 |
| | Affected bookings' p99 | 114, 92, 108 | 111, 105, 99 |
| 100,000, with a paused leader | Bystanders' p99 | 36, 21, 21 | 21, 21, 21 |
| | Affected bookings' p99 | 142, 117, 120 | 144, 134, 153 |

The host withheld 42 s of CPU from the first round of 0.3.0. After a pause the affected bookings may now wait some 20 ms longer, against a bound of 2 s. I did not trace that.

Two other patterns did get slower, when the code that existed to beat the 2 s rule was deleted: a pipeline of 1,000 `BLPOP`s, and `CLIENT` or `INFO` between pipelined writes. The changelog names both.

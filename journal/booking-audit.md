# Auditing millions of bookings

Status: current.

**The problem.** A minute at the target rate is nine million bookings. A general checker of histories cannot take that many,
and checking only the final sums misses stale reads and false declines, which leave no trace in the data.

**The choice.** The workload is made so that each answer can be judged by itself. A seat changes once. A train's fares step
through all 181 values before one repeats, so a fare that was read names the change that wrote it. A wallet only falls.
With those three facts, "was there a moment within this request at which the answer was true?" is a comparison of a few
times, and the audit is a sort by seat and one pass. `skein check` does the general job on smaller histories.

**Reading back.** Every key that a booking named is read with `MGET`s that stay on one shard. Reading all 80 million accounts
of a full-size run would be most of the audit, to catch only a write to a key that no transaction mentioned; one in sixteen of
those is read.

On 8 × 3, with the machine shared: 736,508 keys in 0.7 s with 75,000 riders (load average 40), and 4.7 million keys in 7.7 s with
8 million riders (load average 90 to 100), which had taken 11.3 s to load. An audit of nine million bookings reads 23 million keys
with the default number of riders; that size has not been timed here.

**Proving that it can fail.** Bugs are planted in a stand-in, the real RESP door in front of a map in memory, and not in the
record: editing the record would not test that the clients write down what they were told. Most bugs strike one booking in
about 1,500. The same stand-in hangs up before and after applying bookings, and the audit must then stay clean.

**An unanswered wait is a number.** JSON has no infinity, and `null <= 50` is true in `jq`. It is written as 4294967.295 ms.

# Short cut holds a hot key for seconds

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

A cut of 0.3 s between two leaders leaves a hot key refused, and its buyers without replies, for many seconds after it has healed.

Promise (docs/promises.md, 5): the cluster heals by itself once a fault is gone, and a transaction keeps its keys only until its outcome is known. Here the outcomes are known, and all shards are up and in touch. No answer is wrong. journal/batches-in-line.md has it, as a chain whose outcomes were lost.

Buyers draw a seat on each of two trains, on shards 0 and 1. One of those shards' leaders is cut off from other shards for 0.3 s, and the buyers stop. A GET of the second train is then refused for up to 9 s with 200 buyers. The script allows 3 s.

Cause, from reading: `Scheduler::query_overdue` (crates/protocol/src/delivery/status.rs) asks nothing about a final transaction that waits for its turn. So the lender asks about each sale of a chain only after the one before it has ended, and a retry interval has passed.

Fix, untried: ask about every transaction that has a loan, wherever it is in its queue.

CONTROL=1 leaves out the cut. BUYERS is their number.

## Test

`testing/known-bugs/short-cut-holds-a-hot-key-for-seconds.py` is expected to fail.

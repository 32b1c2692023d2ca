# Hundreds of blocking pops had their pipeline's later writes refused

Status: fixed, for `XREADGROUP` at level 3. Found by a model testing the fixes to blocking commands. 0.2.0 does not have it.

Such writes are [no longer refused for their age](../progress-not-age.md), so the code and the tests below have been deleted.

## Cause

Each pop [looks before it takes](closed-waiter-takes-a-later-job.md), which is two rounds. A write behind them [is refused after 2 s](late-write-lands-by-default.md).

## Fix

Once a long pipeline has waited 0.1 s, one read counts the elements of its next pops' keys. The pops that those suffice for share one transaction with their neighbours, so no write goes to an empty queue.
Conditions decline it as a whole if another client was quicker, and the pops then go on singly.

`XREAD` and `XREADGROUP` with `BLOCK` were left out at first, since no condition says that a stream has something for them. 500 of the latter took 17 s on an overloaded machine.
Now each is preceded by a read of one entry and the expectation of its result, as in a script's run. A group's lag says for how many that is worth trying. If the transaction is stale, its first half is tried.

## Tests

`blocking_pops_of_full_queues_share_transactions` and `catching_up_changes_no_reply` in `crates/commands/tests/session/catching_up.rs`. For streams they are `blocking_reads_of_a_full_stream_share_transactions` and `catching_up_changes_no_reply_about_streams`.

## Cost

One more read for a pop of such a pipeline whose queue is empty.

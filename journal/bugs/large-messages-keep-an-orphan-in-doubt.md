# A restarted node's large messages kept its former transaction's keys locked

Status: fixed.

## How it showed

In the simulator, a delegate died after sending one of two parts, and the leader that had the part died too. The delegate restarted, and kept sending large messages to the other shard's leader.
A write of the transaction's key was still refused 3 s later.

## Cause

The fix of [large-cross-shard-request-refused-for-ever](large-cross-shard-request-refused-for-ever.md) brought it in. A leader does not abandon an unknown transaction while any large message arrives from its delegate.
The new leader of the first shard had inherited the transaction, and so could not abandon it either.

## Fix

A leader that waits for such a part asks the delegate for its horizon, and waits no longer once that covers the transaction.

## Test

`a_transaction_of_a_former_process_is_abandoned_whatever_its_successor_sends` in `testing/sim/tests/sim/slow_links.rs`.

## Cost

One small message for each status query that meets an arriving part.

## Attempts that failed

None.

## Review

Read for a horizon that covers a transaction which may still commit, for a delegate of another origin, and for one that is recovering. Nothing was found: the abandonment is logged as before, and only comes sooner. The test fails without the question.

# A worker that had closed took a job that was pushed afterwards

Status: fixed. Found by a model checking a record of clients' requests.

## How it showed

A worker sent `BLPOP` to an empty list and closed. Then an `RPUSH` was acknowledged, and the list stayed empty. It took a brief cut, a paused leader, or only a slow script ahead of the `BLPOP`.

## Cause

A close stopped only a command that had already waited. And the first attempt was a write, which a fault can delay for as long as any other.

## Fix

Every blocking command first looks with a read. It sends a write only if that has seen something, and its client has not closed. `XREADGROUP` looks with the new `GroupAction::Peek`, so it does that from level 3 on.

A write that has been sent still cannot be called back. So a client that closes while it is being given an element loses one, as it would with a lost reply.

## Test

`testing/sim/tests/sim/blocking.rs`: `a_client_that_leaves_during_a_fault_takes_nothing_that_comes_later`, with the mutants `PopWithoutLook` and `GoneClientMakesItsFirstAttempt`.

## Cost

One more read before a pop of one key, a `BLMOVE` or an `XREADGROUP BLOCK`. Attempts on empty queues are no longer logged.
A half close looks like a close, so `echo BLPOP q 0 | nc -N` gets nothing even from a full list.

## Attempts that failed

None was built. Having the delegate drop a held attempt would miss one that lies in a paused leader's socket.

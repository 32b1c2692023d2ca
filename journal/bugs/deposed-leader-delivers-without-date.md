# A deposed leader delivered a transaction without its date, and voted on the wrong writes

Status: fixed.

## How it showed

A review of the [dates](../dating.md) found it in the simulator. No release had it.

A leader was cut off from its followers with two transactions open. Its successor dated the first, which gave a key a new lifetime. The old leader learned the outcome from another shard,
and delivered it at the time of the proposal, so with an earlier deadline. It then voted that the key was due for the second, while its successor voted yes. Both votes could count.
So one shard could commit what another did not, or a delegate could send again what had committed.

## Cause

A deposed leader's vote counts if its proposal has committed, so its data must be its successor's. The outcome used to determine the writes. Now the date does too, and that is only in the successor's log.

## Fix

A leader delivers no transaction whose date has yet to commit. If it has neither dated nor voted on one that depends on the time, or on a batch, it first logs an entry that changes nothing.
If that commits, there was no successor, and so no date. It keeps the locks meanwhile.

## Test

`dating.rs`: `a_deposed_leader_does_not_vote_on_writes_whose_date_it_lacks`, and the mutant `DeposedLeaderDeliversWithoutDate`. The test after it has a batch, and the mutant `DeposedLeaderDeliversBatchWithoutDate`.

## Cost

A new leader that learns the outcome of an inherited batch before it has voted delivers it one round of replication later.

## Attempts that failed

None. Never delivering such a transaction was rejected, since an unsafe recovery can lose a date.

## Review

A model review found nothing wrong. The rule for batches had no test. It is needed: a batch may be dated for a rejected member alone, and give a lifetime in another.

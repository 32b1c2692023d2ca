# The Rust client said Rejected of a transaction that committed

Status: fixed.

## How it showed

By reading, and then against the fake cluster, whose sessions are real. A write committed, and its link was lost before the reply. The node that got the resend gave the user only
the read-only role, as it does after `skein user` and a restart. It answered `NOPERM`, and the client said "rejected, and not applied".

In the same way, a leader whose clock is over a week behind answered a resend with "`SENT` is more than a week in the future". The first copy was still on its way, and committed under the next leader.
A [review](#review) found a third case, on real processes: `NOSCRIPT`.

## Cause

The client took every error but `REFUSED` for the token's answer. These three are not saved under the token, and depend on the node. So they speak only of one attempt, [as a refusal does](client-says-refused-for-a-commit.md).

## Fix

The client believes only the errors that are sure to come from the token: `DECLINED`, `EXPIRED`, and that the token was used for other commands. It returns any other at once if no other copy can have been applied.
Otherwise it asks `OUTCOME`, and returns the error only after `ABORTED`, which is final. Until then it goes on resending.

## Test

`crates/client/src/tests.rs`: `a_write_in_doubt_is_not_called_rejected_by_a_node_that_denies_its_user`, `a_write_in_doubt_is_not_called_rejected_by_a_leader_with_a_wrong_clock` and
`a_write_in_doubt_is_called_rejected_only_once_it_cannot_commit`. `an_invalid_write_in_doubt_still_ends` checks that real errors do not become waits.

## Cost

A write in doubt that fails takes one more round, and its token is then closed, so a corrected transaction needs a new one. If `OUTCOME` is denied too, the write waits until the role or the clock is corrected,
as it already did if its user had been removed. That includes an unused token that is restored with a `SENT` in microseconds. An invalid transaction under a token that has committed another waits until the token expires.

## Attempts that failed

The first fix listed the errors not to believe: `NOPERM` and a `SENT` in the future. The list was incomplete.

## Review

A model review broke the first fix. The client answers `NOSCRIPT` by sending the source, but has none for an `EVALSHA` that its caller wrote out. With the script loaded only at the leader, and that paused during the call,
the next leader said `NOSCRIPT`, the client said "rejected, and not applied", and the first copy committed when its node woke: four times in four. Nor can a list be completed, since an error that the token has saved
reads like one that a node of another release finds in the words. So the rule was turned round. The same experiment now leaves the key unwritten, four times in four.

The same mistake was in two more places:

- The manual said to resend after `REFUSED` "until you get another answer", with the same two exceptions. It now lists the answers that are final.
- The railway example gave HTTP 400 for any error of the database, so also for `NOPERM` or `EXPIRED` on the resend of an order that had been applied. It now gives 500 (`does_not_call_an_order_bad_when_it_cannot_tell` in `scripts/railway_checks.py`).

Read, and found right:

- Limits on size and cost are constants, or their errors are saved under the token. Overload and full, small or damaged disks give `REFUSED`. A failed login, too many clients and a protocol error leave the client without a link, and it resends.
- A script's attempts without the token only fetch, and are certain to be stale, which outranks a decline or a failure.
- The delegate refuses a write only while no attempt is in flight, and ends an attempt only by its outcome, or when no copy of one part has left the node.
- The load generators and `skein check` report an unexpected error as a violation. The other examples stop with the error, and claim no outcome.

Another model review examined the second fix, ran nothing against it, and found no false `Refused`, `Rejected` or success:

- `ABORTED` is saved under the token, so it holds for the copies of other calls too. If that reply is lost, the next resend gets a null, and the call ends as `Conflict`, which is as true.
- After `COMMITTED` the client only resends, so a success is always the block's own saved reply. `EVAL` and `EVALSHA` have one fingerprint, so a change between them is not taken for other commands.
- The new waits are those under Cost. A `NOSCRIPT` that persists is repeated without a pause only once.
- `Error::Expired` rightly claims no outcome. But the data could not tell either, as [a copy could commit after `EXPIRED`](block-commits-after-expired.md).

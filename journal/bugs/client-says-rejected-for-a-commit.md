# The Rust client said Rejected of a transaction that committed

Status: fixed.

## How it showed

By reading, and then against the fake cluster, whose sessions are real. A write committed, and its link was lost before the reply. The node that got the resend gave the user only
the read-only role, as it does after `skein user` and a restart. It answered `NOPERM`, and the client said "rejected, and not applied".

In the same way, a leader whose clock is over a week behind answered a resend with "`SENT` is more than a week in the future". The first copy was still on its way, and committed under the next leader.

## Cause

The client took every error but `REFUSED` and `NOSCRIPT` for the token's answer. These two are not saved under the token, and depend on the node. So they speak only of one attempt, [as a refusal does](client-says-refused-for-a-commit.md).
Any other error is saved, is `EXPIRED`, or follows from the block's words and so is the same for every copy.

## Fix

The client returns these two only if no other copy can have been applied, and then at once. Otherwise it goes on asking.

## Test

`crates/client/src/tests.rs`: `a_write_in_doubt_is_not_called_rejected_by_a_node_that_denies_its_user` and `a_write_in_doubt_is_not_called_rejected_by_a_leader_with_a_wrong_clock`.
They also fail if the server rewords the errors.

## Cost

Such a write waits until the role or the clock is corrected, as it already did if its user had been removed. That includes an unused token that is restored with a `SENT` in microseconds.

## Attempts that failed

None.

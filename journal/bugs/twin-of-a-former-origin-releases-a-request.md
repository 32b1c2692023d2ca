# A twin from before an unsafe recovery can leave a request unanswered

Status: open.

## How it showed

Seed 179105 at 5d8bf20 ended with a request that its node never answered. The node ran twice, its shard had an unsafe recovery that only the second process took part in, and other shards still reached the first.
Nothing was lost, and no answer was wrong.

## Cause

A shard asks a delegate whether it may forget a transaction. A process that is asked about one of another origin takes the sender for its dead predecessor, and releases that transaction and all before it (`on_ask_release`).
Here the sender was its successor, and still waited. The shard then ignores every resend, as it must, because it no longer knows whether the transaction ran.

## Fix

None. Stop a node's second process before an unsafe recovery. A client with a token can ask for the `OUTCOME`.

## Test

`testing/sim/tests/sim/duplicate_nodes.rs`: `a_write_is_answered_although_a_twin_from_before_an_unsafe_recovery_got_its_outcome` is expected to fail. Without the unsafe recovery it passes. It was not staged on real processes.

## Cost

None.

## Attempts that failed

None was built. Origins have no order, so a process cannot tell a predecessor from a successor. It would have to hear from a majority of its own origin after each such question, or the release would have to name its sender's origin, which changes the peer protocol.

# `skip:` can reject an acknowledged commit on all its shards

Status: a limit that cannot be lifted, which the guarantees state. A model testing the forced procedures found it.

## How it shows

A block with a token wrote on shards 0 and 1, and was acknowledged. Shard 0 and the leader of shard 1 were killed before either had replicated the delivery, and shard 0 restarted with `skip:` for it.
Neither shard then had the writes, and `OUTCOME` said `ABORTED`, in 4 of 4 runs. The kills stood in for a panic. With shard 1's leader alive, only shard 0 lost its write.

The manual had confined the loss to the shard that skips, and the log said that the transaction "did not commit". Both now say that it may have been acknowledged.

## Cause

A client is answered from the votes, which are not logged. That is safe because a new leader runs an inherited part again, and so repeats the vote. One that skips it votes no instead.

By the code, a shard that gets the former vote late could also commit while this one rejects. That was not staged.

## Why it stays

Suppose that the former leader is lost, with the delegate and the other shards' leaders. The survivors have the same logs whether it voted yes, voted no, or panicked first. A client may hold either answer, so neither vote is safe.
Only running the part tells which it was, and that is what panics.

| Attempt | Result |
| --- | --- |
| Run an inherited part for its vote, and skip only its writes | Built. It keeps the commit in the simulator. But if the vote is what panics, every new leader panics again: in `an_open_transaction_that_panics_at_each_leader_is_voted_down` the shard never came back. |
| Vote yes without running it | Not built. A vote has the replies, which are unknown. It could also commit a transfer whose `REQUIRE` had failed, after the client was told so. |
| Do not vote, and wait for a shard that knows the outcome | Not built. None may know it, and then its keys stay locked for good on all its shards. |
| Answer only once the votes are logged | Not built. It is sound, but adds a round of replication to every commit. |

A second word in `force-apply`, for the first rule, would help where only the delivery panics. It would leave the case in which the former leader could run the part and its successors cannot.

## Test

`histories/skips.rs` in the simulator has the manual's two cases, and the same faults without `skip:`, which keep the commit.
`an_open_transaction_that_panics_at_each_leader_is_voted_down` checks the log.

# A pipelined write to a failed shard locks its neighbour's key on a healthy one

Status: open, for a pipeline with a script or with a write of several shards. For the others it is fixed at level 3.

## How it showed

Two independent `SET`s arrived together on one connection, just as the second one's shard lost its majority. The first got no reply, and everybody was refused its key until the other shard was back.

## Cause

`Pipeline::combine` merges the waiting commands into one transaction, which is then in doubt as a whole. That is how a pipeline keeps its order in few rounds: nobody may see a later write without an earlier one.

## Fix

[`withdrawing.rs`](../../crates/protocol/src/delivery/withdrawing.rs) has two rules.

- **A leader votes on a pipeline's transaction only once every shard has saved it.** Until then it can abandon it, and the session sends the commands apart. A leader without followers used to draw such votes for a second.
  Now a shard must fail within about one message delay of that vote. This holds for every pipeline.
- **If it does, the healthy shard withdraws its part** once a failover's time has passed. Its commands get `REFUSED`, its keys are free, and the other shards' commands still take effect.
  The vote stays in the log, so all shards reach the same decision. This needs each command or block that writes to have one shard.

## What is left

- With a script, or a unit that writes and spans shards, as `MSET` or a block with a token may, no shard can drop its part alone. If a shard fails in that one message delay, all the transaction's keys stay locked until it is back.
  The healthy shards would have to agree on which units to drop, and later units have read the earlier ones' writes.
- The same holds if the healthy shard changes its leader in the half second before it withdraws.

## Test

`testing/sim/tests/sim/neighbours.rs` fails a shard at each message delay of a pipeline, with six mutants in `isolation.toml`. Its `nor_does_it_beside_a_write_of_several_shards` is expected to fail.

## Cost

A round of a pipeline that writes to several shards takes five message delays in place of three: one for the late vote, and one for each shard to say that it keeps its part. With a script or a write of several shards it takes four.
There is no further sync. Single commands and blocks, `ASYNC` requests and reads are as before.

A withdrawn command is refused although its own shard is healthy, and is told so only once the failed shard is back. It used to succeed then.

## Attempts that failed

The first two were built, and measured at 3 × 3 with 1 ms of delay on a busy machine. The others were given up on paper.

| | 10 pipelined `SET`s | 5,000 | The two `SET`s above |
| --- | --- | --- | --- |
| As it is | 17 ms | 0.13 s | Locked |
| Only neighbours with the same shards share a transaction | 68 ms | 26 s | Pass |
| The same, but only while fewer than 16 commands wait | 83 ms | 0.11 s | Pass |

- **The same shards only.** A round for each change of shard makes long pipelines 200 times slower. Every client that shares a connection would time out.
- **Only for short pipelines.** It hides the case above, and leaves the bug on the busy connections that meet it most. Short pipelines get five times slower.
- **One transaction for each shard, all at once.** A third client can read the later key and then the earlier one, so the order of two writes can always be observed. Only reads could be split off, and a transaction of reads alone is never in doubt.
- **Later writes depend on earlier ones, but not the reverse.** That frees the first `SET`. In `a b a b` the second `a` must still hold its key until it knows of the first `b`, or else each change of shard takes a round again.
- **Locks that a shard may revoke, then a commit for each shard.** Whatever commits held its locks at one instant, so the order holds and nobody is in doubt. But a shard that has revoked its locks cannot try again once another has
  committed later commands. Every failover or slow moment would then put refusals in the middle of pipelines, where today they are retried unseen. Blocks across shards still need the present protocol. So it is a second
  commit protocol with a price of its own. Withdrawing keeps the one protocol, and pays that price only after a shard has failed.
- **The healthy shard commits its part alone.** That needs no word to the delegate. But the other shard may only be cut off, and still serve reads that miss the earlier write.
- **Each shard confirms once its delivery has committed.** A new leader could then withdraw too. But every round would take a second sync with its keys locked.

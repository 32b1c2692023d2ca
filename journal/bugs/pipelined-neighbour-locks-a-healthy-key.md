# A pipelined write to a failed shard locks its neighbour's key on a healthy one

Status: open.

## How it showed

Two independent `SET`s arrived together on one connection, just as the second one's shard lost its majority. The first got no reply, and everybody was refused its key until the other shard was back.

## Cause

`Pipeline::combine` merges the waiting commands into one transaction, which is then in doubt as a whole. That is how a pipeline keeps its order in few rounds: nobody may see a later write without an earlier one.

## Fix

None. Requests under `ASYNC`, or on connections of their own, are not merged. Nothing is lost, and no answer is wrong.

## Test

`testing/known-bugs/pipelined-neighbour-locks-a-healthy-key.py` is expected to fail.

## Cost

None.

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
  commit protocol with a price of its own. It is the only way that I see.

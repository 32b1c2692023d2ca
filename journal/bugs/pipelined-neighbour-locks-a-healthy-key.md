# A pipelined write to a failed shard locks its neighbour's key on a healthy one

Status: fixed. This page describes the fix of 0.3.0, which left out long pipelines of scripts. Since then [only the proposer withdraws](../withdrawals.md), which needs no logged votes and so no such exception.

## How it showed

Two independent `SET`s arrived together on one connection, just as the second one's shard lost its majority. The first got no reply, and everybody was refused its key until the other shard was back.

## Cause

`Pipeline::combine` merges the waiting commands into one transaction, which is then in doubt as a whole. That is how a pipeline keeps its order in few rounds: nobody may see a later write without an earlier one.

## Fix

[`withdrawing.rs`](../../crates/protocol/src/delivery/withdrawing.rs) has these rules.

- **A leader votes on a pipeline's transaction only once every shard has saved it.** Until then it can abandon it, and the session sends the commands apart. A leader without followers used to draw such votes for a second.
- **If a shard fails after that vote, the healthy ones withdraw** once a failover's time has passed, or once its leader says that it has no majority. Each logs which shards it takes for healthy.
- **A unit is dropped if all of its shards have said that of each other.** It gets `REFUSED`, and its keys are free. The units that need the failed shard stay in doubt, as they would alone. Units that share a written key
  count as one, since the later has read the earlier. The delegate works out those groups from the steps, so scripts, `MSET`s and blocks are all alike.
- **A vote commits before it is cast, and a delivery before anybody sees it.** So a new leader can abandon a transaction without a logged vote, and withdraw from one without a delivery. The next pipeline at a key does not wait for that
  delivery, because its own vote follows it in the log.

The first fix had only whole parts withdrawn, and only by the leader that had voted. It left out every pipeline with a script or a write of several shards.

## What the second fix broke

A model testing it found four faults. Each has a test in `neighbours.rs`.

- A leader that had been deposed earlier in the same turn withdrew on the word of a lost majority, and panicked.
- An heir that learned a withdrawn part's outcome before its own first block had committed never woke it again.
- A shard that decided scripts last told no fate, so each contended round waited for a resend.
- 5,000 pipelined scripts passed the 2 s that a write without a token may wait, since only 64 share a round. So once over 16 commands wait and the first has for 0.1 s, rounds of scripts and those just before a script are not withdrawn from.
  Their keys could still stay locked, if a shard failed within a message delay of the vote. That is the test `a_long_pipeline_of_scripts_locks_no_healthy_key`.

## What cannot be freed

- The keys of a unit that shares a written key with one in doubt. In `MSET b 1 c 1`, `MSET c 2 a 2`, the failed shard of `a` may have shown the second.
- If a second shard fails while the healthy ones exchange their word, the units that are not dropped yet wait for that one too.
- A majority of hung disks looks like slow ones, so the keys are freed only once that shard counts as failed.

## Test

`testing/sim/tests/sim/neighbours.rs` fails a shard at each message delay of pipelines of commands, of blocks with and without tokens, and of scripts, also together with a healthy shard's leader. The mutants are in `isolation.toml`.

## Cost

A round of a pipeline that writes to several shards takes nine message delays and three syncs, in place of three and one. Pipelines that write one key follow each other after three delays and a sync, not one delay.
If each unit needs all of the round's shards, it takes four delays and one sync. Single commands and blocks, `ASYNC` requests, reads, and pipelines of one shard are as before.

On a machine with over ten times as much work as cores, 100 connections that pipelined `INCR`s of the same two keys fell from 190 rounds a second (a release build) to 61 (a debug build), and some were refused.
So a pipeline of up to eight commands that would have to wait for a hot key's window is now sent apart. Longer ones still pay. Under less load the same pair of builds then made 418 and 171 rounds a second, with no refusal.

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
- **No logged vote: a new leader withdraws with a vote of its own.** That saves a sync, but shards would reach different decisions, and a unit that stays on two of them could take effect on one.

# A sound shard lost a move's rows or writes if it missed the forced shard's news

Status: fixed. [An earlier fix](forced-source-empties-the-targets-slots.md) had listed it, and a model staged it in the simulator. 0.2.0 has it too.

## How it showed

One end of a move had the flip in doubt, and the other was forced to start. All four of these lost data on the shard that had lost no disk:

1. The source's news of the flip was lost, and its refusal came. The target deleted the rows.
2. The same from a forced target. The source acknowledged 1,000 adds, and then deleted them.
3. No such message was lost, but a replica that had missed the command joined on an empty disk, and was the first to lead. It had no news to send.
4. No message was lost at all, but the forced target had passed the slots on to a third shard. The source did not recognize its flip, and lost 1,000 adds.

## Cause

A leader took a refusal for final, whether or not the news had come. Only the nodes that the command reached knew the moves. And only those moves kept a leader from serving.

## Fix

- From level 3, a leader whose flip may have been decided answers a refusal with `AskMoves`, and acts only on the reply, which has the other shard's map. If either is lost, its next status query starts that over.
- A replica that was told the moves sends them ahead of each answer to a peer's recovery.
- A leader takes no client's request while it serves a slot that it has heard has moved. Slots are sealed before a flip, so that needs lost commits or a deposed leader.

## Test

Four tests in `histories::flips`, with the mutants `RefusalOfFlipIsBelieved`, `AbsentReplicaHearsOfNoMoves` and `SourceServesSlotsThatItKnowsHaveMoved`.

The earlier test of a forced target wrote only after 20 s, when the source had long adopted the move. The first new ones passed without a fix too: gossip that is lost is not repeated, so the source never heard of the move, and kept its writes.

## Cost

A flip that is refused after a vote ends one round trip later. Below level 3, the first two cases remain.

The moves for a recovering peer are a message of their own. It would have to lose all of them, from each peer and round, and get the answers behind them.

## Attempts that failed

None was built. A refusal could have carried the news, but it has three forms, and one is sent long after the query.

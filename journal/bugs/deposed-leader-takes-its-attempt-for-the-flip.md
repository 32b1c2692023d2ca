# A deposed leader took its own attempt for the flip that was decided

Status: fixed before any release. The simulator found it, with `--moves --seed 9647029` at 1ccbbf34.

## How it showed

A target's leader proposed a flip while it was cut off from its followers. Its successor refused that attempt, and a second one committed. The first leader heard of the move, and delivered its own attempt at the second one's timestamp.
It could commit nothing and confirm no read, so no client saw that.

## Cause

News of a move [overrules the refusal of its flip](forced-shards-news-of-a-flip-is-lost.md). That took any open attempt for the decided one, if its proposal was early enough.

## Fix

It never takes one that the leader may still abandon, since none is decided without this shard's vote.

By reading, a deposed leader that had *inherited* the first attempt can still err in the same way, and as harmlessly. That was not staged.

## Test

`moves::a_deposed_leader_does_not_take_its_own_attempt_for_the_flip`, with the mutant `UnvotedFlipPassesForDecided`.

## Cost

None.

# "Shard N is unreachable" was also said of shards that served

Status: fixed.

## How it showed

A node that was cut off said it of every other shard, although those served everybody else. It was also said of a leader that was only busy.

## Cause

All that a node knows is that the leader has not answered it lately. It cannot tell that leader's death from its own isolation, or from a long turn.

## Fix

The refusal says what is known: "shard N is unreachable from this node, or too slow to answer". When it is given has not changed.

## Test

The simulator's transcript `letting_go` has the words.

## Cost

The text of the refusal is longer.

## Attempts that failed

None.

## Review

Staged on 2 × 3: a node that was cut off gave the new words, while its peer answered the same read.

Only the words changed. No code, script or example matches on the old ones.

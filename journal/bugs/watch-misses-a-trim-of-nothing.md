# `WATCH` does not notice an `LTRIM` that removes nothing

Status: open.

## How it showed

In [the check of the promises](../promise-check.md), beside Redis. `EXEC` ran after another client had trimmed a watched list to its whole length. In Redis it does not. The list is the same throughout, so the history is still strictly serializable.

## Cause

A list gets a new version only if an element is added or removed.

## Fix

None. The trim itself has to give the list a new version. An existing log could then replay to other verdicts, so that takes a new disk format and peer protocol.

## Test

`testing/known-bugs/watch-misses-a-trim-of-nothing.py`, which is expected to fail. The last case of `crates/commands/tests/transcripts/tokens` guards against the attempt below.

## Cost

None.

## Attempts that failed

**`LTRIM` as two steps,** a trim and an empty push. `WATCH` noticed that, but a second reader got a wrong answer from it, and it was undone. A token saves its outputs by the positions of their steps, and its fingerprint covers only the words.
On real processes, `ONCE`, `LTRIM l 0 9`, `INCRBY a 5`, `INCRBY b 700` answered `OK`, `OK`, 5, 700. After a restart with the new build, which had the same formats, the resent block answered `OK`, `OK`, 700, null.
So the number of a command's steps is part of the format.

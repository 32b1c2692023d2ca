# `WATCH` did not notice an `LTRIM` that removed nothing

Status: fixed.

## How it showed

In [the check of the promises](../promise-check-earlier.md), beside Redis. `EXEC` ran after another client had trimmed a watched list to its whole length. In Redis it does not. The list is the same throughout, so the history is still strictly serializable.

## Cause

A list got a new version only if an element was added or removed.

## Fix

A trim gives any list that exists a new version.

## Test

`crates/commands/tests/transcripts/watch`. Without the fix, its `EXEC` runs. The last case of `crates/commands/tests/transcripts/tokens` guards against the attempt below.

## Cost

Such a trim writes the list's header. An older log could replay to other verdicts, so this needs disk format 9 and peer protocol 15, as [another fix](ttl-exceeds-the-lifetime.md) does.

## Attempts that failed

**`LTRIM` as two steps,** a trim and an empty push. `WATCH` noticed that, but a model review got a wrong answer from it, and it was undone. A token saves its outputs by the positions of their steps, and its fingerprint covers only the words.
On real processes, `ONCE`, `LTRIM l 0 9`, `INCRBY a 5`, `INCRBY b 700` answered `OK`, `OK`, 5, 700. After a restart with the new build, which had the same formats, the resent block answered `OK`, `OK`, 700, null.
So the number of a command's steps is part of the format.

## Review

A model review found no fault, by reading. The trim was already a write for claims and for replay, and is still one step. It keeps the deadline, and leaves a missing key missing.

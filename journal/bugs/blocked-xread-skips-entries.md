# A blocked `XREAD … $` skipped entries after an outage

Status: fixed.

## How it showed

A model testing clients sent it while one stream's shard had no majority. The reader was listed as blocked, and never got an entry that was added three seconds later.

## Cause

A blocked command hides refusals, and `$` got its meaning from the first attempt that was answered. So did `+`.

## Fix

A refusal is passed on until each of those has its meaning.

## Test

The transcript `crates/commands/tests/transcripts/blocking`.

## Cost

Such a reader that starts during an outage gets `REFUSED`. One that has begun to wait, or names its ids, still waits through it.

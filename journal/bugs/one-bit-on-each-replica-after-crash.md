# One flipped bit on each replica after a power cut stops the shard for good

Status: open.

## How it showed

After a power cut each replica had one flipped bit in its newest table, each in another key, and all logs were intact. The shard never served again, although two sound copies of every key existed. No answer was wrong.

## Cause

Replicas checkpoint at different places, and each stops its replay at its own damage. The one with the latest checkpoint needs a patch from a peer that has come as far. The others need its snapshot, which it cannot send while a table is damaged.

## Fix

None yet. A wrong one would turn this wait into a loss.

## Test

`testing/known-bugs/one-bit-on-each-replica-after-crash.py` is expected to fail.

## Cost

None.

## Attempts that failed

Letting the applier skip what it cannot read ends the wait, but loses acknowledged writes.

Another attempt has been made, and is held back until it has been reviewed. A replica that is stuck replays its backlog in memory, only to answer a peer's request for a patch. A key that it cannot read is unknown from then on, and it refuses
a range that may hold a record of such a key. Its own store never skips a write.

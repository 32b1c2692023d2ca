# Until the upgrade was finalized, a consumer that had closed took a later entry

Status: fixed. Found by a model testing the fixes to blocking commands.

## How it showed

At level 2, 6 of 60 entries that were added after an `XREADGROUP … NOACK BLOCK 0` had closed never reached the group.

## Cause

[The look that precedes a take](closed-waiter-takes-a-later-job.md) needed an operation of level 3. Below that, the first attempt was the write itself.

## Fix

There it reads the groups' positions and the stream's last entry, as `XINFO GROUPS` and `XREVRANGE` do. If those are too large for one reply, it sends the write.

## Test

`a_blocked_consumer_sends_no_write_until_it_has_seen_an_entry` in `crates/commands/tests/session/catching_up.rs`.

## Cost

Until the upgrade is finalized, each look reads all the groups of its streams.

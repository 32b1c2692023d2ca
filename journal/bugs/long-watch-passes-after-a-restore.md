# A long `WATCH` could miss a key that came and went after an unsafe recovery

Status: fixed.

## How it showed

In a directed test of a session, not on real processes. A client watched a missing key. The shard went back to an old state, and the key was set and deleted. Over five minutes later `EXEC` passed.

## Cause

[A deletion is forgotten after 33 periods](watch-misses-a-key-that-came-and-went.md), and a shard fails a watch that is as old. It tells that age by the period in the watch.
An unsafe recovery takes the shard back to an earlier period, so the watch seemed younger than it was.

## Fix

The client's node also times a watch on a missing key, by its monotonic clock from when it sent the `WATCH`. After 305 s `EXEC` answers `EXECABORT`. The 33 periods take at least 320 s.

## Test

`crates/commands/tests/session/resends.rs`: `a_long_watch_on_a_missing_key_does_not_pass_after_a_restore`. The test after it holds the other side.

## Cost

Such a watch now always fails after 305 s. It used to last longer on an idle shard, and to answer nil if the key had changed. No format changes.

The node checks before it sends the block. So after an unsafe recovery, a block that is then held up for over 15 s on its way to the shard still has only the shard's check.

## Attempts that failed

None. A check at the shard would change verdicts that are in logs already.

# A seal was left with a server that was being replaced

Status: fixed. A model testing the feed under faults found it, 6 times of 6.

## How it showed

While `skein replace` drained a live server, the shard's other nodes were stopped cleanly and started again. No machine rebooted, but the shard waited for `skein confirm-not-restored`.

## Cause

The second node to stop had no replica to spare, and [left its seal](../planned-reboots.md) with the draining server. That was then turned away for good.

## Fix

A server that drains offers to keep no seal. The other node then chooses another peer, or keeps its own.

A server that begins to drain after it has taken a seal still takes that with it. `skein replace` does not begin while a peer is down, unless it is forced.

## Cost

If the only live peer drains, a planned reboot needs an operator.

## Test

`claims::a_draining_server_is_given_no_seal` in the simulator, with a mutant.

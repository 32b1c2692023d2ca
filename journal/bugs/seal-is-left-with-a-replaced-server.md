# A seal was left with a server that was being replaced

Status: fixed. A model testing the feed under faults found it, 6 times of 6.

## How it showed

While `skein replace` drained a live server, the shard's other nodes were stopped cleanly and started again. No machine rebooted, but the shard waited for `skein confirm-not-restored`.

## Cause

The second node to stop had no replica to spare, and [left its seal](../planned-reboots.md) with the draining server. That was then turned away for good.

## Fix

A node that stops picks no keeper whose place an operator has claimed, by its own log. It chooses another peer, or keeps its seal.

At first the draining server made no offer. A model testing that showed that it then passed for dead, so a node gave its seal away although all peers were up.

A server that begins to drain after it has taken a seal still takes that with it. `skein replace` does not begin while a peer is down, unless it is forced.

## Cost

If the only live peer drains, a planned reboot needs an operator.

## Test

`claims::a_draining_server_is_given_no_seal_but_counts_as_up` in the simulator, with a mutant.

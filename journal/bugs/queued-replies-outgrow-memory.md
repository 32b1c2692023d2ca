# Replies that were queued for other nodes could outgrow a node's memory

Status: fixed.

## How it showed

Reads of a 200 kB value came through 45 nodes, faster than the leader's link could answer. The leader grew by 70 MB for each of them, past the manual's figure.

## Cause

Each link could queue 32 MiB, in a buffer that grew to twice that, and nothing bounded the sum. Nor did anything bound the sum of the frames that were being received.

## Fix

All links share a budget of 128 MiB for the replies to reads, and one of 256 MiB for other large messages. A link gets more only while it holds less than is free.
Only the message that is leaving is encoded. Heartbeats, acks and appends count against neither budget. The frames that are being received on bulk links share 256 MiB; one that
does not fit is skipped, and its sender repeats it.

## Test

`stalled_links_share_one_budget_and_hold_up_nothing_else` and `frames_that_arrive_at_once_share_one_budget`, in `crates/server/src/net/peers/tests/mod.rs`.

## Cost

A vote of 8 MiB for more than 32 shards, or more than 32 parts of that size that arrive at once, need resends. Not measured.

## Attempts that failed

None. Messages of up to 1 KiB, and appends, still have only each link's own limit; the delegates' windows bound the former.

## Review

The queues were read for leaked budget and for starvation, and none was found: an empty queue takes a message while anything is free, and a closed link gives its share back. The first case held again.

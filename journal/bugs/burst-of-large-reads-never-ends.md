# After a burst of large reads, every read was refused for as long as the load lasted

Status: fixed.

## How it showed

Reads of a 200 kB value exceeded a leader's 1 Gbit/s for 3 s, and then fell to 40% of it. 25 s later all were still refused.

## Cause

A delegate sends a slow read up to four times, the leader answers each copy, and each link queued 32 MiB. The links were full of replies that nobody waited for.

## Fix

A reply is dropped while a copy is queued, as [a part is](burst-of-large-writes-never-ends.md). It is also dropped if it has not begun to leave within 0.5 s, since its read is about to be refused.

## Test

`a_reply_is_not_sent_again_while_it_is_queued` and `a_reply_that_nobody_waits_for_is_dropped_unless_it_has_begun`, in `crates/server/src/net/peers/tests/mod.rs`.

## Cost

A read whose reply would have begun between 0.5 s and its deadline needs a resend, and may be refused.

## Attempts that failed

None.

## Review

The queues were read for leaked budget and for starvation, and none was found: an empty queue takes a message while anything is free, and a closed link gives its share back. The first case held again.

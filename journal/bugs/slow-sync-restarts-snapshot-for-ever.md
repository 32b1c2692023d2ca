# A snapshot never got through a disk that pauses

Status: fixed.

## How it showed

On a disk where one sync in every 36 MB took 25 s, each pause aborted the transfer, and the node stayed `recovering`.

## Cause

The sender's connection had a link's `TCP_USER_TIMEOUT` of 2 s, which Linux also applies to a full receive window, and a write timeout of 5 s.

## Fix

A sender (`net/sending.rs`) waits for its receiver without a time limit. One that is stuck gives up if the same peer has asked again, or if its own disk is
full, since it keeps tables that compaction has replaced. A receiver still gives up on a silent sender after 5 s, and asks another peer.

## Test

`a_sender_waits_for_a_receiver_that_pauses_unless_that_asks_again_or_the_node_objects`, in `crates/server/src/net/sending.rs`.

## Cost

A receiver that hangs holds one thread of its sender, and up to a copy of the store on that disk until the disk is full. One whose machine has vanished holds
them until TCP gives up, which is about 15 minutes. A transfer that does fail still begins from nothing.

## Attempts that failed

None.

## Review

Read for senders that a dead or hung receiver holds. There is at most one for each peer, which gives up its tables once its disk is full.

# A burst of large writes left a backlog that never ended

Status: fixed.

## How it showed

Writes of 200 kB exceeded a leader's 500 Mbit/s for 3 s, and then fell to 40% of it. The backlog went on growing, and writes waited for tens of seconds.

## Cause

A delegate resends a part that gets no answer, also while the first copy is still queued on the same connection. The link then carried mostly copies.

## Fix

Large messages wait in a queue for each peer (`net/bulk.rs`), and a connection gets the next only when the last has left. One whose copy is still queued is dropped,
silently, so that the peer is not suspected. `TCP_NOTSENT_LOWAT` keeps the kernel from hiding a queue of its own. The same goes for votes, outcomes and the blocks that a recovering replica fetches, and for messages of
1 to 8 KiB while the main link has a backlog. The resends stay, since links break and leaders change.

## Test

`a_part_is_not_sent_again_while_it_is_queued`, `the_blocks_for_a_recovering_replica_are_not_sent_again_while_they_are_queued`,
`smaller_replies_do_not_pile_up_on_the_main_link` and `a_vote_for_another_timestamp_is_no_copy`, in `crates/server/src/net/peers/tests/mod.rs`.

## Cost

One write for each large message, and a wake-up for each 128 KiB that a slow link takes. Not measured.

## Attempts that failed

None.

## Review

The queues were read for leaked budget and for starvation, and none was found: an empty queue takes a message while anything is free, and a closed link gives its share back. The first case held again.

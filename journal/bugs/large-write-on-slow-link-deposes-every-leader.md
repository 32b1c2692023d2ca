# On a slow link, one large write deposed one leader after another

Status: fixed.

## How it showed

On links of 120 Mbit/s, an `MSET` of 7 MiB caused one or two elections a second, often for half a minute, also after its client had hung up.

## Cause

Heartbeats queue behind a block, and a follower allowed for a large one only once all of it had come. The delegate sent the part to each new leader, and its probes were
stuck behind that while the bulk link was being dialled.

## Fix

The host tells the replica whenever part of a large frame arrives. From its leader a follower counts that as a heartbeat, and repeats its ack, so that the leader keeps its
majority. Large messages wait while the bulk link is first dialled, and take the main link only if that fails. And a node's complaint about a leader does not count
while a large message passes between the two.

## Test

`a_block_that_is_long_on_its_way_causes_no_election`, `a_node_that_exchanges_a_large_message_with_a_leader_does_not_depose_it` and `a_leader_that_dies_in_the_middle_of_a_block_is_replaced`, in `testing/sim/tests/sim/slow_links.rs`.
`a_large_message_waits_for_the_bulk_link_unless_that_cannot_be_dialled` and `part_of_a_large_frame_is_reported_with_the_read_that_it_answers`, in `crates/server/src/net/peers/tests/mod.rs`.

## Cost

A leader that is paused is replaced only once its kernel has sent what it holds. The first large message to a peer waits for a handshake.

## Attempts that failed

Without the rule for complaints, links of 120 Mbit/s had no election, but slower ones did: probes waited in the link's own buffer. With it, four requests of 7 MiB
caused none at 40 Mbit/s, and one at 15 Mbit/s on a busy machine, which was not traced.

## Review

By reading: the repeated ack names an old round, so it confirms no new read. A complaint is ignored only while bytes pass between the two nodes, which shows that they are connected. Nothing was staged but the first case, which held.

# `skein replace` panicked if its shard was removed, and a long move reported 0 bytes

Status: fixed. Found by a model running operators' commands at random. Neither harmed any data.

## How it showed

`skein replace` aborted with "the cluster has this shard" beside a `remove-shard`. `skein move` said "Copied 0 B" for a slot that took over 10 s.

## Cause

The first read the folder and the status again and again, and never checked that they still had its shard. The second hung up after 10 s to look for another leader, and the report comes only on that connection.

## Fix

`replace` checks each time, and ends with an error. `move` keeps listening on a thread while it looks.

## Test

`learners::a_replacement_ends_with_an_error_if_its_shard_is_removed` and `moves::a_slot_that_takes_long_is_reported`.

## Cost

A move whose leader has fallen silent ends 2 s later. A piece whose report is lost with its leader is still not counted.

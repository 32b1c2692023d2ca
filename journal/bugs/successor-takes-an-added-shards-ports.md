# A successor took the ports of a shard that was being added

Status: fixed.

## How it showed

In `skein-lab check --resize`. An addition had committed, but no config with it was valid, so `skein add-shard` could never finish.

## Cause

The folder lists a shard only after the commit. While that waited for a leader, `skein replace` took the next ports, which were the same.

## Fix

The note of an unfinished addition has its addresses, and successors get later ports.

A model staged the same with another copy of the folder. Leaders check both changes against the running servers, but an addition still took the ports of a successor that had been claimed and had not started. It now plans around those too.
A learner is known only to its own folder. If its ports are taken, it can be cancelled.

## Test

`a_successor_does_not_take_the_ports_of_a_shard_that_is_being_added` in `crates/cli/tests/cluster/growing.rs`, and `healing::an_added_shard_does_not_take_the_ports_of_a_successor_that_its_folder_has_missed`.

# A successor took the ports of a shard that was being added

Status: fixed.

## How it showed

In `skein-lab check --resize`. An addition had committed, but no config with it was valid, so `skein add-shard` could never finish.

## Cause

The folder lists a shard only after the commit. While that waited for a leader, `skein replace` took the next ports, which were the same.

## Fix

The note of an unfinished addition has its addresses, and successors get later ports. A replacement from another copy of the folder can still collide, if it is on one of the new shard's hosts.

## Test

`a_successor_does_not_take_the_ports_of_a_shard_that_is_being_added` in `crates/cli/tests/cluster/growing.rs`.

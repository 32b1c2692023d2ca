# Two commands could each hold a part of a shard's turn

Status: fixed.

## How it showed

A model review found it by reading. It did not happen in 29 runs of two `skein restart` at once.

## Cause

A command takes the turn at each server in order, and stops at the first that refuses. A restart makes the first server forget, and a waiting command could then take and keep its part. The command at work
then renewed nothing, so both waited until its lease lapsed, for 15 s. Twice that makes `skein restart` skip the shard.

## Fix

A command that is refused gives back what it has at the earlier servers.

## Test

`crates/cli/tests/cluster/rolling/restarts.rs`: `a_command_keeps_its_turn_although_another_is_the_first_to_ask_a_restarted_node`.

# `skein replace` shut out the last copy of a write beside an old disk that nobody had noticed

Status: fixed.

## How it showed

A write is on s0a and s0b. s0a goes down, and s0b restarts on a copy from just before. The shard rightly waits. `skein replace s0a` ends that without `--force`,
and the write is gone.

## Cause

`check_peers` counted a peer that was still recovering as sound.

## Fix

It applies the census, with the old server as a lost disk, and advises `confirm-not-restored` first.

## Test

`crates/cli/tests/cluster/rollbacks.rs`: `a_dead_node_is_not_replaced_beside_a_disk_that_is_or_may_be_old`.

## Cost

Replacing a dead node while a peer is recovering takes a confirmation first.

## Attempts that failed

None.

## Review

`skein replace` [skipped the census](replace-shuts-out-unmounted-volume.md) if the old server answered with an empty disk. That is fixed. The sequence that showed the bug held again.

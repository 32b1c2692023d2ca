# The healer left two dead of five alone, took a misspelt zone, and ran on without a cluster

Status: fixed. The models that built and tested the healer had listed these.

## How it showed

- With two servers of five dead, it replaced neither.
- A spare in `wset` counted as in a new zone, and could give `west` a majority.
- With a wrong folder or network it reached no node, said so once, and kept running as if it guarded the cluster.

## Cause

It demanded that all other replicas are sound, though a recovery among five can do without two. Any unknown name was a new zone. And every failed round counted as an outage to wait out.

## Fix

- The healer names the replica that it has missed for as long. The leader lets one such pass among five, if the three others are sound.
- `heal` and `replace` refuse a new zone that differs from a known one only in punctuation, or by one slip inside a word. A different number, last letter or short label is a real zone, as in `us-east-1d`. A slip in those cannot be told from one.
- The healer fails if no node answers in its first 5 s. A later outage is still waited out.

## Test

In `healing`: `two_dead_servers_of_five_are_replaced_in_turn`, `spares::a_misspelt_zone_is_refused` and `a_healer_that_reaches_no_node_at_its_start_fails`.

## Cost

A healer that starts long before its cluster needs a supervisor that restarts it.

## A second disk

If a second disk is lost before the successor has copied, a shard of three waits. This was staged, and is left so. Two disks of three are gone, and the last cannot know that the two committed nothing without it: [no exception to that rule is safe](../counting-every-replica.md).
`skein unsafe-recover` brings the shard back with all that the last disk has. `healing::a_second_disk_that_is_lost_before_the_successor_has_copied_needs_a_forced_recovery` shows both.

## Review

A model found that the check of spelling rejected `row1-12` beside `row11-2`, since it ran their digits together. It now compares the numbers, as `a_slip_is_told_from_a_neighbouring_zone` tests.

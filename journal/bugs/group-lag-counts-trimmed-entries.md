# A group's lag counted trimmed entries

Status: fixed from level 3 on.

## How it showed

A model testing clients trimmed a stream past a group, which then read all that was left. `XINFO GROUPS` still showed a lag of 10.

## Cause

As in Redis 7.0, the lag was the entries ever added less those that the group has read.

## Fix

Two new queries count the entries after the group's last id, if the stream has ever lost any. They add up the sizes of the blocks on the shorter side. Past 65,536 blocks in one step, the lag is null.

Mending the counter when the group reads, as later versions of Redis do, would leave wrong those that are already stored or imported. At level 2 the old queries stay, since replicas must agree on each output.

## Test

`crates/commands/tests/session/levels`: `a_lag_leaves_out_trimmed_entries_from_the_third_level_on`.

## Cost

For a group in the middle of a long trimmed stream, the command reads the tree's leaves on one side of it.

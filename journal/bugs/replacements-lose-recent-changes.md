# Replacing all servers of a shard lost its recent changes

Status: fixed. A model checking a record of the feed found it.

## How it showed

A feed was stopped, and the three live servers of a shard were replaced in turn. Its cursor of 28 s before was then refused.

## Cause

A successor that is filled from a snapshot records changes only from there on.

## Fix

Once a successor has taken over, `skein replace` copies it [what its peers have](successors-inherit-a-gap.md) of the change log. It keeps that as it would a removed shard's, and reads it where its own has a gap. Another model found that the logs of removed shards had been left out, and they are now copied too.

## Test

`feed::replaced::a_cursor_outlasts_the_replacement_of_every_server_from_snapshots`.

## Cost

The command takes longer by that copy. [The healer made none at first.](healer-hands-down-no-changes.md)

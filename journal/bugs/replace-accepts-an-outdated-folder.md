# `skein replace` accepted a folder that had missed another shard's replacement

Status: fixed.

## How it showed

A model testing the operator's tools replaced servers of two shards from two copies of the folder. The second command said to install its `cluster.toml` everywhere, and the first successor could not start with that.

## Cause

The check compared only the shard of the replaced node. It also passed if nodes were up and none had told its config.

## Fix

It compares every shard and the list of shards, and fails if it gets no config from the nodes that are up. A locked cluster's outdated folder is refused, since another copy has the new keys.
An unlocked one takes in what it has missed, and the command stops once if that is in the node's own shard. Before it says to install the file, it takes in what has changed meanwhile.

## Test

`learners::a_locked_folder_that_has_missed_a_replacement_in_another_shard_is_refused` and `learners::an_unlocked_folder_takes_in_what_it_has_missed`.

## Cost

Copies of a locked cluster's folder can no longer each look after shards of their own.

## Attempts that failed

The first fix refused every outdated folder. A model testing it showed that `heal --connect` outdates an unlocked cluster's only folder, so that no dead node could be replaced without `--force`.

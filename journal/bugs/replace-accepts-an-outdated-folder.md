# `skein replace` accepted a folder that had missed another shard's replacement

Status: fixed.

## How it showed

A model testing the operator's tools replaced servers of two shards from two copies of the folder. The second command said to install its `cluster.toml` everywhere, and the first successor could not start with that.

## Cause

The check compared only the shard of the replaced node. It also passed if nodes were up and none had told its config.

## Fix

It compares every shard and the list of shards, and fails if it gets no config from the nodes that are up. Before it says to install the file, it takes in what has changed meanwhile.

## Test

`learners::a_folder_that_has_missed_a_replacement_in_another_shard_is_refused`.

## Cost

Copies of the folder can no longer each look after shards of their own.

## Attempts that failed

None.

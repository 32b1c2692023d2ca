# `skein status` called a healthy shard unavailable

Status: fixed. A model testing the operator's tools found it.

## How it showed

Two servers of a shard were replaced from another copy of the folder. `status --dir` then said to start the nodes that were down.

## Cause

It followed added shards, but not successors.

## Fix

It follows both, and warns that the folder is out of date.

## Test

`outdated_folders::the_status_follows_successors_that_its_folder_lacks`.

## Cost

One more question if a node is down.

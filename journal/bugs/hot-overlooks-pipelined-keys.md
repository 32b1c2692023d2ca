# `skein hot` overlooked keys in pipelines

Status: fixed. A model testing the promises found it.

## How it showed

After 125,200 pipelined `INCR`s of one key and 626 single ones of another, it listed only the second.

## Cause

A pipeline's round was sampled as one request, and only its first 16 steps, each key once. `rebalance` takes its load from the same samples.

## Fix

Each use of a key is sampled by itself.

## Test

`hot_keys::tests::each_command_of_a_pipeline_counts`.

## Cost

A block that uses a key in two commands now counts twice.

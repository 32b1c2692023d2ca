# `rebalance` and `remove-shard` could fill a target's disks

Status: fixed. The model that built them had listed it.

## How it showed

The commands copied until a target was full. That shard then refused its own clients' writes too.

## Cause

Plans ignored free space.

## Fix

Before anything moves, each target's share is compared with the free space of each of its replicas.

## Test

`full_disks::a_plan_that_would_fill_a_targets_disk_moves_nothing`.

## Cost

A plan counts rows uncompressed, up to the size of the source's store. So data that compresses well can be refused although it would fit. `skein move` has no such check.

## Attempts that failed

The first check passed over a disk without a free byte, as a node also reports 0 before it has measured. Its warnings now tell the two apart. A model reading the code found that, and `a_disk_without_a_free_byte_…` tests it.

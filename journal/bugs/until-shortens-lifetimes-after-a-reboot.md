# `restore --until` ended lifetimes early by the length of an outage

Status: fixed. Found by a model testing backups, and no release had it.

## How it showed

All nodes were down for 8 s, with transactions in doubt. A restore of a moment soon afterwards had deadlines that were 8 s early.

## Cause

It came with [an earlier fix](restore-ends-lifetimes-early-after-a-reboot.md). The replay took a shard's offset from Unix time from its last delivery. But a transaction in doubt is delivered last, with the offset of its proposal.

## Fix

Any change can put deadlines off. Only a reading brings them forward, or a change that the shard itself has given the timestamp, with its latest time.

## Test

`a_transaction_from_before_a_reboot_brings_no_deadline_forward`.

# An interrupted restore cannot go on once the backup's tail has grown

Status: fixed. A model testing backups found it. It came with [tails](../tails.md).

A shard of the old cluster is down, and its following backup still runs. A restore is interrupted. The same command then says that the cluster has a part of another moment, and only a new cluster helps.

With a tail, `Moment::last` was a digest, which `chain_with` no longer found once the tail or the chain had grown.

## Fix

The moment's name has the tail's length, a hash of its run, and how many transactions the chain had beyond the tail's beginning (`TailMoment`). Segments never change, so those give the same rows again. The name fits where the digest was, and no format changes.

Naming the head would not do, since a run keeps only its last 256.

## Test

`a_moment_with_a_tail_is_found_again_after_the_chain_and_the_tail_have_grown` in `crates/backup/src/replay/tests.rs`.

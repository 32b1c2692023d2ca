# A copy of the operator's folder started a cluster a second time

Status: fixed.

[Founders](../founders.md) have since replaced the bootstrap, and that page names the tests that now cover this.

## How it showed

The folder from `skein init` was copied before the bootstrap. Later the machines booted without their volumes, and `skein bootstrap` was run from the copy.
It asked nothing, and a seat that was sold was sold again.

## Cause

Any file named `uninitialized` permitted a bootstrap, and nodes whose folders are all empty have nothing to refuse by.

## Fix

The file names its own inode and birth time, and its folder's. It is marked as used before the first shard is initialized. With a copied or a used file the command
goes on only if every node is enrolled already, which is an interrupted bootstrap, or with `--accept-data-loss`. That flag is also the way in for a folder that was honestly moved.

A file system that is rolled back in place keeps inodes and birth times. With every data folder empty too, that is exactly a new cluster, and nothing can tell.

## Test

In `crates/cli/tests/cluster/bootstrap.rs`: `an_early_copy_of_the_folder_does_not_start_a_cluster_whose_volumes_are_all_missing` and
`the_marker_of_an_unfinished_bootstrap_does_not_start_the_cluster_twice`.

`a_first_bootstrap_that_is_interrupted_at_any_step_can_be_finished` finishes from a copy of the folder. It now passes the flag as long as some node is not enrolled.

## Cost

A first bootstrap from a copy of the folder, or after a move to another file system, needs the flag.

## Attempts that failed

None.

## Review

Read for copies that keep an inode, and for an interruption between enrolling and marking. A copy by hard links has another folder, and no shard is initialized before the mark.

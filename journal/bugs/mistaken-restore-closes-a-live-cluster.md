# A restore that was aimed at a live cluster closed it

Status: fixed. Found by a model testing backups.

## How it showed

A cluster had all its keys in database 1. `skein restore` named it by mistake, and was interrupted. The cluster stayed closed.

## Cause

A restore closes a cluster, and then looks for rows. A quicker look spared clusters in use, but it was a `RANDOMKEY` in database 0. It missed tokens too.

## Fix

The first look is now the same as the second: it reads the shards' rows, as of a mark. So no list of what counts can differ between them.

## Cost

One mark and one checkpoint more, unless the cluster was made for a restore. After the mark it records changes for `keep_changes`.

## Test

`backup::targets::a_cluster_that_uses_only_a_numbered_database_is_never_closed`.

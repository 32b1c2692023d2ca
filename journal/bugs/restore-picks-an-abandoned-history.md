# After a rollback, a restore took the backup of the abandoned history

Status: fixed. Found by a model testing backups.

## How it showed

A clock was ahead for a second, a backup was taken, and all folders went back to copies. The next backup succeeded, but `restore` silently took the earlier one.

## Cause

The latest backup was the one with the highest timestamp, and those of two histories cannot be compared.

## Fix

A run that takes a base lists the place before it asks the cluster for its timestamp. A chain that reaches beyond that is of an abandoned history, and the run notes that it outdates it.

## Test

`backup::clocks::a_backup_after_a_rollback_is_the_latest_although_its_timestamps_are_lower`.

## Cost

Reading a place takes one more listing for each base.

# An import could copy a snapshot from before it began

Status: fixed. A model testing imports found it.

## How it showed

A backup by `redis-cli --rdb` began, the writers stopped, and `skein import` started. The copy lacked their last writes, and the import reported success.

## Cause

With `repl-diskless-sync no`, Redis answers `SYNC` with a save that is under way for a like client. A replica gets the later writes after the file, but the import reads only the file.

## Fix

Before it asks, the import waits for a save that is under way to end.

## Test

`import::servers::a_save_that_began_before_the_last_write_is_not_taken_for_the_snapshot`.

## Cost

That wait.

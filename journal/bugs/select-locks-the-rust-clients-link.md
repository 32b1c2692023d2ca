# One `SELECT 1` through the Rust client got all its clones' requests rejected

Status: fixed. Found by a model testing clients.

## How it showed

After `client.read(SELECT 1)`, every request to that shard failed until the connection was lost.

## Cause

After a failed `SELECT` a node takes no command on that connection, so that no library writes to the wrong database. All clones share the connection.

## Fix

The client rejects every `SELECT` but `SELECT 0` without sending it. The nodes already refuse the other commands that change a connection when they come with `ASYNC`.

## Test

`no_command_changes_the_connection_for_other_requests` in `skein-client` tries 19 such commands, alone and in a block.

## Cost

None.

## Attempts that failed

None.

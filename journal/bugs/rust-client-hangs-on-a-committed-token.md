# The Rust client's `commit_as` never returned for an invalid block under a committed token

Status: fixed. Found by a model testing clients.

## How it showed

A token had committed. A second call gave it a block with a value of 2 MiB, and never ended.

## Cause

After a rejection the client asks `OUTCOME`. If that says `COMMITTED`, it resends the block for its saved replies. But a node rejects an invalid block before it looks at the token.

## Fix

A rejection that follows `COMMITTED` ends the call with `Error::Unexpected`, which says both. If no other call has used the token, the block that committed is this one, so the client still waits for a node that takes it.

## Test

`an_invalid_write_under_a_committed_token_ends_and_is_not_called_unapplied` in `skein-client`.

## Cost

None.

## Attempts that failed

None was built. `Error::Rejected` would promise that nothing was applied, and an older node can reject the very block that committed.

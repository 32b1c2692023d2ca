# A user who had been removed could still log in

Status: fixed.

## How it showed

Six `skein user` commands ran at once in one folder. After a restart of the node, a user whose removal had been reported still logged in. So did an old password.

## Cause

Each command read, changed and wrote `users.toml` without a lock, and all used the same temporary file. The rename was not synced either, so a power cut could undo it.

## Fix

A command holds a lock on `keys/` from reading the list until it has written it, and while it writes a node's key. The folder is synced after each rename.

## Test

`changes_to_users_that_are_made_at_once_all_count`, in `skein-trust`. Without the lock, changes fail or are lost. No test covers the sync.

## Cost

One more sync for each file that `skein init` and `skein user` write. Not measured.

## Attempts that failed

None.

## Review

A further reading of the change found no way around it, and the first case held again.

# A following backup offered moments that it lacked, while a transaction was in doubt

Status: fixed. Found by a model testing backups.

## How it showed

A shard was cut off, and the cluster lost before that healed. `verify-backup` offered a moment, and `restore --until` lacked every write of the seconds before it, on healthy shards too.

## Cause

The transaction in doubt holds the cursor back, while the shards' times go on. Whenever the cursor moved at all, the backup dated it by those times.

## Fix

A shard's time counts only once the cursor has passed all that was delivered or proposed there by then (`feed/dating.rs`). A mark keeps the former date, since it has everything that was acknowledged before it.

## Test

`backup::following::no_moment_behind_a_transaction_in_doubt_is_offered`.

## Cost

Under load the last moment is about one poll earlier.

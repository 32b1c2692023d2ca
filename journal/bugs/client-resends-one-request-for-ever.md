# One request stopped all others of the Rust client for ever

Status: fixed.

## How it showed

After a command of over 2^20 words, or a write that took over 2 s to upload, nothing for that shard was answered.

## Cause

A route resends all that is unanswered on each new link. The node closed the link at the first; the client gave it up at the second, since its health check waited behind the upload.

## Fix

The client rejects unsent what could close or confuse a shared link: too many words or bytes, and `MULTI`, `ASYNC` and the like as commands. A check gets 10 µs more for each byte ahead of it.

## Test

`crates/client/src/tests.rs`: `a_command_that_would_break_every_link_is_rejected_unsent`. `crates/client/src/link.rs`: `a_check_behind_a_large_request_gets_time_for_its_upload`.

## Cost

A link that dies silently just after a large upload is given up later. A new leader is found as soon as before.

## Attempts that failed

None.

## Review

An upload slower than 100 kB/s [still restarted for ever](client-restarts-a-slow-upload-for-ever.md), which is now fixed. Reading the table of commands showed no other one that closes a shared link.

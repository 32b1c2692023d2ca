# The Rust client waited for a shard that did not have its key

Status: fixed. Found by a model testing clients.

## How it showed

A slot moved while the client was idle, and then its former shard hung. A write to the key waited for the whole outage. Writes to a key such as `memo({})` were refused while an unrelated shard was down.

## Cause

A request chose its route once. A token took its key's tag, or the whole key in braces, which names another slot if the key has a `}` or is too long.

## Fix

A route whose shard is silent asks other nodes for the map, and gives back the requests whose slots have moved. Their tokens make the resend safe. A token takes a numeric tag of its key's slot.

## Test

`rust_client.rs` among the cluster's tests.

## Cost

A process's first commit makes a table of 16,384 tags.

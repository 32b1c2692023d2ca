# The Rust client waited for a shard that did not have its key

Status: fixed. Found by a model testing clients.

## How it showed

A slot moved while the client was idle, and then its former shard hung. A write to the key waited for the whole outage. Writes to a key such as `memo({})` were refused while an unrelated shard was down.
And an idle client lost its cluster for good once all the shards that it knew had been removed.

## Cause

A request chose its route once, and an idle client followed only one shard's servers. A token took its key's tag, or the whole key in braces, which names another slot if the key has a `}` or is too long.

## Fix

A route whose shard is silent asks other nodes for the map, and gives back the requests whose slots have moved. Their tokens make the resend safe. A token takes a numeric tag of its key's slot.
An idle client takes in all servers whenever it hears that slots have moved.

## Test

`rust_client.rs` among the cluster's tests.

## Cost

A process's first commit makes a table of 16,384 tags.

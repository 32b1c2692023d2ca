# Pipelined publish locks a numbered database

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

On databases 1 to 15, a pipelined PUBLISH keeps its neighbours' keys locked while the channel's shard is down.

docs/commands.md, Pipelines: if one shard of a round fails, the keys of the round's commands for other shards "are free for other clients within half a second". Neither of the two exceptions applies here. Databases: a numbered database "needs no other shard".

Clients of database 1 pipeline `LPUSH queue job` and `PUBLISH channel wake`, with no MULTI. The database is on shard 1, and the channel on shard 2, which is paused. From then on the queue cannot be read or written by anybody until shard 2 is back. Requests on that database wait, so its workers hang and are not even refused. On database 0 the same pipeline frees the queue.

Cause. `Clients::classify` (crates/frontend/src/clients/passing_on.rs) does not mark a patient request as shared, so its shards never withdraw from it. `Combination` (crates/commands/src/session/combine.rs) merges such units across shards all the same. journal/waiting-in-outages.md mentions this, but the manual has no such exception.

Suggested fix (untried): end a patient round before a unit that needs another shard.

With CONTROL=1 the clients use database 0, with the queue on the same shard.

## Test

`testing/known-bugs/pipelined-publish-locks-a-numbered-database.py` is expected to fail.

# Shard that fails in a flush stops all others

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

If one shard fails during a FLUSHDB, the healthy shards serve no key for as long as it is down.

Promise (the brief's "convoys", and docs/promises.md, 5): requests for other shards go on when one shard fails. The manual lists this as a limit.

A client sends FLUSHDB on database 0. Shard 2 is killed a few message delays later. Shards 0 and 1 then refuse every read and write, also of new keys, until it is started again. The script notes whether database 1, which the flush does not touch, is refused too.

Cause: each shard votes on the flush once its timestamp is final, and its lock covers all keys (`Conflicts::claim_everything` in crates/protocol/src/delivery/conflicts). Without the last shard's vote nobody can end it.

Fix, untried: let one shard decide a flush, so that only its failure can hold the others. Or let blind writes, and reads of keys that are absent, pass a flush in doubt, since their answers are the same either way.

CONTROL=1 has the same outages, with an MSET of all shards in place of the flush.

## Test

`testing/known-bugs/shard-that-fails-in-a-flush-stops-all-others.py` is expected to fail.

# Lone sale is refused after a rush

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

After a rush of one second, a sale whose fare rises is refused at every attempt, although its client is now the only one.

Promises (docs/promises.md, 5): a shard serves while a majority is up; only overload, hot keys, full disks and slow syncs cause refusals; and the cluster heals by itself. No fault happens here. The reply, "REFUSED the keys that it reads keep changing", is false: nobody writes them.

The script draws a seat from a counter, and takes a fare that depends on the seat from a wallet on another shard, whose balance it returns. Six clients buy for a second, without a refusal. Then one client goes on alone. After a few sales each of its requests spins for a second and is refused. That lasts for as long as it keeps trying at that node, even if it backs off for half a second each time.

SHAPE chooses what keeps the wallet from being lent: `watch` (a WATCH of it, the default), `get` (a GET of it in the block), `condition` (EXEC IFNE) or `field` (it is a hash with one field's TTL). A value of 20 KB, a TTL that is read, or a PUBSUB do the same. A constant fare is safe.

Cause, by a reading of the code (crates/commands/src/script). In the rush, `Contention::note_amounts` marks the counter for this script, and that mark never ends. `Execution::for_decider` then calls `ask_for_amounts`, which makes each attempt stale on purpose, so that the wallet's shard will lend it. If it cannot, the attempt just is stale. The way out is a turn, but `Contention::turn` calls a request starved only if a key has changed under it, and for a lone client none has. `Heat::note_attempt` counts the request's own retries as overlaps, so the counter stays crowded and a decider is chosen again.

Fix, untried: do not ask for amounts again once such an attempt of the request has come back stale, and count no request as its own rival.

CONTROL=1 leaves out the rush.

## Test

`testing/known-bugs/lone-sale-is-refused-after-a-rush.py` is expected to fail.

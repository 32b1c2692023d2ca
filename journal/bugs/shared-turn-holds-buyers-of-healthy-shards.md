# Shared turn holds buyers of healthy shards

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

One buyer's failed shard leaves up to dozens of other buyers without a reply, and locks their wallets, for the whole outage.

Promise (the brief's "convoys", and docs/promises.md, 5): requests for other shards go on when one shard fails. The manual now excuses scripts that share a turn. But a client cannot ask for or avoid that sharing, and its own keys are all on healthy shards.

Sixty buyers draw a seat on shard 0, and write an order that is named after it and their own wallet, both on shard 1. One more buyer has its order and wallet on shard 2. Shard 2 is paused, at moments that vary. If a turn is being voted on then, none of its members is answered, and every request for their wallets is refused, until shard 2 is back. Had they run alone, only the train would be held, and they would be refused at once.

Cause: a joint batch (crates/commands/src/script/joint.rs) is one transaction of all its members' shards, and no shard may withdraw a member.

Fix, untried: let a shard withdraw the members behind the first that needs the failed shard, as it does in pipelines. Or batch only scripts that have so far needed the same shards.

CONTROL=1 has the same outages, with the last buyer's keys on shard 1 too.

## Test

`testing/known-bugs/shared-turn-holds-buyers-of-healthy-shards.py` is expected to fail.

# `MGET` of expiring keys is refused

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

On an idle, healthy cluster, an MGET is refused again and again for as long as its keys expire one after another.

Promise (docs/promises.md, 5): a shard with a healthy majority serves. The limits allow refusals while keys expire only for KEYS, DBSIZE and blocks with many TTLs of several shards, because those read two clocks. This is a plain MGET on a cluster of one shard.

A cache is filled at 200 keys a second, all with the same TTL. While those 600 keys end, nearly every MGET of them waits 0.7 s and gets "REFUSED a shard is overloaded, or a key is held by a stalled transaction". There is no other client. It takes only that one of the keys ends in the time of one deletion, so 200 keys that end 10 ms apart do across three shards. DEL and EXISTS of those keys are refused too, and so is an HSET of many fields that end in turn. On database 1 the MGET waits instead.

Cause: a read that meets a due key has no verdict (Executor::note_if_due in crates/data/src/executor.rs). Its delegate deletes the keys that were due, through the log, and reads again (Delegate::postpone in crates/protocol/src/delegate/continuations.rs). By then the next key is due. journal/field-lifetimes.md describes the same starvation under "Crowds", but it was cured only for the fields of a hash.

Fix, untried: let a read leave due keys out as it does due fields, and answer once its time is in the committed log. A write could delete the due keys that it meets itself, at its date.

CONTROL=1 lets all keys end at the same moment.

## Test

`testing/known-bugs/mget-of-expiring-keys-is-refused.py` is expected to fail.

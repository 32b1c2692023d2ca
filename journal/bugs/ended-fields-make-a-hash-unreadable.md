# Ended fields make a hash unreadable

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

After many fields of a hash have ended together, reading its few live fields is refused for seconds, on an idle and healthy cluster.

Promise (docs/promises.md, 5): a shard with a healthy majority serves. The manual's only exception for ending fields is for transactions across shards.

All holds of a sale end at its close. One field has no TTL. HGETALL should then give that field, and gets "REFUSED a shard is overloaded".

Cause, by its look: a read of the whole hash waits until every ended field has been deleted, which is done in small steps.

Fix, untried: a read passes over ended fields without waiting for their deletion, as HLEN does.

CONTROL=1 lets only 2,000 fields end.

## Test

`testing/known-bugs/ended-fields-make-a-hash-unreadable.py` shows it. That depends on the machine's speed, so CI does not run it.

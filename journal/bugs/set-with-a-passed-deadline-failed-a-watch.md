# A `SET` with a passed deadline failed the watches of a missing key

Status: fixed from level 5 on. Suspected by a model reading the code, and shown by one testing transactions.

## How it showed

One client watched a missing key, and another sent `SET key v PXAT 1`. The key never existed, but the first one's `EXEC` gave null, and subscribers heard of a deletion. Redis 7.0 fails that watch too. Valkey 9 and Redis 8 do not.

## Cause

The step wrote "no record" over no record, and every such write leaves a record of a deletion.

## Fix

Guards read those records, so replicas must agree on them, and the stored operation cannot change. At level 5 a `SET` gives its Unix time as `Deadline::Until`, with which a missing key stays untouched once that time has passed. A new variant of `ExpiryOp` would have had to be handled wherever `Set` is.

The client's node cannot simply send a `DEL`, for only the shard's clock says whether the deadline has passed.

[`RESTORE … ABSTTL`](restore-of-an-ended-key-announces-a-deletion.md) had the same fault.

## Test

`levels::passed_deadlines` in `skein-commands`.

## Cost

None.

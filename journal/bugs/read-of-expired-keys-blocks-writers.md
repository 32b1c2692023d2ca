# A read of expired keys locked them while another shard was down

Status: fixed.

## How it showed

Clients sent only `MGET`s of keys on two shards, just past their deadlines, and one shard died. The other refused a `SET` of such a key until the first was back.

## Cause

The delegate expired the due keys of all shards in one transaction. That is a write across shards, which cannot be abandoned after its vote.

## Fix

`Delegate::postpone` sends one expiring transaction to each shard, all at once. The request goes on after the last, or shares the first refusal. One after the other, they would have taken a wide request past its deadline.

## Test

`each_shard_expires_its_keys_alone_and_the_request_waits_for_all` in `crates/protocol/src/delegate/tests.rs`. The test after it covers the refusals.

## Cost

Such a request counts once more in the delegate's quotas for each shard with due keys.

## Attempts that failed

None.

# A read of expired keys locked them while another shard was down

Status: fixed.

## How it showed

Clients sent only `MGET`s of keys on two shards, just past their deadlines, and one shard died. The other refused a `SET` of such a key until the first was back.

## Cause

The delegate expired the due keys of all shards in one transaction. That is a write across shards, which cannot be abandoned after its vote.

## Fix

`Delegate::postpone` sends one expiring transaction to each shard, as many at once as the quotas allow. The request goes on after the last, or shares the first refusal. One after the other, they would have taken a wide request past its deadline.

## Test

`each_shard_expires_its_keys_alone_and_the_request_waits_for_all` in `crates/protocol/src/delegate/tests.rs`. The two tests after it cover the quotas and the refusals.

The script that first showed the bug, which is not in this repository, no longer stages it, with or without the fix. A node's first write without a token now asks for the shard's time, so the keys' deadlines came 40 ms after the script expected them.
With one write before those, it fails without the fix and passes with it. Its replacement is `a_read_of_expired_keys_leaves_none_locked_whenever_its_other_shard_dies` in `testing/sim/tests/sim/time.rs`.

## Cost

Such a request counts once more in the delegate's quotas for each shard with due keys.

## Attempts that failed

The first version asked all shards at once whatever the quotas. In seeds 4896 and 19278 a delegate then worked on more requests than its limit.

## Review

The replacement fails with one transaction for all shards put back. Unlike the script it did not check its own staging. It now demands that the shard dies before, during and after the expiry, and that the other keeps its leader.
The 40 ms are one round trip on the script's slow links, once for each node and shard. Saving it would take the shard's time in the replies to reads, so it stays.

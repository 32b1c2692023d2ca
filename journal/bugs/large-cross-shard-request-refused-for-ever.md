# On a slow link, a large request of two shards was refused however often it was sent

Status: fixed.

## How it showed

On an idle cluster with links of 300 Mbit/s, an `MSET` of 7 MiB with one small key on another shard was always refused, and so was the `MGET`.

## Cause

After 50 ms the shard with the small part sent a status query, which overtook the large part and got it abandoned. The delegate gave up a decided read after 100 ms, with its reply on the way.

## Fix

While [a large frame arrives](large-write-on-slow-link-deposes-every-leader.md) from a delegate, a leader abandons none of its unknown transactions. A decided read is not given up
before its deadline while one arrives from its leader. Both end 150 ms after the last bytes, so a dead delegate's transaction is still abandoned. One that is in the way is abandoned as before.

## Test

`a_transaction_is_not_abandoned_while_its_part_arrives` and `a_decided_read_is_not_repeated_while_its_reply_may_be_queued`, in `testing/sim/tests/sim/slow_links.rs`.
`a_transaction_is_abandoned_once_its_part_stops_arriving` and `a_transaction_whose_part_arrives_holds_up_nobody` try the rule where it must not hold.

## Cost

A part or a reply that was lost is noticed later while other large messages come from the same node.

## Attempts that failed

None.

## Review

A restarted delegate's other messages [kept its former transaction open](large-messages-keep-an-orphan-in-doubt.md). That is fixed. A delegate that has not restarted resends a lost part.

# A write without a token can land late if the network loses its client's close

Status: open.

The common cases are fixed. [Three rarer ones](#what-stays) are not.

## How it showed

On real processes, with a packet filter. [Promise 4](../../docs/promises.md#4-outcomes-are-definite) lets such a write land late only if the network keeps both it and the close from the node. Here the node had the write.

- A node was paused. A client sent it `SET k old`, lost its link, closed the connection, and set `k` to `new` through another node. When the first node woke, `k` became `old`.
- No pause is needed. The `SET` waited behind a write to a shard without a majority, and started when that one was answered. It did so even if the link had healed, as the close had yet to be resent.

## Cause

The node took a connection for abandoned only on seeing its close or a reset. One whose close is lost looks like an open one.

## Fix

The node asks for a sign of life instead (`server/src/frontend/tokenless.rs`). The kernel knows when a client last sent data or an acknowledgment. If that was a second ago or more:

- The connection's requests wait until its next reply is acknowledged. A closed socket answers with a reset, and a lost one not at all. A client that has no room for the reply is waited for only 250 ms.
- Until there is a reply, a write that has waited unread counts as taken up a second after the client was last heard. So its time limit ends about two seconds after that.

Both cases now leave `k` at `new`, also for blocks, scripts and `ASYNC` units. The stock clients still pay once through a paused node. The fix has had no second reader.

## What stays

The first is shown by a test. The others were found by reading.

- The kernel tells only the age of the newest input. If the link heals and delivers more input in the second before a stall ends, the older write looks new.
- A request that the node has read has no reply to probe with until it ends. So a script that runs for seconds, or is stalled between two of its rounds, starts its write however long its client has been unheard.
- A proxy, or a client with a full receive buffer, can pass for a live client after the close.

## Test

- `crates/cli/tests/cluster/failover.rs`: `a_write_that_has_waited_at_a_paused_node_overwrites_no_later_one`.
- `crates/server/src/frontend/clients/tests.rs`: `an_unheard_client_must_acknowledge_a_reply_before_its_next_write_starts`. Both fail without the fix.
- Expected to fail, in the same file: `later_input_does_not_hide_how_long_a_write_has_waited`.

## Cost

A live client whose write without a token has waited at a stalled node for about two seconds gets `REFUSED`, and can send it again. It used to commit.
After a request that took over a second, the rest of a pipeline waits up to 250 ms longer. A connection in use costs four more system calls a second. No format changes.

## Attempts that failed

These were given up on paper.

- Counting every write's limit from when its client was last heard would cover the scripts. But a live client is silent while it waits, so a script that needs two seconds could never write, and the limits allow that.
- Counting it from the write's own arrival would cover all three cases. But it would also refuse the end of every pipeline that takes two seconds, as in a bulk load.
- A TCP keepalive needs no reply to send. But a closed socket acknowledges it like an open one, until its close gets through.

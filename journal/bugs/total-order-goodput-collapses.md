# With total order, goodput collapses under overload, and clients that retry keep it there

Status: fixed.

## How it showed

With `delivery = "total-order"`, two shards and links of 3 ms, clients wrote new keys of both shards, each at most every 0.4 s, and 30 ms after a refusal. With 20, 60 and 400 clients, 50, 87 and 16 committed each second.
The default delivery committed 979 with 400. The machine was busy, so the ceiling is higher on a quiet one.

In [the check of the promises](../promise-check-earlier.md), 66 writers arrived each second and retried without end. In four rounds with total order, some node then could not write for 60 s after every fault was gone,
and again after a restart of all nodes. That ended when the clients stopped. Nothing was lost or wrong. One of the rounds was repeated on 499dc03, and failed alike. No round with the default delivery did.

## Cause

Under total order, transactions of several shards take turns whatever their keys, so no key's window holds them back. Only the shards' windows do, and those never fell below 32.
Six delegates so kept about a hundred transactions open, which at a message delay each is a longer queue than the 0.35 s after which a leader abandons one as stalled.

## Fix

Under total order a shard's window can narrow to one request.

## Test

`testing/sim/tests/sim/backlogs.rs`: `an_overload_under_total_order_keeps_its_goodput`. With links of 5 ms, 6 clients commit 600 in 3 s. So do 400 clients now; before, they committed 163.

On real processes, 400 clients now commit about 250 a second and wait for about a second at most, in 15 runs.

## Cost

Under total order a burst starts from a smaller window. The default delivery is unchanged.

The queue still grows with the number of nodes that send to one shard, by one transaction for each, so nodes now pause, but [it can still cost goodput](total-order-goodput-falls-with-many-nodes.md).

## Attempts that failed

None.

## Review

The least window was 4 at first. With 30 nodes and links of 10 ms, 400 clients then committed 41 where 6 committed 300. With one request they commit 256 (`and_so_does_one_from_thirty_nodes`).
On real processes that case went from 5 to 78 a second. Without any delay, on a busy machine, 400 clients at six nodes committed 5 to 55% fewer in five runs, and more were refused.
The tests' cluster gained `with_delay`. Its `new` passes the former delay, so no other test has changed.

A model review saw that test fail with a least window of 4. Writes of one shard may pass a full window, so it was suspected that they now starve the others. They do not: with up to 120 such clients beside 400 that
span shards, those committed within 4% of what they do alone. The tests' changes weaken nothing: the older test has the same nodes in the same order, the same delay and the same limit, and `TestCluster::key` tries its new tags only after all the old.

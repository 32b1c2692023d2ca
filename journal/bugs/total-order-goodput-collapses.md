# With total order, goodput collapses under overload, and clients that retry keep it there

Status: open.

## How it showed

With `delivery = "total-order"`, two shards and links of 3 ms, clients wrote new keys of both shards, each at most every 0.4 s, and 30 ms after a refusal. With 20, 60 and 400 clients, 50, 87 and 16 committed each second.
The default delivery committed 979 with 400. The machine was busy, so the ceiling is higher on a quiet one.

In [the check of the promises](../promise-check.md), 66 writers arrived each second and retried without end. In four rounds with total order, some node then could not write for 60 s after every fault was gone,
and again after a restart of all nodes. That ended when the clients stopped. Nothing was lost or wrong. One of the rounds was repeated on 499dc03, and failed alike. No round with the default delivery did.

## Cause

The load is more than total order can carry. Why goodput then falls was not traced. Each leader had about 60 to 240 transactions open.

## Fix

None.

## Test

None in the project's harness.

## Cost

None.

## Attempts that failed

None was made.

# After `bootstrap --lost-shard`, the shard's nodes could not write to healthy shards

Status: fixed.

## How it showed

A node started once with a fast clock, or was restarted twenty times. Its shard was then lost and initialized again. Writes through that node
to a healthy shard hung or were refused for ever, while `/health` said 200.

## Cause

A shard ignores a part that is behind its delegate's horizon. Horizons were kept by node, and ordered by incarnation. The new history knows nothing of
the old one's incarnations, and only the wall clock kept its own above them. `unsafe-recover` from an old disk had the same hole.

## Fix

A transaction's id names the origin in which its delegate recovered, and horizons are kept by node and origin. A running delegate keeps that origin
through an unsafe recovery, so no open attempt gets a second id. `AskRelease` names the latest id that the shard remembers, and a delegate of another origin releases
just up to that one. So nothing leaks, and the old origin's later incarnations are not covered if its folders are put back.

## Test

`testing/sim/tests/sim/initialization.rs`: `the_delegates_of_a_new_history_are_not_behind_the_horizons_of_the_old`.

## Cost

Four bytes in each id, on the wire and in the log, and eight in memory. A shard keeps one more horizon for each node and origin that has written to it.

## Attempts that failed

At first only the later of two horizons was kept, which leaked in one seed of 7,500: the dead process's last horizon was further on, and still awaited the id. Now their union is kept.
Raising a running delegate's incarnation was rejected: it would resend open attempts under new ids, which could run twice.

## Review

The test fails if ids name no origin, and the first case holds on real processes. By reading: the union of two horizons releases nothing that a live delegate awaits, since an attempt
is in every horizon that its shards get while it is open. Only a process of another origin with the same node's id could release it. That was not staged.

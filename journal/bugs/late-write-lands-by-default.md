# A write without a token landed late under the default settings

Status: fixed in 0.3.0, and [that fix was withdrawn](../progress-not-age.md), since it refused healthy loads. `behind_proxy = true` keeps it. No fix is possible if the network holds back both the write and the close.

## How it showed

A model that listed the broken promises found it among the manual's limits, and two tests asserted that the write lands. A client gives up on a long pipeline, and writes the key through another node.
Its old write then overwrites that. It took a proxy that the node did not know of, a lost half close, or a half close or TLS close behind more input than the node reads ahead.

## Cause

[Acknowledged replies renewed the stamps](../stamps.md) of every connection, so that bulk loads would work unchanged. An acknowledgment proves only that some socket exists.

## Fix

No stamp is renewed, unless the connection's name begins with `bulk-load`. The third option below was [added later](shared-connection-is-refused-for-its-queue.md).

| Option | Why not |
| --- | --- |
| `behind_proxy` on by default | To run one load, an operator would restart all nodes, and make every connection unsafe. |
| A new command | Pools would not repeat it on a new connection, and 0.2.0 would reject it. A name can be set before the upgrade, and shows in `CLIENT LIST`. |
| Renew up to the stamp of the newest input | A slow proxy goes on delivering for a client that it has lost. And the end of a long pipeline would still be refused. |
| Let an old write land if nobody has written its key since | It would keep nearly all loads working. But versions carry no time that a frontend could compare with, and the write would still follow its client's later reads. Not built. |

A write that the network holds back together with its close arrives with the same bytes, at the same time, as one that was sent later. Only a token carries the time of sending.

## Tests

In `crates/cli/tests/cluster/late_writes.rs`, the two tests `no_write_lands_though_much_input_hides_the_…` and the case `unknown-proxy`. In the simulator, `only_a_bulk_load_is_renewed`, with the mutant `AnyConnectionRenews`.
Its random proxies no longer announce themselves. The older cases now run as bulk loads, so they still test the limits on renewal.

## Cost

A pipeline's writes without a token are refused once they have waited 2 s, unless it has that name. Reads, tokens and clients that keep less than 2 s of work in flight are not affected. `skein import` uses tokens.

These are single runs of one pipeline of `SET`s of 100 bytes, with a debug build of 3 × 3 nodes on a shared machine.

| `SET`s | Named | Refused | Time |
| --- | --- | --- | --- |
| 100,000 | No | 0 | 0.4 s |
| 300,000 | No | 0 | 1.0 s |
| 1,000,000 | No | 441,269 | 8.0 s |
| 1,000,000 | Yes | 0 | 2.9 s |
| 3,000,000 | Yes | 0 | 8.3 s |

A model testing the change had 30 to 68% of 1.5 million `SET`s from a plain `redis-cli --pipe` refused, and in one run most of 1,000 pairs of `LMOVE` and `HSET`. A test's 4 MB of `DEL`s on a full shard needed the name too.

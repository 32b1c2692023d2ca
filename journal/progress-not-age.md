# A write is judged by its connection's progress, not by its age

Status: current.

## The problem

0.3.0 refused a write without a token once it had waited for 2 s in which its client sent nothing, unless the connection was named `bulk-load`.
[That rule](bugs/late-write-lands-by-default.md) kept a proxy from finishing the pipeline of a client that it had lost. But it fired on healthy clusters, with stock tools:

- `redis-cli --pipe` had 84 to 96% of 1.5 million `SET`s refused, so the load was applied in part.
- BullMQ's `addBulk` added 7,744 of 20,000 jobs, and its workers recorded good jobs as failed.
- 600 to 795 of a rate limiter's 1,000 scripts were refused.

A late write breaks neither serializability nor definite outcomes, since a write without a reply is still open. So the rule traded a common, certain failure for a rare one.

## The choice

[Renewal](stamps.md) now holds for every connection. A write starts only if no close has been seen, the client has sent input or acknowledged a reply in the last 2 s, and the replies never paused for 2 s while it waited.
A client that closes resets the next reply, one that is cut off acknowledges none, and a stalled node or shard pauses the replies.

| Option | Result |
| --- | --- |
| Keep the rule, and the name | The refusals above. Users learn of the name from an error, after half a load has been applied. |
| Renew all but connections that begin with a PROXY header, as in 0.2.0 | The shipped HAProxy config sent that header, so the recommended setup kept the refusals. |
| No bound at all, as in Redis | Any node takes writes. So a paused node could wake, and overwrite what its client has since written elsewhere. |
| Renew a load that outgrows the read-ahead only while its input keeps flowing at some rate | On paper only. It would stop a half close that hides behind 32 MiB. But a proof needs megabytes a second, so large, slow loads would be refused again. |
| **Renew all, and have the proxy pass a loss on** | None of the three workloads had a refusal. Nor had loads with TLS of 2 million values of 1 byte, or 300 of 1 MB. |

`behind_proxy = true` keeps 0.3.0's rule, for all connections, whatever their names. The PROXY header is still accepted, and means nothing.

## What is left

Two clients send the packets of a live one, [so no node can tell](stamps.md#what-cannot-be-told-apart). Their writes can land for as long as the replies keep flowing.

- A proxy that has lost its client and keeps the connection.
- A client that acts as such a proxy itself: it half closes, keeps taking replies, and its close is lost or waits behind more input than the node reads ahead.

HAProxy's `tcp-ut 2s` removes the first. It also resets a client whose receive window stays shut for 2 s. One that left 1 MB of replies unread for 4 s was dropped, and one that left 20 MB for 1 s was not.
A prototype had loaded 1.5 million keys through it by one pipeline of redis-py. On a busier machine that was reset, while 100,000 passed.
The shipped config has it anyway, because that client gets an error, where a late write is silent.

### Why the node cannot judge by the key

One proposal was to refuse an old write if another client has written its key since. Take a live loader whose `SET` waits behind ten seconds of its own pipeline, while another client sets the same key.
Then replace the loader by a proxy that has lost its client, who is that other writer. Every node receives the same bytes at the same times, so both writes are refused or neither is.

Refusing both keeps the bound, but breaks promise 5 on a healthy cluster: every long pipeline of jobs or counters shares keys with other clients. That is 0.3.0's failure again, and `behind_proxy = true` offers it already.
So no rule at the node can serve the one and stop the other. Nor can the 2 s be 0, since a close may be lost, and silence takes time to notice. Within those limits the bound [now holds as stated](one-deadline.md).

## Deleting the code that raced the 2 s

`catching_up.rs` and `stock.rs` let blocking pops share a transaction, and let transactions pass commands about the node, once a pipeline had waited 0.1 s. They were 280 lines, with branches in five other files.
These are three runs each on 3 × 3 nodes with 1 ms links, on an overloaded machine. The first column is a release build and the second a debug build. Nothing was refused.

| One pipeline of | 0.3.0 | Without that code |
| --- | --- | --- |
| 1,000 `BLPOP`s of a full list | 0.16 to 0.18 s | 13 to 16 s |
| 1,000 `LPOP`s | 0.03 to 0.04 s | 0.03 to 0.04 s |
| 1,000 pairs of `SET` and `CLIENT ID` | 0.16 to 0.19 s | 4.9 to 5.6 s |
| 10,000 `SET`s, with an `INFO` after each thousand | 0.20 to 0.22 s | 0.37 to 0.38 s |

The first and third rows lose much, but they came from tests that looked for refusals. A worker sends one blocking command at a time, and `LPOP` empties a full list as quickly as before.
The code also had [a bug](bugs/withdrawn-pop-is-refused-early.md) with no known fix, and let `INFO` show the node as it was after later commands. So it went. It is in commit 39fd952c.

One exception stays: a pipeline that is behind may add to a stream and trim it in one transaction. Programs do send `XADD` and `XTRIM` in turn.

## Checks

The simulator's audit is as strict as before for direct clients, however they leave, and for proxies under `behind_proxy`. A client behind any other proxy counts as gone from the first pause in its replies.
Without faults, such a client may now get no refusal either.

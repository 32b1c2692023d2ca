# A live client's writes were refused for the length of its queue

Status: fixed, in part as below, and wholly by [judging a write by progress](../progress-not-age.md). Found by a model testing job queues. 0.2.0 does not have it.

## How it showed

One BullMQ worker with `concurrency: 300` had over 2 s of scripts waiting on its one connection. About 1,100 were refused, and hundreds of jobs that had succeeded were recorded as failed.

## Cause

[Only a bulk load's stamps were renewed](late-write-lands-by-default.md), although this client sent new commands all the time.

## Fix

A close follows all input. So while replies flow, waiting commands share the stamp of their connection's newest input. That is as sound as the stamp of that input itself, also behind a proxy:
one that has lost its client has nothing new to send, and what the node has held back gets no new stamp.

The last commands of a burst are still refused if they wait for 2 s in which nothing is sent. No fix is possible for those: a socket that has been read to its end without a close is also
[what a proxy shows that has lost its client](../stamps.md#what-cannot-be-told-apart).

## Why the bursts were slow

A trace of BullMQ's scripts showed about 45 rounds for each 64 of them. Now there are about 7, and `addBulk` takes one in place of two.

| Cause | Fix |
| --- | --- |
| Each merged script was charged for compiling its 40 KB, though that is done once. So 64 passed the limit, were split, and the groups grew again from one. | A repeated source costs a sixteenth. |
| Each group fetched the records that the last had just written. | It takes those as its first guess. |
| A script that failed on a guess hid the keys of all behind it. | They run too, once the run is known to be stale. |
| Each round found only one more page of a list. | A missed end is fetched for all the scripts. |
| Each run on a background thread started the thread, built an interpreter and compiled the script. | A thread waits a moment for more. |

With debug builds of 3 × 3 nodes on 1 ms links and an overloaded machine, `addBulk` added 6,400 to 8,400 jobs before its first refusal, against 3,000 before. One run beside other tests added only 1,700. So 10,000 are still too many there.

A rate limiter's 1,000 scripts gain nothing. Each reads a `PTTL`, and those of alternating shards [cannot share a round](ttls-of-several-shards-can-be-refused.md). On three shards that is about 667 rounds of three
message delays or more, which is over 2 s on links of 1 ms. With one `{tag}` they share rounds.

## Why the rest had no fix

Step 3 below is the promise that has since been given up, for a proxy that hides a lost client.

1. Client A sends a burst that takes ten seconds, and reads the replies. Client B sends the same through a proxy, and closes at once. That close is lost, and the proxy takes the replies.
2. The node gets the same packets from both, unless a reply makes A send something. So it treats both alike.
3. No write of B may be seen to take effect after 2 s. So each of A's must take effect by then, or be refused, or land so that nobody can tell when.
4. However fast the node is, some burst takes longer, since [some commands need a message each](ttls-of-several-shards-can-be-refused.md).
5. Anybody can tell when these writes land. A rate limiter's deadline shows it, and so does the id of a BullMQ event. Even with false times, a worker that empties the queue after 3 s has seen that the later jobs were not there.
   Making it wait would lock keys for as long as any burst lasts.

| Option | Result |
| --- | --- |
| Let a late write land if no other client has touched its keys | Its best case was staged on real processes, by a connection that called itself a bulk load and had the cluster to itself. All 1,000 scripts ran, where 778 were refused otherwise. But a later `PEXPIRETIME` showed that the last had landed 8.0 s after it was sent. So the rule would have to leave out both workloads, and the leaders' part was not built. |
| Take acknowledgments, keepalives or an open window as proof of the client | A proxy's kernel gives them all. Trusting them is what let 0.2.0's writes land late. |
| Ask for a TLS key update | A proxy that ends TLS answers it, and most connections have no TLS. |
| Trust a peer on the same machine | That is where a sidecar proxy runs. |
| Make the client send a command | RESP has no request from the server. A close or a false `NOSCRIPT` makes ioredis send again, but other libraries then repeat the whole pipeline, or change its order. |

## Test

`crates/commands/tests/session/merged.rs` counts the rounds. The simulator's `a_live_clients_long_burst_of_jobs_is_served` failed until every connection was renewed.

`a_write_waits_for_as_long_as_its_client_goes_on_sending` in the simulator, with the mutant `LaterInputProvesNothing`. The worker then completed 2,000 jobs without a refusal. With `concurrency: 1000`, 64 jobs failed in one run on the overloaded machine, and none in another.

## Cost

If the network holds back a client's close together with some input, earlier writes that still wait can land as late as that input could.

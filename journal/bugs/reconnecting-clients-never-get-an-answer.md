# Clients that time out and reconnect keep an overloaded cluster from answering anybody

Status: fixed.

## How it showed

Nine nodes shared a core. After a pause, 24,000 clients with a timeout of a second reconnected and resent. Next to none was ever answered: 276 in 43 s.

## Cause

Connections were adopted without limit, and served oldest first. So the nodes worked only for connections that had closed. And at 10,000 to 20,000 connections a second,
merely accepting and closing them took most of the core.

## Fix

A node is overloaded for 2 s after it has refused a request for that reason, or has found a connection that timed out in its accept queue (`net/overload.rs`). During that time:

- New connections are parked, unread, while 64 others await adoption or their first answer (`frontend/newcomers.rs`). A refusal for overload is no answer: the resend counts too.
  One that is still open after a second is let in anyway.
- While any is parked, the client ports accept no more, and their accept queues shrink from 1,024 to 32 (`net/preauth.rs`). The kernel ignores the other attempts, which costs the
  node nothing, not even a TLS handshake. The queue is short enough for those in it to be served in time.

Requests for [a failed shard](failed-shards-clients-keep-new-connections-out.md) count for none of this, nor does one that has waited for over a second, or a slow script that finds no thread.
And a timeout in a queue that the node itself held back is no sign of overload, or slow requests could keep one going on an idle node.

Every client had booked after 10 to 18 s in each of 15 runs, at load averages of 28 to 94 on 32 cores. Eight of those had no raised priority.

## Test

`crates/server/src/net/preauth.rs`: `while_connections_are_parked_none_is_accepted_and_few_wait_in_the_kernel`, `a_connection_that_times_out_in_the_accept_queue_is_a_sign_of_overload_unless_it_was_held_back`.
`crates/server/src/frontend/clients/tests.rs`: `after_an_overload_new_connections_wait_and_the_newest_open_one_goes_first`, `a_connection_is_new_until_it_gets_more_than_a_refusal_for_overload`,
`requests_that_wait_for_a_failed_shard_do_not_keep_new_connections_out`, `no_connection_is_parked_for_much_longer_than_a_second`, `a_slow_script_that_finds_no_thread_is_no_overload`.

## Cost

During an overload a new connection may wait, or its attempt may be ignored, so that it takes a second or more. That goes for an operator's too, but not for the ports of peers and of HTTP.
`skein status --connect` waited only 0.6 s, so it often failed at such a node. It [now waits 10 s](status-gives-up-on-an-overloaded-node.md). With `--dir` it uses only HTTP.
A few refusals are enough: beside a flood on one key and 3,000 clients that connect for each request, a tenth of a bystander's connections took over 3 s, and not 0.08 s.
Without an overload nothing changes.

## Attempts that failed

The first fix only parked connections, and held in one run of seven. The busy machine was not to blame: with their core to themselves, the nodes still answered only 5,239 in 45 s.
These were single runs, cut off after 20 s:

| Beside parking | Booked |
| --- | --- |
| Resends and silent connections count, and failed shards' requests do not; but every connection is accepted | 1,243 |
| The short queue, but requests for a shard that is only *suspected* do not count | 4,723 |
| The short queue, and only those for a *failed* shard do not count | all, after 19 to 26 s in three full runs |

Slowing `accept` with a long queue cannot work, since whoever gets to its head has timed out. Raising the 64 gradually after an overload, lowering it to 32, and counting a connection
while it is silent made no difference that showed above the noise.

## Review

Parking, and the release of stuck permits, were each taken out alone, and their tests failed.

A second review attacked real processes, while a bystander connected five times a second with a timeout of 5 s. It found two faults. Each test failed without its fix.

- Connections that had been accepted earlier took permits without limit, and so kept the port closed. With 200 first requests a second on one hot key, and an overload, the bystander got 0 of 29 answers.
  Now a parked connection is let in after a second, or two on a quiet node: 29 of 29, with a median of 1.1 s.
- Ten runaway scripts kept an overload going, although their threads are apart from the node's. Beside a hot key's 3,000 clients, the bystander's median was 3.3 s. Now it is 0.11 s.

Strangers with 3,000 idle and many closed connections parked nobody, and a burst of 6,000 connections to a healthy node was answered in full within 1.7 s (1.5 s before the limit). `/health` always answered, and the queue was long
again after every overload. Of 26,000 writes without a token, sent while the accept queue overflowed 49,000 times, all unacknowledged ones and every twentieth other were read back.
None was lost or applied twice, or landed over 0.1 s after its connection's close. That was on loopback. On a real network a full queue can drop the end of a handshake, and so hold back
[a write and its close alike](abandoned-write-overwrites-later-ones.md).

Another model review covered those two changes, and found no fault.

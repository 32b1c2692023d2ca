# A write without a token can land late if the network loses its client's close

Status: fixed.

[Stamps](../stamps.md) replaced the probes, and that entry names the tests. One case remains as [a limit](../stamps.md#what-cannot-be-told-apart): a proxy that the node does not know of.
The rest of this file is about the probes.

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

Both cases now leave `k` at `new`, also for blocks, scripts and `ASYNC` units. The stock clients still pay once through a paused node.

The [review](#review) added three rules:

- The kernel tells only the age of the newest input, and a closed socket goes on resending. So input no longer answers a probe.
- A connection's input may have been **held up** for two seconds: its frontend took no turn for that long, it waited that long to be accepted, or a request took that long with others behind it. For merged scripts all rounds count.
  It is then [in doubt](close-waits-behind-abandoned-writes.md#fix), however lately it was heard, until a reply is acknowledged.
- A script has no reply to probe with, and a live client is as silent as a lost one. So the time limit of its write begins a second after its first run, at the latest.

[The check of the promises](../promise-check-earlier.md#the-late-write) found one more way, with six pipelined `SET`s. If the node's own machine has no route to the client, or its packet filter drops the output, the probe stays unsent.
The node took that for a full receive buffer. It now also waits while output is unsent and the client's window has room for the next segment (`server/src/net/tcp_state.rs`).
A smaller window does not count, as the kernel holds a segment back that does not fit. Nor does a connection that was reset, whose dropped output the kernel still counts as unsent.
On real processes `k` now stays `new` in both cases, behind 5 and 300 writes. Six clients that sent 30,000 writes through a pause before they read any reply all finished, with various receive buffers, at an MTU of 1,500 and of 65,536.

## What stays

A write that waits behind other requests still starts if its client passes for a live one.

- The client's receive buffer is full, so no probe can be sent. Shown on real processes, and by a test. It counts as full if its window has no room for the next segment.
- The node's own machine cannot send to the client, and runs Linux before 5.4, which does not report the window. By reading only.
- A proxy has lost its client, and goes on taking the replies. Shown on real processes with a connection that stays open, which is all that the node sees. No probe can tell that from a live client.
- The client acknowledged the probe before it closed, and the network delivers that acknowledgment late, but not the close. By reading only.

Two fixes are left to try, and neither covers everything. One is the count of window probes [below](#attempts-that-failed). The other, not built, is to refuse every write without a token that a held-up connection has sent so far.
That would also cover a proxy, but not behind a long pipeline of quick requests. Only an age limit on every write covers that, and it would refuse the end of every bulk load.

## Test

- `crates/cli/tests/cluster/failover.rs`: `a_write_that_has_waited_at_a_paused_node_overwrites_no_later_one`.
- `crates/server/src/frontend/clients/tests.rs`: `an_unheard_client_must_acknowledge_a_reply_before_its_next_write_starts`. Both fail without the fix.
- For the review's rules, `input_at_the_end_of_a_pause_does_not_let_an_older_write_through` in the first file. In the second, `later_input_does_not_hide_how_long_a_write_has_waited`,
  `a_write_behind_a_stuck_request_waits_for_an_acknowledgment_however_new_the_last_input`, `input_does_not_answer_a_probe` and `a_late_round_of_a_script_gets_no_new_time_limit`. All fail without those rules.
- For the unsent probe, `output_that_stays_unsent_though_the_window_has_room_awaits_an_acknowledgment` in `crates/server/src/net/tcp_state.rs`, which fails without that rule. It uses made-up kernel numbers, since removing a route takes privileges.
- Expected to fail, in `clients/tests.rs`: `a_client_that_has_no_room_for_a_probe_does_not_pass_for_a_live_one`.

## Cost

A live client whose write without a token has waited at a stalled node for about two seconds gets `REFUSED`, and can send it again. It used to commit.
After a request that took over a second, the rest of a pipeline waits up to 250 ms longer. A connection in use costs four more system calls a second. No format changes.

A live client to which the node's machine cannot send now fares like one whose packets are lost on the way: its pipeline waits until the probe gets through, and writes without a token that are too old by then are refused.

A connection that was held up waits 250 ms. If no reply is due, its next write without a token is refused, however new. If it is half closed, all are. So the first write of pipelined scripts that take two seconds together is refused, however quick it is. An idle frontend wakes four times a second.
A script without a token that needs over two seconds to reach its write is [refused every time](slow-script-without-a-token-is-always-refused.md). With 15 ms on each link, 40 dependent reads of another shard still commit (2.1 s), and 150 need a token (7.7 s).

## Attempts that failed

- Receive timestamps (`SO_TIMESTAMPNS`), to learn the age of the oldest input. The kernel merges segments and keeps the newest time: a byte that had waited for 2 s showed 50 ms.
- Waiting for all output to be acknowledged, sent or not. It stops the write of a client with a full buffer. But a live client that sent 30,000 writes before it read any reply hung after a pause of its node.
- Waiting while a window probe is unanswered (`tcpi_probes`). It stopped that write too, and that client finished. It was left out: window probes back off to two minutes,
  so by reading it misses a link that fails between two of them, and one lost packet can stall a live client for as long.
- On paper only: a TCP keepalive needs no reply to send. But a closed socket acknowledges it like an open one, until its close gets through.

## Review

On real processes, a model review made `old` overwrite `new` in five more ways, which are now fixed: a `PING` arrived just before a pause ended, on an accepted connection or on a waiting one;
it arrived just before a stuck request ended; the node was paused during a script; and a script needed 150 rounds.

Live clients sent 3,000 blocks of two shards through a pause of 3 s, with 1 ms and 40 ms of injected delay: reading at once, reading 7 s later, or half closed. Each block was applied wholly and in order, or refused and not applied.
An open connection had at most one refused. A pipeline over TLS, on a node without I/O threads, did the same.
On a healthy cluster, idle connections, and pipelines whose replies were not read for up to 10 s, had no refusal. A node that waited for an acknowledgment used no more CPU than its peer, and went on when the link healed.

Another model review attacked those three rules. The one for scripts [refuses slow scripts of live clients](slow-script-without-a-token-is-always-refused.md), and took a runaway script's error away, which is fixed. The other two held:

- Eight pipelines of 60,000 `SET`s, with all six nodes on one core, had no refusal. Nor had four through a leader's pause of 3 s. With values of 50 kB that core was overloaded, and these rules refused none.
- redis-py still pays once through a refusal, a paused node and a killed one, in both modes.
- An `EVAL_RO` that fetches 8 MiB is often refused on a starved core, at its deadline. That is so without these rules too: 15 of 36 in each build, none for lack of a token.

A further model review attacked the exemption for a script that fails. The attempt itself cannot write: one shard's verdict is always the error or stale, nobody may run it again without its program, and the next run is judged afresh.
A block with writes around such a script changed nothing. But merged scripts that failed or were refused started again one by one, with new time limits and no probe.
On real processes, a quick `SET` in front of a script of 150 rounds overwrote a write made 3 s later, with or without the error. Their connection now counts as held up, and that `SET` is refused.
`merged_scripts_that_were_slow_together_do_not_start_again_without_a_probe` fails without that.
A further model review found no fault in that change, by reading. It affects only merged scripts that have taken two seconds.

A further model review could not make the rule for unsent probes hang a live client. On real processes, 96 clients each sent 1,500 writes through a pause before they read any reply, with various receive buffers, segment sizes and MTUs. Half also lost their route for 5.5 s.
All finished, and every reply was true. The cost showed: those without a route had up to 297 writes refused, against at most one before the rule. With a receive buffer of 1 kB, the kernel then took 20 s to send those refusals.

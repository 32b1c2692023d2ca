# A proven age for every command

Status: partly replaced by [judging a connection's progress](progress-not-age.md). The three rules for stamps stand.

0.3.0 renewed [only the connections that asked](bugs/late-write-lands-by-default.md). Now [all are renewed](progress-not-age.md), and the PROXY header no longer matters.

## The problem

A client that gives up on a write without a token goes on through another node. The write that it left behind must then land soon or never.
The node took a write for fresh unless it found a reason for doubt: silence, a full buffer, a slow request. Four rounds of review each found another case, and each case got another rule.
[Two](bugs/lost-close-lets-a-write-land-late.md) [bugs](bugs/tls-close-lets-a-write-land-late.md) were left, and of 15 cases staged on real processes, 8 landed late.

## The choice

A write now needs proof of its age. Each command has a **stamp**, a time at which its client had not closed, and is proposed within 2 s of that or never.
The three rules are at the top of `crates/frontend/src/stamps/mod.rs`. Why each holds:

- **Arrival.** A close follows the input before it. If the socket was empty at some time, neither later input nor the close had arrived by then. The time is read before the poll that shows the socket empty.
  A poll that fills its buffer proves nothing, so the buffer then doubles. A new connection is as old as the last empty accept queue, or as the accept that made room for it. The clock counts a suspended machine's sleep.
- **Back-pressure.** Input can also wait at the sender, if the node does not read. So the node reads on, up to 32 MiB beyond what the session takes. When it cannot, or has not read 8 KiB for a second, stamps stand still.
  A shorter stall goes unseen, so a stamp can be up to a second too late.
- **Renewal.** A closed socket answers data with a reset. So if a byte that left after some time is acknowledged, the socket existed then. A half-closed socket exists too, and so does one that has only sent TLS's `close_notify`.
  But that close is in the stream. If the node has read all that had arrived by some time, and found none, there was none. A stamp is renewed to the earlier of the two times.

Every missing piece of evidence leaves a stamp older, which can only cause a refusal.

## What cannot be told apart

Take a live client that has sent a long pipeline and reads its replies. Replace it by a proxy whose client sent the same bytes and then vanished. The node receives the same packets at the same times.
It must finish the first pipeline, or no bulk load works. So it finishes the second. Only the proxy's presence can tell them apart, so the node must be told of it:

- A connection that begins with version 1 of the PROXY protocol is never renewed. `deploy/haproxy.cfg` sends that. It needs no setting, cannot be forgotten on one node, and leaves direct connections their bulk loads.
  Anybody may send the header, since it only makes the node stricter.
- `behind_proxy = true` does the same for every connection, for proxies that cannot send the header.

Three more clients show the node the packets of a live one, and each acts as its own proxy. One keeps its socket open and takes the replies. One half closes, and the network loses that close but delivers its acknowledgments.
And one half closes behind more input than the node has room for: 32 MiB, or 1 MiB if clients hold half of their memory budget. A node with bounded memory cannot see the end of every stream.
`behind_proxy` covers all three. So does any wait of 2 s without a reply, which is when real clients give up.

## A close behind much input

**No rule can stop that write and let every bulk load through.** Let the node be able to store *M* bytes of a connection, in memory or on disk, and let its kernel and the client's hold *K* more.

1. The input is some commands that are answered steadily for ten seconds, then a write, then filler.
2. Client A is `redis-cli --pipe` with endless filler. Nothing stalls, so its write must be applied, after ten seconds.
3. Client B sends the same, and half closes as soon as its kernel takes no more. It goes on reading replies. Its write must not be applied.
4. Until the write has had its turn, the node can discard none of the filler, since A needs it run. So it takes at most *M* + *K* bytes, and both clients' last bytes wait behind a closed window.
5. A FIN has a sequence number after all data, and `close_notify` is data. So neither leaves B. Its acknowledgments and window probes are those of A, and so is its answer to anything that the node can send:
   a TLS key update is answered in the stream too, behind the filler. Only a reset passes data, and only a full close sends one.

The node sees the same packets, so it treats both alike. A spool on disk would raise *M*, and let one client fill the disk. Asking for input to keep arriving at some rate refuses A.

The write is late only if all of these hold: the socket stays open, no pause in the replies reaches 2 s, and more follows the write than the node reads ahead. These were staged on real processes, with and without TLS, in `late_writes.rs`:

| The client leaves a write behind, and… | It lands late |
| --- | --- |
| half closes or sends `close_notify` behind 31 MiB, while replies keep coming | No |
| fills all buffers and closes its socket | No |
| fills all buffers and half closes or sends `close_notify`, while a shard without a majority holds up the replies | No |
| does the same while replies keep coming | **Yes** |

The first staging of the last row was wrong: the write was refused. Its filler was large commands, of which the session took another 32 MiB, and the client stopped at a short pause of its window. So the close got through.

## Options

| Option | Result |
| --- | --- |
| More probes | Every round found another case. 8 of the 15 landed late. |
| No renewal | None landed late, but a prototype refused 78% of 20,000 pipelined scripts on a healthy cluster. |
| Renewal by acknowledgments alone (the prototype) | 1 of 15, the proxy. But it renews a half-closed socket for ever, and one that is closed only by TLS. |
| Read only when the session has room, and ask `FIONREAD` every 100 ms | On paper only. A TLS alert cannot be seen without decrypting all before it, and a TCP close waits in the sender's kernel. Waits of under 2 s for each bufferful also add up without bound. |
| **Read ahead, and renew only as far as the stream has been read** | 1 of 15, and none once the proxy is known. |

## Wrong guesses

- **A loader acknowledges its replies.** One that writes everything first, as redis-py's pipeline does, has no room for them. Its new input now counts instead, but only while its window is closed with nothing in flight.
  A socket that is closed with unread data is reset at once, so it cannot send that input.
- **Merging 8 scripts instead of 64 is enough.** Merged `RENAME`s can need a round each, so any fixed number stalls on some link. They are now split after half a second, or once they need over 20 ms of CPU, and the window starts again at one.
- **A third attempt means that there will be many.** With that rule, 60 scripts that follow one pointer took 35 s on 50 ms links, against 0.9 s before. A write that follows a fetch now goes ahead.
  On links of 70 ms or more those scripts are still split before they get that far, and take about a second each. Waiting longer there would stall a load of `RENAME`s.

## Earlier bugs, and their tests

`late_writes.rs` is in `crates/cli/tests/cluster`, and runs real processes. The tests in `failover.rs` and the simulator's `late_writes` are unchanged. Each rule also has a test and a mutant [in the simulator](simulated-sessions.md).

| Deleted test | What is as strict |
| --- | --- |
| `the_writes_of_a_closed_and_silent_connection_are_refused_unless_they_have_tokens`, `a_late_reply_does_not_hide_that_its_connection_was_abandoned` ([bug](bugs/abandoned-write-overwrites-later-ones.md)) | `no_write_lands_after_a_pause_of_its_node`, `only_a_write_without_a_token_is_refused_for_its_age`, and `a_write_starts_within_two_seconds_of_its_stamp_or_within_one_if_its_client_has_closed` |
| `a_close_that_waits_behind_unread_input_lets_no_write_through`, `a_pause_just_before_a_read_does_not_hide_a_close_behind_the_input` ([bug](bugs/close-waits-behind-abandoned-writes.md)) | The cases `large` and `behind-a-full-buffer` of the first, and `stamps_lag_by_a_stall_until_the_node_has_kept_up_for_a_second` |
| `an_unheard_client_must_acknowledge_a_reply_before_its_next_write_starts`, `a_write_behind_a_stuck_request_waits_for_an_acknowledgment_however_new_the_last_input`, `input_does_not_answer_a_probe` | `no_write_lands_behind_a_stuck_request`, where even an acknowledgment does not help, and `input_renews_only_a_bulk_load_that_has_no_room_for_replies` |
| `later_input_does_not_hide_how_long_a_write_has_waited` | `input_at_the_end_of_a_pause_does_not_let_an_older_write_through`, and `input_is_as_old_as_the_last_empty_socket_however_new_the_rest_is` |
| The two tests of unsent probes, in `tcp_state.rs` | `a_stamp_is_renewed_to_when_the_last_acknowledged_reply_was_sent`: only an acknowledgment counts |
| `a_client_that_has_no_room_for_a_probe_does_not_pass_for_a_live_one`, which was expected to fail | The cases `StopsReading`, which pass |
| `a_late_round_of_a_script_gets_no_new_time_limit`, `a_late_script_gets_its_error_unless_a_leader_could_still_make_it_write` | `a_slow_script_gets_an_error_without_a_token_and_commits_with_one`, and a test of the second name in `crates/frontend` |
| `merged_scripts_that_were_slow_together_do_not_start_again_without_a_probe` | `a_request_has_the_stamp_of_the_last_byte_of_its_oldest_command` |
| `a_silent_connection_that_is_still_open_goes_on_after_a_probe` | The tests of bulk loads. After a stall of 2 s a live pipeline no longer goes on; that is a cost. |

## Cost

- A live client's writes that have waited 2 s without any reply are refused. If it was streaming, so are those of the next second, or until the node has caught up with it.
- A load that half closes at the end of its input, as `nc -N` does, loses what has not started a second later.
- Input that was read ahead counts in the clients' memory budget. A few slow loads can hold half of that, so other large clients overrun it sooner.
- A script that needs over 2 s to reach its write [needs a token](bugs/slow-script-without-a-token-is-always-refused.md).

Release builds, on 3 × 3 nodes. The machine had twice as many runnable threads as cores, so times are noisy, and counts are not. CPU times are medians of three runs, but the idle one is a single run.

| At the client's node | Probes | Stamps |
| --- | --- | --- |
| System calls about the socket's state, for 5,000 single `SET`s on 10 connections | 393 | 0, and one for each new connection |
| The same, for a bulk load of 2 million | 55 | 375 |
| Frontend CPU for a single `SET`, with 200 connections | 16.8 µs | 18.2 µs |
| Frontend CPU for a `SET` of the bulk load | 1.05 µs | 1.05 µs |
| Peak memory with that load | 178 MB | 211 MB |
| CPU of an idle node, whose client ports now look at their queues four times a second | 1.9 ms/s | 2.7 ms/s |

`redis-cli --pipe` loaded `SET`s, large values, `HSET`s, `RENAME`s, and scripts of many rounds or much CPU, on links of 1, 50 and 100 ms. Nothing was refused. With probes, 3 of the 14 loads on the first two had a refusal.

## Review

A model review staged these on real processes, on a busy machine. It fixed [one bug](bugs/faults-give-a-script-a-permanent-error.md).

| Case | Result |
| --- | --- |
| 48 loads by `redis-cli --pipe` and redis-py, on links of 0, 15 (with TLS) and 100 ms | 47 had no error. One that alternated `SET` and `DBSIZE` had 4,999 of 5,000 writes refused. A first `DBSIZE` of 2 s would explain that, but it was not timed. |
| 200,000 and 800,000 `SET`s and then a half close, on 15 ms links | 85% and 59% were refused. With probes none was. The break stays: a client that gives up by a half close sends the same packets. |
| redis-py on asyncio and uvloop gives up on a TLS pipeline of up to 70 MB; a plain socket half closes behind up to 64 MiB | No late write. The machine took all 64 MiB at once, so a close that is hidden behind more input was [staged only later](#a-close-behind-much-input). |
| A TLS handshake that begins after 2.3 s | One of three had the write behind its `AUTH` refused. The first input can be as old as its connection. |
| A PROXY header in two pieces, before TLS | The handshake failed. [That is fixed](bugs/split-proxy-header-fails-before-tls.md). |
| 30 pipelines of 40 MiB at once | All ended well, and a bystander had no error. |

By reading, a stall of under a second adds to the bound, so the manual now gives three seconds for that.

## A second model review

### The deleted tests

Each of the 15 was read beside its successors. Every case of a late write has one. But those on real processes wait 3.5 s, where the old ones waited 1.2 s, and those of `Stamps` leave out the frontend. So three tests were added to `crates/frontend/src/clients/tests.rs`:

| What had no test as strict | Now |
| --- | --- |
| Just over a second after a close, writes are refused, also behind the first refusal, while reads, tokens and open connections go on | `a_second_after_a_close_only_writes_without_a_token_are_refused` |
| A late reply does not hide a close. An unheard client's write starts if it acknowledges, and only then | `a_write_behind_late_replies_starts_only_if_its_client_has_stayed_to_acknowledge_them` |
| A script's second round has the limit of its first | `a_later_round_of_a_script_gets_no_new_time_limit` |

Two differences are by design. A client that is silent without a close has 2 s, where a probe began at 1 s; the promise was always 2 s. And three old tests had a live client go on after a longer stall, which is the first cost above.

### A clock that counts a suspension

This was only read, since no machine could be suspended. The replica has one monotonic clock, and it now jumps by the length of a sleep.

| What uses it | Effect |
| --- | --- |
| Elections, heartbeats and deadlines | None. `Stopwatch` counts at most 20 ms of any gap, as for a paused process. |
| The limits of writes, `TIME` and `WATCH` | They now cover a sleep, and can only refuse more. |
| The shard's time: lifetimes, tokens and records of deletions | It runs on while all replicas sleep, where it used to stand still. That is right if the kernel measures the sleep truly. |
| The note of the time for the next process | It counts by the raw clock, which leaves out a sleep. So it stays a lower bound. |

**One assumption is new.** Unless its counter runs through the sleep, Linux measures that by the battery clock, in whole seconds, and somebody may set that ahead meanwhile. The woken replica's estimate is then ahead, followers take it from each other,
and the next leader logs it. Lifetimes and tokens end early by as much. Leaving the sleep out of the shard's time is no cure, since a write's limit is judged by that too, and a woken leader would take an old write. So [the promises](../docs/promises.md#what-they-rest-on) name it.

### A pipeline of `SET` and `DBSIZE`

The refusals in the first review are those of a stall. On an empty store, 5,000 such pairs from redis-py ran for 194 s without one. With three million keys a `DBSIZE` took up to 1.4 s, and nothing was refused.
With seven million, one took 2.9 s, and all the writes behind it were. A client that has heard nothing for so long may have given up, so that stays.

# One moment for each answer

Status: current.

## The problem

A block with `PTTL`s of two shards [could show them at different times](bugs/one-answer-shows-two-times.md). Leaders held their clocks and moved the holds to one instant of a
common time. Four rounds of patches narrowed the fault, and made other requests [wait for the holds](bugs/holds-delay-other-requests.md).

No patch could end it. Shift one shard's whole run by less than a message delay: no node sees a difference, but the right answer changes. A random race that demands one real instant
for each answer found 207 wrong runs in 1,000.

## The options

| Option | Result |
| --- | --- |
| The latest of the shards' times wins | One fast clock ends other shards' lifetimes early. Not built. |
| Expiry as a plain logged event | Lifetimes become minimums, and a key can be [seen alive after a later one expired](bugs/key-is-seen-alive-after-a-later-one-expired.md). Not built. |
| Measure round trips, refuse distant shards, or delay all replies | [Built earlier](bugs/one-answer-shows-two-times.md#prototypes): wrong on uneven links, no answers, or 84 ms for every request. |
| Keep two `PTTL`s, and answer only if both fall into one millisecond | Sound, but refused for ever on any real link. An error is more useful. |
| A prototype: splitting marks one part, in the log, to show its exact time, and the others prove that their answers held | 0 wrong in 3,000. Two `TTL`s take 9 delays, 7 of 20 blocks of 1,000 `TTL`s are refused, and a new leader abandons the other parts. |
| **The same, with the roles settled by the leaders** | Chosen. Two `TTL`s take 6 delays, 1 of those 20 is refused, and a new leader goes on. Nothing new is logged. |

## The design

[`dating.rs`](../crates/protocol/src/delivery/dating.rs) has the rules. With its lock, each leader says how closely its part shows the time. A part that does so more closely than all others
is the reference, and its date is the transaction's moment. Without one, the moment is that of the last grant. Every grant precedes that moment and every check follows it, by causality alone.
So all locks are held then, and a verdict that is true from grant to check is true then.

- **A tie has no reference.** With one, the others' spans last five delays, and without one they last two at most. That is quicker, and risks fewer changes of a `TTL` for any number of shards.
- **A part that alone needs a date is always the reference.** So a booking with a hold on one shard is never abandoned for its time.
- **A new leader starts the span at the proposal,** whose time is logged and precedes every grant.
- **`TTL`, `PTTL` and `PEXPIRETIME` are new operations.** They [need a date even for a lifetime that their transaction gave](bugs/given-lifetime-is-shown-whole.md). The old operations could not change: an old log may hold one
  with a vote that counts and no date, which a new leader would then abandon. `RENAME` and `COPY` keep the old one, so they count as no `PTTL`.
- **`TTL` still outputs milliseconds,** rounded. In seconds, a token saved before the upgrade would be answered a thousand times too high.
- **Two `PTTL`s fail at a shard.** An error from the node would be quicker, but would tell a resend that it was aborted when its token had committed before the upgrade.
  The first try ran such a block as a script. The folders of disk format 10 showed that this garbled the saved answer, since scripts number their steps differently.
- **A script's `TTL` is certified by its seconds,** but still waits for its expected time if it is the reference. Otherwise a slow script with 1,000 `TTL`s of one shard could never commit.
- **A stale verdict is true only as long as its records,** since a script that only reads is answered from them.
- **A pipeline ends its transaction before a second shard's `PTTL`,** or once it has so many `TTL`s of several shards that one attempt in five would fail. Merged scripts that read lifetimes of two shards are run again one by one.

## What it costs

Simulated, with δ for one message delay.

| Transaction of two shards | Before | After |
| --- | --- | --- |
| Meets a deadline | 6δ | 6δ |
| Also gives lifetimes, on one shard or both | 9δ, 7δ | 6δ |
| `PTTL` on one, and a deadline on the other | 9δ | 9δ |
| `TTL` on both | 7δ | 6δ |
| `PTTL` on one, `TTL` on the other | 7δ | 9δ |
| Gives a lifetime and reads it back | 3δ | 6δ |
| A lone `SET … PX` beside such blocks, while another shard's leader pauses | 19δ | 2δ to 4δ |

With three `TTL`s, of which one is on a shard 20, 60 or 100 ms away, 0%, 11% and 77% were refused before. Now it is 0%, 2% and 22%.

Large blocks of `TTL`s pay for the cure. Of 20 blocks on two shards, none was refused before, and now these are:

| `TTL`s | Links of 1 ms | 10 ms | 50 ms | 200 ms |
| --- | --- | --- | --- | --- |
| 2 | 0 | 0 | 0 | 2 |
| 10 | 0 | 0 | 1 | 17 |
| 100 | 0 | 8 | 20 | 20 |
| 400 | 0 | 18 | 20 | 20 |
| 1,000 | 1 | 20 | 20 | 20 |

That is [a known issue](bugs/ttls-of-several-shards-can-be-refused.md). Real syncs make spans longer. Three shards of real processes, with links of 1 ms on an overloaded machine, refused
none of 20 blocks of 100 `TTL`s, 14 of 20 with 1,000, and all with 5,000.

Pipelines pay in rounds. These are single runs over 1,000 keys on the same cluster, in ms, and nothing was refused:

| Pipeline | Before | Ending at each change of shard | With up to 50 `TTL`s together (chosen) |
| --- | --- | --- | --- |
| `PEXPIRETIME` | 42 | 46 | 56 |
| `TTL` | 39 | 3,543 | 280 |
| `INCR` and `TTL` | 52 | 10,744 | 292 |
| `PTTL` | 38 | 3,501 | Not affected |
| Scripts with `INCR` and `PTTL` | 458 | 6,859 | 6,931 |

`PTTL`s have no such remedy. They must be in order to the millisecond, and only a message between two shards can show that one reading followed the other.

## A wrong guess

The forecast of a script's time seemed to need no change but the loss of its rule for two clocks. But a script with a `PTTL` and a `TTL` on shards 60 ms apart was refused after ten runs.
The `TTL`'s shard was seldom stale, so its delay was never learned, and its guess stayed 120 ms off. Now a run that misses its time corrects the guesses for all shards.

## The tests of the holds

`dating.rs` was split into `dating`, `dating_costs`, `time_races` and `instants`. A `TTL` shows a wrong time only where it changes, so the new tests make it change in the middle of each fault.

| Earlier test | Now |
| --- | --- |
| `a_pause_or_a_late_message_…`, `a_wrong_clock_beside_a_pause_…`, `slow_or_uneven_links_…` | The same names and faults in `instants`, with `TTL` beside `TTL` or `PTTL`. Each answer must fit one real instant. |
| `a_block_reads_the_lifetimes_of_two_shards_at_one_instant`, `holds_keep_the_order_when_a_wrong_clock_…`, `a_script_is_answered_only_from_times_that_were_held` | Cases of the first two above. The script is `GuessingScript`. |
| Two expected failures with a wrong clock on a distant shard | Cases of `slow_or_uneven_links_…`, and `pttls_of_two_shards_fail_a_script_…` |
| Three expected failures on fast links, and four tests of the end of a common time | `a_pause_after_a_lull_or_a_corrected_clock_…` |
| `a_new_leader_gives_no_date_in_place_of_a_time_that_was_held` | `a_new_leader_does_not_show_a_later_time_than_the_other_shard_did` |
| `a_lifetime_that_is_given_during_a_hold_…` | `a_lifetime_that_is_given_while_a_block_waits_…`, and the race of real instants |
| `a_paused_leader_holds_up_the_time_…`, and the expected failure beside it | `a_paused_leader_holds_up_no_request_of_another_shard`, with the limits of the latter |
| `holds_that_overlap_delay_only_…` | `blocks_that_read_lifetimes_delay_no_other_request` |
| `a_hold_lasts_long_enough_for_a_distant_shard`, `a_read_is_not_given_up_just_after_its_decision` | `ttls_of_distant_shards_are_answered`, and the same name. Each runs twice, with `TTL`s half a second apart. Both must commit, but only the quicker has the old limit. |
| The expected failure `reads_of_lifetimes_do_not_get_each_other_refused_…` | It passes with `TTL`s that do not change. With others it is the expected failure of the known issue. |
| Other tests with two `PTTL`s, in `walks`, `full_disks`, the races and the exhaustive search | The second is a `TTL`. The races for one order also have keys whose `TTL`s change while they run. |

Two earlier bugs partly return. [Scripts with `PTTL`s of two shards](bugs/scripts-with-ttls-of-two-shards-are-refused.md) get an error, and [`TTL`s on very slow links](bugs/dated-read-is-given-up-when-decided.md) can be refused.

## Why a changing `TTL` takes longer

Two `TTL`s of shards that are *d* apart take 4.1 *d*, and 8.2 *d* if one changes in its span. The test of the holds allowed 7 *d*, but their answer could show two times.

The far shard locks at *d*, and hears of the near one's lock at 3 *d*. The moment lies between, and no clock tells it where. If its `TTL` changed in that span, either value is wrong in some run that looks the same to it.
Only the new value can still be proven, and only if the near shard's verdict holds until after the change. So that shard must be asked again: a right answer needs another round trip, and 6 *d* at least.

| Option | Why not |
| --- | --- |
| Ask only that, and keep the locks (6 *d*) | The near shard's date is logged and its vote is out. This needs a second kind of proof after the vote, which a new leader must repeat. It saves 2 *d* in the few runs that meet a change. |
| Announce the lock only after a change that is near | A leader does not know *d* beforehand. It would hold keys for a guessed time, and move the other shard's span toward a change of its own. |
| **Try again (8 *d*)** | Kept. It has no rule of its own. |

`a_ttl_that_changes_costs_distant_shards_one_more_attempt` moves the change through a whole second, and holds every run to 9 *d*. One of its 20 runs needs the second attempt.

## A model review

It found no wrong answer, and no way to give one transaction two outcomes. On real processes, random blocks and scripts gave and read lifetimes in every way, with and without tokens, while leaders were paused, killed and cut off.
Each of 7,180 requests, beside 90 faults, either failed without effect or fitted one real instant that followed the order. The same check found 2 wrong answers in 1,444 before the cure, without any fault.
Every deleted test has a replacement in the table above or a new name. Those for slow links are less strict, as the table says.

It found these needless refusals:

- **A given `TTL` can change at once.** That of `PX 1500` is 2 for one millisecond, in every attempt. A pipeline of 300 such `SET`s and `TTL`s took 9.5 s, against 0.16 s with whole seconds, because each shared transaction waited for its refusal.
  They are now kept apart. A block of them [is always refused](bugs/ttls-of-several-shards-can-be-refused.md).
- **A changed `TTL` was taken for overload.** The delegate backed off, and blamed overload in the end. Now the leader says why it abandons, the delegate tries again at once, and the refusal names the remedies.
  Of 20 simulated blocks, the refused ones fell from 5 to 0 with 100 `TTL`s on 10 ms links, from 20 to 17 with 400, and from 1 to 0 with 1,000 on 1 ms links. A hopeless block makes more attempts, though only one at a time.
- [A reading block with `TIME`](bugs/reading-block-with-time-is-always-refused.md), and [a slow script with a token](bugs/slow-script-with-a-token-is-told-to-get-one.md).

Pipelines pay for the cure. These are single runs on a busy machine, with three shards on 1 ms links, and a release build only before:

| Pipeline | Before | After |
| --- | --- | --- |
| 10,000 `TTL`s | 0.6 s | 8 s |
| 2,000 `PTTL`s | 0.2 s | 9 s |
| 2,000 pairs of `SET` and `TIME` | 0.3 s | 16 s |

A later release build took 3.2 s for the `TTL`s, and 1.1 s for 200 of the pairs. The pairs could share a transaction if `TIME` were read at its start. But another client of that node could then read a later `TIME`, and still miss the `SET` before it. So they do not.

# Are the checks as strict as in 0.3.0?

Status: a record of a model's review.

The cures after 0.3.0 deleted rules, and with them tests. A test that goes with its rule looks just like one that goes because it fails.
So a model that had written none of the cures reviewed them. This is that model's review.

## How

I compared the names of all tests and mutants with those of 39fd952c, and read the changes to tests, checkers, CI and the guarantees.
At the first pass 59 of 2,361 tests' names had gone, and 12 of 650 mutants. The authors' own lists were accurate about what had changed. What they missed was which rules were still needed.

Four things were meant to get weaker: late writes behind a proxy that hides a lost client, keys in doubt when a healthy shard's leader fails too, running levels 1 and 2, and when a TTL starts.

## Lapses

| What had gone | Why that was wrong | Now |
| --- | --- | --- |
| Five tests that a node which is unsure of its level refuses, and that an import stops before it writes | They used consumer groups, which no running level lacks. But level 4 adds databases, and needs the same rules. No test set `doubts_level` any more | Ported to databases |
| The only comparison of a group's `lag` with Redis | It ran at level 2. Its twin hides the lag, even without a trim | Compared in runs without removals |
| The mutant `SuccessorWithdraws` | Its test did not catch it, and it was renamed for a lesser bug. Its rule is the main one of the new pipelines | Back, with a test that does |
| Job queues on database 0, in CI | They moved to database 1, but programs that follow the old manual must keep working | BullMQ runs there again, with its tag |

The first came from two changes that were each right alone. One retired the last command that a level could lack, while the other added the next.

## Weaker than planned, and stated in the manual

- **Late writes.** A direct client also loses the bound if it gives up and keeps its socket, or half closes behind over 32 MiB. Both send [what a live bulk load sends](stamps.md), so no test can demand otherwise. They are still checked behind a stall, and with `behind_proxy`. Behind the shipped HAProxy the bound went from 2 s to 5 s.
- **Waiting on databases 1 to 15.** There the audit sets no bound at all behind a hiding proxy, which answers keepalives. And a node that is not ready may ask any shard who leads, which the check of genuineness now allows.
- **Trimmed entries.** A blocked `XREADGROUP`, or an `XREAD` of several streams, can miss an entry that the next command removes. In 0.3.0 it mostly got it. Their tests now ask for exactly one reply, with that entry or the next, and leave out three removals by Unix time.
- **Two old bugs became limits:** the number in a rejection that level 1 has saved, and a feed that misses writes while the target of a lost move is down.

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| The simulator's audit of late writes | It excuses only a lost client behind a hiding proxy, and only until its replies pause. It now covers writes of several shards too |
| A failover beside a failed shard | The same faults and moments. Only the keys of the shard that fails over may stay locked |
| TTLs | Both ends are checked each millisecond, through the same waits and a failover |
| Pipelined pops | All 60 must succeed, where some could be refused |
| Tokens after a restore | Each lost one must be `EXPIRED`, and the audit is the same |
| Damaged backups | The new index may be absent, as in older places. Any other harm to it must stop a restore |
| Counts of subscribers | The old tests run at level 3, and new ones at level 4 |
| `skip:`, and scans across a removal | Expected failures became tests of what the manual says |
| The exhaustive search | Its start has a read more, in place of heartbeats. Its bounds and properties are the same |
| The 12 mutants | Each went with its rule |
| Anchors that follow moved code | One had drifted to the same line in another file, and its author put it back. Of those that name a file, one more matches elsewhere, in the function that was moved |
| CI | Every step is there, with the same seeds and durations |

## Tests that had not been seen to fail

I switched off each part of three fixes in turn. Each time a test failed, and all passed with nothing switched off.

| Fix | Switched off |
| --- | --- |
| Cut listings | The index, the listing beside it, the search for heads, the notes of outdated bases, and the refusal of a truncated listing |
| `RESTORE` of released jobs | Their sorting |
| A feed after a lost move | Watching unread shards, ending at their first change, waiting for a named one, excusing a flush, and passing a silent one |

## Trials on real processes

The old release was the real program of 39fd952c. The links had 1 to 40 ms.

| Trial | Result |
| --- | --- |
| Pipelines of writes, scripts, transfers and token blocks, while shards pause and leaders die. Each restart draws a release. Replies, reads, data and the feed are checked | Nothing wrong in 11,658 pipelines, 150 faults and 352 withdrawn writes. 112 changes of leader went from one release to the other |
| Transfers with tokens at level 1 or 2. The cluster is raised with a shard paused, goes back to 0.3.0, comes again, and is finalized with a shard cut off | In three runs, all 7,969 resends fitted their first answers, and no money was lost |
| An addition of one shard against one of two, on mixed releases, as a leader dies | In five races the loser added nothing |
| Moves of scattered ranges under load, each with a killed leader, beside a following backup | In 25 moves and 28,068 increments no reply was wrong, and the restore matched |
| A `FLUSHALL` in flight while the upgrade is finalized | **It emptied only database 0,** in three runs of three. It erased a later write there, and kept an earlier one in database 1. Finalizing first avoided it. [It is fixed](bugs/flushall-across-finalize.md) |

The session checks the level once, before it sends a request, but the delegate goes on retrying it. I found that by asking what a deleted test had protected.

## By reading

The guard for overdue writes looked at a part only as it arrived. A leader can then run its script again and find other keys, and that script could still be overtaken. I did not stage it. It now has a fix, and a test in the simulator.

I found nothing in the cure for the order of `KEYS` in the feed, and did not try that on real processes.

## A second review

Another model, which had written none of it, reviewed the changes from 31954838 to 91d066f5, and 1f89304a. It only read, and ran nothing.
No test or mutant was deleted. One line of saved answers was, together with the feature that it covered.

| Change | Verdict |
| --- | --- |
| The saved answer of `SELECT 1` under a token | Rightly gone. That block is now an error, and no release saved it. A transcript checks the error and the resend |
| Two tests of a node that doubts its level | The same assertions. Only `SELECT 1` lost its token, and the other commands keep theirs |
| The bytes of a database's mark | As strict: new bytes, and the same round trip |
| Two tests of the frontend | Their stand-in sends one more message, as a replica does. No assertion changed, and a hang now fails |
| Three tests of a node's folder | As strict. One still compares the whole identity file. Two remove the note of tables, which their folders never had. `foreign.rs` covers folders with it |
| A walk over a range that leaves | The same assertion, with two more checks and a second target. Longer timers replace the pause of its delegate, so that pause is no longer staged here |
| Four mutants that name new tests | Their edits are the same, and their old tests remain |
| `EmptyLearnerJoinsAnUnsafeRecovery` | Its description is milder, but its edit is the same, and two tests must now catch it |
| Tests of contention, `TIME`, slow disks and the benchmark | They only gained cases |

**CI** has every step of 0.3.0, with the same seeds, durations and options. A step that fails or cannot start fails the run. Two load seeds are no longer allowed to fail, and none was added.
The searches that get no stall got none in 0.3.0 either.

One thing may be looser in effect. Three rolling tests under contending load excuse most refusals once a sync has taken 20 ms. They now share the disk with other steps, and unlike the race for a stock they get no second, quiet run.
They have since been given one. I did not measure how often they are excused. They always audit their histories, and the two rolling tests that forbid any refusal still run alone.

I found no way in which the four late fixes lose data or give a wrong answer.

| Fix | Why it holds |
| --- | --- |
| A token's block cannot select another database | The check comes as the command arrives, also behind a deferred one. `ONCE` must be first, and a failed `SELECT` stops what follows |
| The mark of a database | A real flush always has an empty key, so it never passes for a mark. 0.3.0 lacks that operation |
| A script's guessed counts | Such a run is sent only with an expectation that cannot hold. Validation goes on past failures, and staleness outranks them, so a guess neither commits nor gives an error |
| The place of a script's reply | It stays on a shard that takes part anyway. A decider whose new run changes another shard's part still discards that run |

Two limits remain. No test in CI runs a reader of 0.3.0 against database 1.
And the old mark is now read as an ordinary command, so its edits fall to database 0. Change logs and backups of databases 1 to 15 from unreleased builds before d4ba126f must not be used.

## Five replicas that stop electing

A third model reviewed 588bfdc2, which it had not written, and ran both tests with and without the mutant `LastResortGivesUp`. **The checks are at least as strict as in 0.3.0.**

`five_replicas_stop_electing_once_nobody_has_done_better` replaced no test, only the name of the one that must catch that mutant. The mutant's edit is the same.
The former, `five_replicas_take_turns_until_one_can_lead_across_broken_links`, keeps all its layouts, times and limits, and has four layouts more. It runs at levels 3 and 4 in place of 2 and 3, since level 2 no longer runs.

Both fail with the mutant. The former does only because it finds no leader at one instant. The new one sees the highest ballot rise by two or three rounds in each of its layouts, where it otherwise stays at 4 for six minutes.

It leaves out one of the four new layouts, because [elections do go on there](bugs/five-replicas-elect-slowly-beside-a-hung-disk.md#elections-that-go-on): the round rose from 6 to 10 in five minutes.
0.3.0 never checked that. The known issues list it, and the former test still demands commits in that layout.

## Script batches, and filters in tables

A model that had written none of these changes read each difference. It ran no mutant itself.

| Check | Change | Verdict |
| --- | --- | --- |
| `merged_scripts_do_not_stall_their_pipeline` | An `UNWATCH` parts its `SET`s from its `RENAME`s | As strict. The check demands a pipeline that lasts 4 s, and the former input is now one batch, which ends sooner. Its limits are the same. |
| The memory of simulated stores | Tiny budgets join none and 1 MiB | Wider. Stores with no memory are rarer, but the new ones have no shared filters either. |
| `a_history_that_outgrows_memory_shows_in_the_report` | It bounds the memory, and no longer expects more reads of a full store | The former assertion described the fault that was cured. It is no fault test. |
| The model of compactions | It allows 2.9 writes of each byte at 33 GB, where it allowed 2.6 at 30, and 3.8 for 3.0 at 100 GB | **Looser, on purpose:** that is the price of fewer runs, whose bound it tightens. |

## Hot sales, carriers and pacing

This is a model's review of every existing check that changed from d9c097c2 to 6a557cb7. That model wrote none of it. It only read, and ran no test or mutant.
It agrees with the four verdicts above. No mutant's name was removed, and `load-failures.txt` and the limits of `skein-imports` are unchanged.

| Check | Change | Verdict |
| --- | --- | --- |
| `a_script_commits_although_plain_writes_keep_changing_both_its_keys`, `a_line_outlives_its_leader_and_a_node_that_waits_in_it` | c67869c3 moved them to level 3, where two counters still need turns | **Looser without need.** Neither asserts a turn, so both could run at level 4 too. They now do, and pass. |
| Three other tests of turns, and the mutant `TurnsAtManyKeys` | The same move | As strict for turns. The load test of scripts now runs at both levels. |
| The expected failure of a job queue | It needs links of 4 ms, not 3 | As strict. No test demands success at 3 ms. |
| A simulated power cut's `FLUSHALL` | Where numbered databases are used, it has a step for each | As strict. A node that may be at level 4 refuses to begin the former request, and a bound leader rejects one that had begun. `old_flushes` tests that, and runs without databases still send it. |
| Random seeds | One in seven uses carriers. Half of those with contention run scripts with two hot shards | Wider, but a seed plays differently, and turns are rarer. New marks leave the other draws alone. |
| The checker of genuineness | It opens parcels, and knows loans | Stricter: it checks each carrier too. |
| The audit of sessions | A sale's reply may omit lengths | Only the new kinds do. It still checks which keys were written. |
| `skein-lab fleet` | Its defaults add a cost for each packet, noisy generators and carriers | The existing tests set the former values. The command's earlier figures need `--tunnel 0us --generators 0 --budget-cores 0`. |
| The exhaustive search | Its property gains a condition | Stricter. The new cases, of revisions and loans, get no stall in CI. |
| `acknowledgments_wait_for_the_answer_but_answers_wait_for_nothing` | Its second block has `FLUSHDB` for `INCR` | As strict: the block still takes a round of its own. |
| Other mutants, transcripts of tokens, tests of headcounts, the audit of events | New anchors, encodings and cases | As strict, or stricter. |

It also read revisions, shares, loans, plain replay, filters, fences and carriers, for failovers, moves and level 3. It found no schedule that loses data or gives a wrong answer.

## Writes behind a long pipeline

`no_write_lands_behind_a_long_pipeline_that_never_stalls_with_tls` failed twice at a load average near 300: the old write was there before the test overwrote it. It and its twin without TLS now run in CI's quiet step, unchanged.

A model that had not made that change found both as strict there, although they no longer run under load. **It also found my explanation incomplete.** I had blamed a late overwrite, but a correct node refuses a departed client's write however late one looks.
So I recorded when each client left and when its write landed, in 16 runs on three cores beside 6 to 150 spinning processes. Four of those runs timed out.

- **One write came before its overwrite, 1.7 s after it was sent.** That is within the promise. The reads ahead of it must have ended early, presumably by refusals.
- **Clients took up to 8.5 s to send their input and leave,** and the test waits only 3.5. The write of a client that is still there may land.

No recorded write landed late. Each finding fits one of the two failures, but those recorded no times themselves.

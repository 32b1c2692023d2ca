# Checks that had been loosened

Status: a record of a model's review.

## What catches a mutant

Any panic, and any seed that took a minute, used to count. Now only a checker's or a test's own verdict does. A seed that panics or does not finish is passed over,
so a busy machine can change only which seed is found.

Of 186 checks, one had rested on a panic, and none on the timeout. An assertion stopped `ProposeBelowVote` before any checker saw it. That mutant now takes out
the assertions too, and the checker of order catches it. I first let an entry name the assertion that may catch it, and dropped that when nothing needed it.

## The bound on a log

It was widened three times. Each time the bound was wrong, and not the system.

- **ad0ae9c, from one backlog to three.** Since bb27d30 a leader logs refusals until one backlog more than the usual limit is committed, and two are not. The bound had not followed.
  `refusals_add_at_most_three_backlogs_to_the_log_that_awaits_a_checkpoint` reaches that sum to within 200 bytes, and fails if the log grows further.
- **8a53207, for batches and collections.** The limits are asked before an entry is added, so a log passes them by the size of the requests that were admitted. The bound took each for 600 bytes, which those exceed.
- **For a large request that is multicast again.** At 94b5a9f7, storage seed 1299 had a follower keep 8,960 bytes where the bound was 8,690. Its log held two attempts at one batch, and the bound allowed for one.
  The leader had admitted the second after a checkpoint of the first, and the follower took it before it knew the first to be committed, so both kept their rules. Each attempt now counts, but no more of them than the limit on open transactions allowed before. The bound is the same in every run that repeats no large request.

The checker now names the rule behind each term. It is not tight, because it adds what is kept for a peer to the rest, of which the larger would do. Over 58,000 seeds passed with only the larger,
and as many without the first two widenings, so the seeds seldom come near it. The directed test does.

## The checker of durability

That search found seed 58599, in which the checker was wrong. A node ran twice. The first process restarted, took a later epoch and recovered, so its peers ignored the second.
The checker still counted the second one's disk, and saw an election that could not happen. It now counts the disk of the process that recovered last.

## A twin that prevails

The nemesis had the same mistake. In seed 70570188 it destroyed the disk of the first process, which had prevailed, and a peer's at once, so the shard was right to wait. A node's own disk now counts as lost from when its twin recovers until it recovers itself.
The checkers are unchanged. In the seeds 0..200000 a twin prevailed 15 times. The nemesis asked 222,530 times whether a shard can spare a disk, and the old rule and the new one said yes to the same 148,440. Both builds ran the same 777,365,958 events, with the same count of every fault.
`a_disk_whose_twin_has_prevailed_counts_as_lost_until_its_node_recovers` fails without the change.

### Review

A model review saw that test fail too, and ran the seeds 0..40000 with the rule and without it. Both runs had the same 155,576,045 events, and the same count of every fault.
The rule is that of [the promises](../docs/promises.md#what-they-rest-on): a node that is started twice counts as a bad disk until the process that remains has recovered.

## The reference model and old watches

Storage seed 3204 at 58af5782 broke strict serializability, and the checker was wrong. A guard with a watch from the start of the run, on a key that was missing, got `WatchTooOld` after 404 s.
[That is allowed](../docs/commands.md) after five minutes, but the model had no clock and could never give that answer. Nor could it explain a `WATCH` that no longer names an old deletion, or the guard that follows.

[`check/deletions`](../testing/sim/src/check/deletions/mod.rs) now judges both by true time, and not by the shard's periods:

- `WatchTooOld` fits only if the key is missing, and the `WATCH` was asked at least five minutes before the guard was decided.
- A `WATCH` may leave out a deletion only if that was decided at least five minutes before.
- A guard still never passes over a write that came after its `WATCH`, however old.

Its tests hold made-up histories on both sides of each limit. The five-minute test in `watches.rs` now checks its history, which the old model rejects. The new mutant `WatchLapsesEarly` gives the answer too soon, and the seeds catch it.

A model review found the change no looser than the manual. Storage seed 5006019 at e8466337, whose `WATCH` leaves out a deletion that is ten minutes old, also fails without it and passes with it.

Two more alarms were suspected, and both could be staged in `watches.rs`:

- **A `WATCH` that waited for five minutes** in a paused node left out a deletion that came after it was asked. The model allowed that, and then rejected the guard. A guard may now pass over what its `WATCH` may leave out, judged by when that ran.
- **A flush outlasted the record of a later deletion.** The guard's abort was [a true alarm](bugs/old-flush-aborts-a-watch.md). A flush no longer does that, so the model is unchanged.

Made-up histories hold the limit to the second. A model review found that the model still lets no guard pass over a write that must have come after its `WATCH`.

## Promises that were weakened

| Commit | What it took back | Now |
| --- | --- | --- |
| 9080408 | A true `confirm-not-restored` loses nothing | Restored, since [that loss](bugs/confirm-loses-write-after-hung-disk.md) is fixed. |
| 8505532 | An excluded replica is readmitted once it is heard | The wait is gone, with exclusion. |
| 62619a8, 95cd975 | A peer whose disk hangs or is full does not hold up a restart | Not restored. [No exception is safe](counting-every-replica.md), so every such peer now counts as down. |
| 65c38a3 | A shard with one dead replica and one damaged store mends itself | Not restored while [that bug](bugs/last-live-copy-damaged.md) is open. |
| 215b494 | 2 GiB beyond the caches suffice in a flood, and a flood holds up nobody for long | Not restored. Clients' and links' buffers are now bounded, but the budgets together still allow more than 2 GiB. For the waits, see below. |

### Since 499dc03

A model review compared [the promises](../docs/promises.md) with those of 499dc03. These are the places where they now say less.

| What they now allow | Why |
| --- | --- |
| A restart waits beside a peer that is long dead, hung, full or empty, and for several saves of a slow one. Five replicas wait for all after a power cut. A store beyond repair waits for a dead peer | [Decided](counting-every-replica.md), since each exception lost commits |
| `confirm-not-restored` asks for a stronger statement, and `skein replace --force` may shut out the last copy of a commit | The same |
| `bootstrap --accept-data-loss` can break promises without `--lost-shard` too | The [same start](bugs/old-marker-bootstraps-empty-disks-again.md) used to need no flag |
| A leader that waits for slow disks stays for up to 10 s, refuses reads meanwhile, and hands over later to a slow follower | The cost of [a fix](bugs/slow-disks-leave-a-shard-without-a-leader.md#cost) |
| A failover takes longer after huge open transactions, or if the winner is far behind in applying | The cost of [two](bugs/inherited-transactions-depose-every-leader.md#cost) [fixes](bugs/slow-applier-wins-election-and-stalls-shard.md#cost) |
| Connecting to an overloaded node may take a second or more | The cost of [a fix](bugs/reconnecting-clients-never-get-an-answer.md#cost) |
| Two times in one answer, holds, refused scripts that read lifetimes, five replicas with a broken link, large writes on slow links, and writers of one key on slow disks | [Open bugs](../docs/known-issues.md) |
| A machine that is reverted with its memory can lose commits | It always could, and [no rule can prevent it](reverted-machines.md) |
| Late expiry after a reboot of all machines, a `FLUSHALL` in doubt, and libraries' resends | They were always so, and are now [listed with their reasons](../docs/promises.md#why-these-limits-cannot-be-lifted) |

## The collapse at 60 × 3

Before the fixes, with one request on each connection at 20,000 a second, a paused leader set off a lasting collapse in two runs of six. **Its cause was [not found](one-way-to-run.md#stock-clients).** It resembles
[a bug that is fixed](bugs/reconnecting-clients-never-get-an-answer.md). The case [ran once more](cost-of-the-fixes.md#large-clusters), at eaf7099, and held. At a265909 it ran six times without a collapse, but missed its bounds on latency each time. No test covers it, since it takes a quiet machine of 32 cores:

```sh
scripts/measure --shards 60 --rate 20000 --client plain --fault pause --duration 30s --repeat 6
```

## What the simulator could not see

Its reference model compares versions with the product's own code, and still does. So [`check/watches.rs`](../testing/sim/src/check/watches.rs) now judges `WATCH` by the times of requests alone.
Its faults now include clones, volumes that are mounted late, and old disks beside empty ones.

## Suspicions that had no script

| Suspicion at 499dc03 | Result |
| --- | --- |
| A machine that is reverted with its memory votes without recovering | It does, and [cannot be stopped](reverted-machines.md) |
| A delayed write without a token overwrites later ones | [Fixed](bugs/delayed-write-overwrites-later-ones.md), within the limits of promise 4 |
| A node restarts itself beside a hung peer | [Fixed](bugs/node-restarts-itself-beside-a-hung-peer.md) |
| On a slow link a large transaction delays others, or is always refused | The delay is [open](bugs/large-write-on-slow-link-delays-others.md), and the refusal is [fixed](bugs/long-transfer-is-always-refused.md) |
| A script reads too early a `PEXPIRETIME` | [Fixed](bugs/script-reads-too-early-a-deadline.md) |
| A `WATCH` over the cost limit is called refused | [Fixed](bugs/watch-over-the-cost-limit-is-called-refused.md) |
| Wrong messages of `skein replace`, and about unreachable shards | [Both](bugs/repeated-replace-finds-no-such-node.md) [fixed](bugs/sound-shard-is-called-unreachable.md) |
| The manual is wrong about cluster-mode clients, and silent on interfaces and on where systemd keeps the data | [Corrected](bugs/manual-misleads-cluster-mode-clients.md), also in [Security](../docs/security.md) |

## The timed fuzzer

At 499dc03 it had failed within four minutes from each of the seeds 41000, 42000 and 43000, and again in round 41005 alone.

On a machine at a load of 100, that round had waits of 300 to 690 ms and up to three elections. By the kernel's statistics the leaders' event loops then ran for 15 to 28% of the time, and waited for a core for the rest.
The fuzzer's own control does not show such starvation: its sleeping thread woke within 20 ms.

On 32 idle cores the round held in six runs of six, with waits of 92 to 122 ms. So did 499dc03, with 91 to 220 ms. The round keeps about 11 cores busy, most of them with parsing the flood.

A later build failed it there too, with 256 ms, and round 41001 with 480 ms. Tracing found [three causes](bugs/floods-delay-other-clients.md). One is fixed, and all three starting seeds then held for 130 s each. Two are open, so the promise about floods stays as weak as it was.

CI still runs the fuzzer untimed. `floods.rs` in the simulator has the same limits, but only for floods of large reads and writes: none of scripts, of many steps or of connections.

## The timed load balancer

`scripts/load-balancer` held its limit of 2 s in three runs of three, with all nine drills, on a machine at a load of about 50. The longest waits, 1.1 to 1.6 s, came when a node was cut off.
It held again at 00b27837, in one run at a load of about 70, with at most 1.44 s. That margin is too small for CI. The simulator has no HAProxy, so this check is made only [before a release](../CONTRIBUTING.md).

## Waits that the simulator excused

A storage run used to pass a shard that waited for one of three reasons. One went with exclusion. The other two, for a confirmation and for a dead peer, are in the manual, and are no longer the end of the run:
a simulated operator makes a true statement or starts the peer, and the shard must then serve.

## The test of power cuts

It failed once, on a machine that ran other tests too: a node got an I/O error from a disk that had just been mounted again. The same error comes whenever another program makes a mount namespace while the disk is mounted,
since that keeps the file system which was shut down alive. That is the likely cause, though the other program was not identified. The test now removes the mount point after each cut, which unmounts it in every namespace. Its cuts, load and checks are the same.
A model review found it as strict as before: the mount point goes only after the file system is shut down and unmounted, so that syncs nothing, and no check is skipped or retried.

## A storage seed that meets an open bug

Changes to the protocol reshuffled the storage seeds, and seed 1441 ended in [a known wait](bugs/unfinished-fill-outdates-a-sound-disk.md), whose fix lost writes twice. For a few commits CI expected that seed to fail. An unrelated change then reshuffled the seeds again, so that it passes, and the exception was removed. The bug was fixed later.

A model review traced the seed at 32ac09ae. `s1c` starts without its volume, and only `s1b` saves the fence of a fill that never ends. `s1c` gets its volume back, recovers while `s1b` is down, and later leads. `s1a` copies the record from `s1b`.
With `s1b` dead, `s1c` restarts and gives up a disk that has every commit. That is the known bug. The wait ended that run before its last requests were checked for strict serializability. They now are, and those of that run pass.
At 4f25de92 the seed met the same bug earlier, beside an empty `s1a`. It then broke Liveness.

## A count of rare branches on too few seeds

`no_seed_with_many_lifetimes_fails_and_spans_are_often_checked` wants a span to be checked more than once in two seeds. After a change of the protocol, its 1,000 seeds had 482 such checks, and the next two thousands had 642 and 517.
In 6,000 seeds the count had risen, from 3,244 to 3,500. So the sample was too small for its limit. The test now asks for the same rate in 4,000 seeds, the former among them, and none may fail.

## A stall of the machine's disk

At c30df36 one run of CI failed 11 cluster tests. They took 170 s in place of 61, and the kernel reported all tasks waiting for I/O for a fifth of the last minute. In ten of them a node closed a client's connection, and in one it did not answer.
That is what nodes did whose [disks take over a second to save](bugs/slow-disks-leave-a-shard-without-a-leader.md). No check of data failed. The syncs were not timed in that run, so the cause is inferred.
The tests write about 11 GB in that minute. The next run of the same commit passed them, with syncs of at most 0.2 s.

The failure was then made on purpose, with a library that holds up every node's writes and syncs at the same instants. That bug's file has the results before and after its fix.
**A long stall can still fail CI,** since a shard must refuse new requests once its disks have hung for a second or two, and many tests expect an answer. The tests were left as they are, since on a disk in memory they would no longer meet real syncs.

A review ran about 170 of them under stalls of 6 s in every 15. Three failed, each because of what a node must say while its disk hangs: `confirm-not-restored` was refused twice, and once a status named the stall in place of that command.
One more did not end in 150 s. When that recurred, a stall had outlasted the 5 s for which that command asks, so the shard [waited for it to be repeated](bugs/slow-disks-leave-a-shard-without-a-leader.md#review). No check of data failed.

The same library counted about 6 GB that nodes write to the disk. The tests of full disks write 14 GB more, but to file systems in memory. No test stands out: the largest two write 0.4 to 0.5 GB, and some thirty write 0.1 to 0.2 GB, most of them for
an archive of 16 MB in each replica's log and tables. Of the bytes, a third are tables, two fifths are frames of the log, and a fifth are blank segments. Those start at 256 KiB and grow only with the log, so half of the tests write
under 2 MB. Nothing was changed.

## Nodes that start slowly

A restart watches the node for only half a second, and two tests took it for started after that. `a_node_starts_empty_long_after_a_peer_has_died` then found its port closed, once on a busy machine.
`of_two_successors_from_two_copies_of_the_config_one_ends` overwrote a config that the node had yet to read. Both fail every time if each node is made to start 0.8 s late, and no other test does.
The harness now waits until a restarted node listens or has exited, and the second test waits likewise. Their checks and limits are the same.
A model review found both as strict as before. A restart already returned only once the node had answered, if that took less than half a second, so only slow starts wait longer. A node that never listens fails the wait,
and one that exits is treated as it was. The two successors still start from the same old config, and no assertion has changed.

## Tests on a shared disk

At a load of 80 to 250 on 32 cores, the cluster tests passed in nine runs of twelve. `skein check` passed 17 runs of 17, the known bugs' scripts nine of nine, and so did the other crates' tests that use real time.
In each run that failed, unrelated clusters lost their leaders at the same instants, for one second to 45, which points to the disk that they shared with other work. One of the 18 failures was the slow start above. The other tests lost a connection,
timed out, or lost the state that they had set up. None saw a wrong answer, and none was changed. So these tests need a disk that does not stall for a second.

## A real clock in the simulator

Seed 1643 failed once in CI, and passed when it was run alone: a script in the reference model had "run too long". Besides its steps, a script is limited by its thread's processor time, which was read from the real clock in simulations too.
Either the machine stalled, or it was the one script that builds thousands of strings whose hashes collide, on a busy core. Which of the two was not traced. A simulation's thread now ignores that clock, so a seed cannot depend on it. The limits on steps and memory stay,
and so does the limit on time in a server. `a_thread_that_ignores_cpu_time_is_limited_only_by_steps` shows both sides. A model review found no test less strict, and no other way for a clock to reach a script.

## Confirmations that a node does not take at once

A node now [refuses a confirmation](bugs/confirm-then-clone-loses-write.md) until a majority has saved its epoch. So the simulated operators ask again for five seconds, as the command does. They ask only the same process,
and stop when a twin starts, so a true statement stays true. No checker or assertion has changed.

`a_fill_outdates_a_volume_that_has_recovered_during_its_first_round` and `a_clock_is_acked_and_then_lost_with_its_disk` had confirmed nodes that nobody had heard. They now run at tolerance 0.
A model review found both as strict as before. At that tolerance the census counts every complete disk as if it were confirmed, so the replicas recover at least as readily, and the faults and assertions are the same.
Each still catches its mutant (`OnlyUnverifiedAnswersAreRechecked`, `RestartIgnoresClocks`), and so do the other tests whose operator now asks again.

## Confirmations that need a second request

A node now [asks its peers again](bugs/confirmation-rests-on-a-lost-witness.md) before it takes a confirmation. Some tests in `duplicate_nodes.rs` cut the links first, so their statement was no longer taken. They now make it one round trip before the cut, and again after it.
`a_former_process_cannot_complete_a_recovery` runs as before, and at tolerance 0 too. `UnsafeRecoveryOutlastsATwin` got a new test, and its former one stays.
A model review found them all as strict as before. No assertion or limit has changed, and each catches its mutant.

That review's [own fix](bugs/unsafe-recovery-overlooks-a-later-disk.md#review) hid `UnsafeRecoveryOutlastsATwin` again. So `nor_a_clone_whose_write_is_on_no_disk_that_answers` keeps its schedule, and adds one in which the empty disk is already copying.
Another model review found that as strict as before. The former schedule has the same steps and one more assertion, and the added one loses the write with the mutant.

## Tests that changed with the dates

A model review checked the tests that [dating](dating.md) changed, and found them as strict as before.

- Two in `time.rs` demand exactly 997 and 839 ms in place of exactly 1,000. Each is what is left at the date, and more than was given still fails. The first catches the mutant `NeverDated`.
- Two in `walks.rs` demand a decline and an empty snapshot. Their old commit was itself the bug. A new test has the block that commits. They no longer need the snapshot's check of open transactions, which dates should make needless.
- `writers_wait_until_their_shard_has_taken_its_snapshot` holds back the same vote, which now comes later. Its assertions are the same, and it still catches `KeySnapshotTakesNoLock`.
- The transcript `scripts_in_turn` only gained dates. No answer or time changed, and it still catches its three mutants.
- The cluster test of a damaged entry of the expiry index tested a read that no vote makes any more.

The checker of strict serializability now tries a dated transaction first where its leader ran it. That changes the order of its guesses, and not what it accepts.

## Overlapping holes beside a lost disk

A model review found c888f7ba's change to `power_cut.rs` stricter: only an empty replica ahead now excuses a wait, where any empty replica did. Seeds, rounds and limits are the same, and the operator's new statement is true and made only where a node asks for it beside a lost disk.

## A limit that was loosened

ec523ab5 changed `a_paused_leader_holds_up_the_time_of_another_shard_once_and_briefly`. A `SET … PX` on a healthy shard had to take exactly 2 message delays, and may now take up to 24. The model that wrote it measured 19.
A model review found the test **less strict than before**. The former limit was not a mistake: it stated a property that the system had, and that the [fix of a wrong answer](bugs/lifetime-begins-after-a-later-time.md) gave up.
So the former limits are back, in `a_paused_leader_holds_up_no_write_of_another_shard`, which is expected to fail, and the wait is an [open bug](bugs/holds-delay-other-requests.md). The changed test stays beside it, to bound that wait.

The workload, the fault and the other three limits are the same. Without the pause, `holds_that_overlap_delay_only_what_shows_the_time_and_that_not_for_long` still demands exactly 2.
The new limit is that of `PTTL`. It would miss five more delays, and as it bounds only the longest wait, it does not show that the wait happens just once.

## A false alarm outside CI's seeds

Of storage seeds 0 to 31,999, played on several commits up to bf9a7d60, seed 15522 broke `Lifetimes`. A compaction had rightly dropped a stale entry of the expiry index, and a scan no longer found it.
But the checker's own polls had put it in the row cache, where they kept finding it. A node never looks up such an entry by its name, so no key or answer is affected.
The checker now makes the same lookup without the row cache (`Reader::get_uncached`), and the seed passes. An entry that is still in the memtable or in a table counts as before.
`only_the_row_cache_outlasts_a_dropped_deadline` shows both.

Of seeds 0 to 69,999, seed 29211 broke `Durability`, as it does at ec523ab5. A node ran twice. The second process recovered and acked a block, and then its machine was removed for good.
The checker then counted the first one's disk as a voter. But the peers ignore that process, and its next one must recover first, as from any old disk. The faults already counted that disk as a bad one.
Now the check of commits leaves that disk out, and the seed passes. While the second machine exists, its disk is checked as before.
A model review traced the seed and agreed. Two of the five replicas still had the block, and the other three could elect only with the first process. The twin's recovery needed saved answers from three of its four peers, so any majority has one that ignores that process.
Its restart needs three answers too, and so one from a replica with the block. But the first repair skipped the whole check in that state. Now the other disks are still checked, against a majority of all replicas.
Another model review checked that form. It is the check of 4cd8c6f6 unless a machine has lost to a twin that is now gone, and then it omits only that disk, until the machine recovers.
With both forms side by side, that state never came up in seeds 0 to 2,999. In seed 29211 they agreed on seven such commits, and differed only on the false alarm.
The 17 mutants about twins and replaced servers are still caught, and so are ten about acks, elections and restarts, five of them by `Durability`.

For [`--lifetimes`](test-equipment.md#a-run) two checkers learned new requests, which other seeds never send. `Lifetimes` follows the members of a batch.
The reference model, whose time stands still, compares only the sign of a `PTTL` outside a script, as it did inside one.

### Review

A model review ran the three checks in their old and new forms on the same seeds. With each of nine planted bugs, exactly the same seeds failed in the same way.
With real storage the bugs were: an entry of the expiry index is never struck, or not if it is stale, a compaction drops a live one, and `DeadlineNotIndexed`.
On the model they were: a lifetime is halved, `PTTL` says -1 or 0 for a live key, `DueKeyLooksAbsent` and `ExpiryIgnoresRenewal`. Seed 15522 fails only with the old lookup.
Outside `--lifetimes`, no seed, directed test or transcript gives the model a plain `PTTL`, so none has lost an exact comparison.

The 1,000 seeds with `--lifetimes` give the same traces in two processes, and the same counts on one thread and on five. `a_seed_with_many_lifetimes_replays_exactly` now keeps that true.

The checker's hint also lasts through the death of the leader that ran a dated transaction (cddf4b16). A model review found that this too only orders the guesses.

## Mutants that holds which move made harmless

Once [holds move to one instant](bugs/one-answer-shows-two-times.md#fix), right clocks hide some mistakes in the rules for waiting. No test was loosened, but four mutants changed.

- `ReadPassesHold` and `PartPassesHold` are now caught by a new test with a wrong clock, in which no hold moves.
- `SnapshotHasHeldDate` now plants the held date directly. Its test is the same.
- `HoldsCross` is gone with its rule. Its test stays, and passes.

The script that showed the bug on real processes passes, and so has left `testing/known-bugs`.

A model review checked these. The three plant the same bugs as before, and are caught. The test of `HoldsCross` is unchanged, and still bounds the waits that its rule prevented.
`ScriptIsDatedAhead` had also been moved, to where it let every hold begin early, which is easier to catch. It now affects only scripts again.

`SnapshotIgnoresHolds` is unchanged, but has a new test. In `a_snapshot_does_not_lack_a_key_that_a_later_block_finds_alive_at_a_held_time`, which stays, a second rule now protects the sale:
its date is at most a millisecond before it was locked everywhere (`DatedWithAnOldHold`). That test fails only without both rules. The new one has links of 50 µs, so that the millisecond matters.

## A write that later input made look new

`later_input_does_not_hide_how_long_a_write_has_waited` was expected to fail, and [now passes](bugs/lost-close-lets-a-write-land-late.md#fix). It tells the frontend the time of its turns, as a node does.
It is stricter: its client no longer closes the connection, and the write may not start at all.

A model review checked it. Leaving out the close had dropped a case, so it now runs with and without. It fails without the rule. Its stall is 10 s by the frontend's clock: one of under 2 s can still be hidden.

Since a leader takes over a count of the common time in its last second, `no_request_waits_when_the_common_time_falls_back` no longer catches `HoldMovesFarAhead`. The test and the mutant are unchanged. A new test, which reads at each millisecond around the fall, catches it.
A model review checked this. The old test keeps its limit of 30 ms, and the new one allows 15 ms and checks the answer too. With the mutant, a read takes 74 ms in it.

## Changed tests, 8 January 2027

A model review compared these changes with what they replaced. It only read them, and ran nothing.

### Looser

- **"Slots have leaked" (c77670f5).** The old bound was wrong. A member of 700 bytes has an overflow record in the table and one in the tree, and a table that has members never joins its last two pages. That makes four records, where three were allowed.
  The new bound also allows four to a lone small member, which needs two. Other sizes keep their bound. The directed test demands exactly four, and frees a large member in each of ten rounds, so a leak would show.
- **`MSETNX` (c8bff516).** Old logs can hold a second guess, and the code that replays it stays. No generated test reaches it now, though the upgrade fixtures may: `SecondGuessUnchecked` was deleted although its line, `taken == number`, remains.
  `guessing_on_three_shards_ends_as_knowing_on_one` makes only first attempts. After a wrong guess it checks only that nothing changed, and it would accept a needless postponement. A directed test of second guesses should bring the mutant back.
  The simulator no longer sends the old steps, and its batches have no `Joint` requests. `GuessedAgain` rightly went with its code. Two checkers lost an exemption, and are stricter.
- **Late scripts (70117475).** Ten rounds of 300 ms had to give the error. The new cases give it only where the least round trip or long runs explain the time. The test of stalls and the simulator's sessions are stricter.
- **`ttls_of_distant_shards_are_answered`** is looser than its predecessor at 4ed77cb2: only the quicker of two runs has the limit. The first [takes 8.2 times the distance](multicast-crate.md#a-model-review), against 7. [The old limit cannot return](one-moment.md#why-a-changing-ttl-takes-longer), so a new test bounds that run too.

### As strict

- **247cbc49** only adds a test and a mutant. It holds a `PTTL` to the limit in every run, but not two `TTL`s.
- **a3a06376** follows the new meaning of `REQUIRE`, and adds checks. It has two exceptions. The comparison with Redis drops the name `'NONSENSE'` from one error, whose form a transcript pins. The old meaning, which logs still need, has left the simulator, and keeps only tests of the data crate and the upgrade fixtures.
- **d92608b6** swaps two `SELECT`s and expects the same replies.
- **c1e08421** keeps the old seeds and comparisons. Its wild calls follow the limit from 7,985 to 7,997 values.
- **142d930c** adds `HangMostLogs`, requests and three mutants, and changes no checker. The time of faults is extended to the end of the hang. Seeds now draw other faults than before.

### Two doubts about the fix for late scripts

- Runs of up to about 20 ms count as no CPU time. With near peers, a script with 200 fetches and 15 ms a run needs 3 s on an idle cluster, but gets `REFUSED` each time. It got the error before. [The stated cost](bugs/faults-give-a-script-a-permanent-error.md#cost) leaves this out.
- A fault can still count, through the measured round trip. If a node's only sample met a stall, or its links are slow for two periods, a script with 12 or more fetches can get the permanent error.

Neither applies a write.

### Results that moved with the seeds

These were reported to the review, which did not repeat them.

- `no_seed_with_many_lifetimes_fails_and_spans_are_often_checked` once missed its coverage floor, with 480 spans against 500. It passed with 526 after a rebase, with no fix aimed at it. So it may fail again.
- The list of failing load seeds was refreshed after a reshuffle. It has 11 of 200, before and after: 17, 90 and 196 came, and 32, 85 and 198 went. That shows no cure of those three.

Two of those gaps were then closed. The sorted set's bound allows a fourth record only to a lone member that is large. And `a_logged_second_attempt_checks_that_its_key_still_exists` replays an old second
guess, and fails with the edit that `SecondGuessUnchecked` made.

## Tests that changed with the seals

A model review that wrote none of these changes read each beside its predecessor.

### The nemesis after seed 56314 (baf83561)

**The test was wrong, and the system right.** The seed was replayed at ae24327f. A twin of `s0a` begins to fill its disk, and saves its fence at 158 ms. At 163 ms `s0a` hears of that and gives up its own disk. At 172 ms the nemesis kills the twin and
replaces `s0b`. That leaves one complete disk of three, and nobody can learn that the twin never acked anything. The promises say that such a shard waits. The nemesis may spoil only a minority, and had miscounted.

The new flag decides only which faults are drawn, and no checker reads it. It errs towards fewer faults: it is set by a twin's first question, and stays until the other machine next recovers, even if the twin has died without a fence.
It cannot wait for the fence, which may follow from answers that were given before the next fault.

### As strict

- **`Restart` became `Reboot`, and nodes started by hand have no seal (ae24327f).** Both do what a restart did before, and no assertion or limit was loosened. The table of majorities gained a row. But those tests never meet a seal, which is the default, so `seals.rs` has to stage their cases.
- **The fault check's outages (ae24327f)** keep their waves as reboots, and add waves of kills that must serve without a command.
- **`Abandoned` (e1b14141).** `add` and `assert_none_lands` do what they did. The two new tests of a close behind 32 MiB assert that a late write *does* land, so they pin a limit and prove no promise.
- **`Sink` (6cd82adc).** Its default gives the former answer to every call.

### Thinner

Half of the simulator's crashes of one node (000cba20), and half of the fault check's kills (ae24327f), now leave the seal. So do its stops, and the simulator's restarts of a process that has ended by itself. No checker changed, and a kill tears the disk as a crash does.
But a run has fewer unverified restarts than before. Power cuts of a shard or a cluster still erase every seal, and the six mutants of recovery that seeds must catch are caught within 300.

### Unused founders (4114b597)

What [remains](bugs/former-config-revives-unused-founders.md) is a limit, and no bug: the nodes have just the bytes of a first start. It needs a forced start, which the promises already excepted, and then a majority of reverted folders and configs, which is beyond any `rollback_tolerance`.
But the commit **narrowed a promise** to say so. Such a folder used to count as empty or foreign, of which any number is tolerated, and now counts as an old copy. The help of `confirm-not-restored` does not say that, so an operator could take a false statement for true.

## Tests that changed with the work on speed, contention and moves

A model review that wrote none of these changes read those since a0a23b98, but for the seals' and the comparison with other databases. It did not run the mutants. None was removed.

### Looser

- **483cbf80 took crowded pacing out of every seed,** because the runs with many lifetimes then checked fewer spans, and that count is close to its floor. No random fault met rests of 12 ms any more. With every seed paced as on a crowded machine,
  12,000 plain seeds, 3,000 with moves and 1,000 with lifetimes passed, so it hid no bug. With the former draw the floor is missed again, although no seed fails. So the floor stays, and a sixth of the other seeds are crowded again. **The runs with many lifetimes still are not.**
- **The same commit** takes the rota test's usual wait from 500 delays in place of 40. That maximum is also the bound, so it can only have risen. It is the fairer reference for a maximum over 100.
- **Seeds with moves (7d2d070f), one in seven,** never lower the limit on cost. Their model lets a script read `PTTL`s of two slots. A key counts as alive if any shard's copy of it is,
  so a former owner's deadline can excuse a late read. The expected verdicts on controls come from the product's own `Ownership`. Other seeds are checked as before.
  They also stopped checking genuineness at their first order, and check it again now. A request may involve any shard that was offered one of its slots, and each attempt is held to the destinations that it names.
  Those destinations must again apply it, which had lapsed too. Of 25,000 such seeds two failed, both because a walk renewed or dropped its snapshot at the new owner of its slots, which has none.
  Its next chunk goes there too, so that is allowed. So is the tick that a move's target gets ahead of the first control.
  A model review narrowed both: the first must go from the walk's delegate to a target of some move, and the tick must come from that move's source. Then 25,000 seeds with moves and 3,000 that resize passed.
- **The checker of order (c710f81f)** excuses the keys that a leader says a script has taken. The history must still be serializable.
- **Seven mutants** that random seeds were to catch now name directed tests (5b3d51b6, 9f18106b, ec3cddc4). All are new with this work.

### As strict

- **be1e98f0** changes the busy leader's workload so that its mutant shows, and keeps the assertion.
- **dd04a0f8** fixes the model. It accepts one more hard state, once, and only the very one that an interrupted founding had written. The log must still match.
- **48cd5675 and 380d0164** follow the new pacing. The rota test keeps its three ranges, though its idle case now has followers on separate machines. The delay's own test went with its code, and `pacing.rs` asserts exact waits.
- **15d46c1c** removes the test of the starved scripts' window with that window. `contention.rs` bounds the waits of the turns that replace it.
- **3bf7a218** keeps its script's reply in use, so that it still needs turns. **ec3cddc4** halves a test's time, and `LostTurnIsKept` became a plainer edit.
- **9e2aacec** expects one more piece of news, and still demands that a wrong vote decides nothing.
- **7d2d070f's** export test also checks order and resumption. Its checker of order gives flushes another key, with the same conflicts. **77c5de4b and 9f18106b** restage races of moves and keep their assertions.
- **f3d6ecfa's** test of the founding map also pins each owner. **c985567d** runs eight seeds in place of one. The rest follow renamed code.

## The race for a stock on real processes

`scripts_that_race_for_a_stock_on_two_shards_sell_exactly_that` failed on a machine with seven times more work than cores: some racers were refused. It forbade that, and so asserted speed.
A model review agreed that it was wrong. **Its replacement is looser:** a refusal is excused if a bystander's write took over 50 ms, or over 10 ms if the racer had waited for 250 ms.
Refused racers try again side by side, and the totals must still be exact. The review read a first version, which excused any refusal at 10 ms, and asked for the limit on the wait.
With that limit alone, 2 of 42 runs failed with seven clusters on each core, by quick refusals. The excuse at 50 ms came after the review. The simulator's race still allows no refusal.

In the same run `a_leader_whose_read_of_a_due_key_hangs_gives_way` failed, and is unchanged. Its starved leader was deposed about 6 s before the key was due, by its log, so the read that should hang never began.

The review also found a60a6e42 as strict as its parent, and still looser than the seeds before 483cbf80.

A second model review of the race's final form adds two points. The one slowest write of the whole race excuses every refusal, and Skein's own slowness can make that write slow.

## A lie that nobody read

`the_audit_finds_a_false_decline_and_a_reply_that_cannot_be` failed once, in a run whose process stalled for half a second and whose clients timed out 46 times. It planted one wrong reply,
which a client that has timed out never reads. Now each resend of that one transfer gets it too. A model review found that as strict. Sixteen staged pauses did not reproduce the failure.

## A loss that a resend healed

`the_audit_finds_one_transfer_that_is_lost_doubled_or_partial` failed twice in CI, after a stall of 1.5 s. Since 4b416e74 each resend of the victim is lost too.
A model review that did not write that found it **as strict**: one transfer is struck, and no assertion changed. Without a timeout both versions do the same.

One pause of 1.5 s did not fail the old test in 48 runs, since the victim must be in flight. Two that are a few milliseconds apart failed it in 17 of 72, with CI's message, and the new one in none of 72.

The stall's cause is not proven. Threads were seen waiting while the kernel doubled the table of descriptors, but only for 0.1 s. A fake cluster now grows that table before any clock runs.

The same pauses failed other tests, which that reviewer replaced:

| Test | What a stall did | Now |
| --- | --- | --- |
| Those that lie about one booking | A resend healed the lie | Each resend gets it too. |
| All of the client's that use a fake cluster | Fetching the map timed out | They ask again, after a timeout only. |
| `shards_that_are_not_used_get_no_connection` | After 250 ms the client rightly asked other shards | It judges the first request that is quicker, and fails if none is. |
| `scripts_that_miss_the_changes_of_fare_are_found` | No booking began after a change of fare had ended | The bookings run in turn, and a correct cluster is the control. |

Longer stalls still fail some. A peer refuses every booking after 2.5 s, and a refused write stays in doubt if its link is silent for 2 s. A starved generator can miss the 10 s in which all requests must end.

## Two clocks in the second of two scripts

Seed 2607 of `--lifetimes --resize` broke strict serializability, and the checker was wrong. A block's first script read the `PTTL`s of two slots of one shard, and its second those of two shards, which is an error.
The model took that error to mean that no two slots shared a shard, and so expected it of the first script. With moves it now expects it where the client was told, and there the script must still read a further slot. Other seeds are checked as before.

## Restored

Runs with many lifetimes are paced as on a crowded machine again, in every other 4,096 seeds, which leaves the sample of their coverage floor as it was. The slow test of hostile Lua is no longer ignored. CI upgrades from the real previous release.

## Looser at 9eb8b195, and restored

Two model reviews found these among the tests that had changed since 86ba6698. A model that wrote none of them restored them. With moves, the reference model still accepts the error about two clocks one script late.

| What was looser | Now |
| --- | --- |
| Parity mended random damage | `skein-lab check`, the cluster test and both simulators spoil the parity too. Damage that it mends comes on top. |
| `assert_within_limits` exempted scripts at every level | Only from level 3. That failed at once, on a run at its limit: the step that says so is its 10,001st, as in 0.2.0. That step and the mark of `TIME` do not count. |
| `DirectWriteIsReleasedEarly` took out a second rule | That rule made the node hang up, and **the simulator excused every hang-up.** It now does so only beside a twin, a successor or a shard that leaves. |
| So did `EmptyLearnerJoinsAnUnsafeRecovery` and `DeadWaitersAreWokenOneByOne` | The first one's test runs at level 2 too. The second has a stuck frontend whose node answers pings. |
| Crowds of counting scripts had only a test in memory | Three crowds run on real processes at levels 2 and 3, and none of their scripts may wait in line. A busy machine may refuse them, which the former scripts forbade. |
| Two tests of withdrawals | One has its first staging and wait again, beside the later one. The first staging of the pops ended before its fault, and their longer wait hid [an open bug](bugs/pops-run-singly-after-a-failure.md). |
| The expected failures in `refusing.rs` stopped at their first late case | Their bug is fixed, so every case runs. |
| A spare's unit; a peer's port; a large stream in Redis | The first counts successors again. Without root or Redis the others say that they are skipped, and fail in CI. |

`LoadInAnyOrder` made one seed of its test panic, which is no verdict, so the seeds catch it. `AnswersCauseFurtherQuestions` and `ShardsChangeBeforeARestore` are new, for rules that had no mutant.

### Tests that had not been seen to fail

- **Files that are moved in.** Each of five parts of that fix was taken out alone. Four were caught. The test of overwritten tables had become empty when tables got new numbers, so there is a new one.
- **Forced starts.** The two assertions fail without their fix, but check only an error's text. A new test loses the write beside an old disk. Staging the other case showed [that the fix was incomplete](bugs/forced-shard-overlooks-lost-disks.md#attempts-that-failed).

## Speed on a busy machine

A control thread that sleeps misses starvation, and a bystander's slow write may be Skein's own fault. [`hindrance.rs`](../testing/check/src/hindrance.rs) also asks the kernel how long each thread waited for a core.
A time is *calm* if no wake-up or sync took over 20 ms, and no thread lost more than that in a quarter of a second.

- `skein-lab fuzz --if-calm` holds a round to 250 ms and no election if it and the one before were calm. It says how many it judged. At a load of 40 that was none of 18, although they had no election and waited at most 159 ms.
- The race for a stock allows no refusal if it was calm. Otherwise its former excuses apply, so it is still looser than at first.
- `scripts/load-balancer --if-calm` holds each wait to 2 s, less the time for which the kernel reports pressure meanwhile.

## Older exceptions, reviewed again

| Exception | Verdict |
| --- | --- |
| A key was alive if any shard's copy was | **Restored.** Only the shards that can have owned it count, by a model of flips that shares no code with the product. |
| Most tests of old disks met no seal | **Restored** in the simulator, where those that restart one shard's replicas from copies run a second time beneath their seals. On real processes only `seals.rs` does so. |
| Order of the keys that a script takes; `SET PX` beside a paused leader; crowded pacing; the slow test of Lua | Restored before. The first went with 412b4c8f, and the second takes exactly 2 delays again. The floor on spans is still counted on seeds that are not crowded. |
| Verdicts on controls come from the product | As strict. That checker asks only whether a verdict is stable, of every part alike. The reference model judges the answers. |
| Genuineness for walks, ticks and `NotLeader` | Kept. Each is tied to a sender that has business there, and no transaction's part, proposal or vote is excused. |
| Fewer faults beside a twin | Kept. The faults that are left out spoil a majority, for which a wait is promised. |
| Distant `TTL`s | Still looser: 9 times the distance if a `TTL` changes meanwhile, in place of 7. |
| The planted lie, the hoarding clients and the power cuts | As strict. Each failure had a cause that was mended, and no assertion changed. |
| Two unchecked corrections of [the recorder](promise-check.md#faults-of-the-recorder) | By their description, one is stricter, since rounds now rebalance. The other stops a server that is cut off for good, whose writes in doubt may wait. |

## Promises, staged again

- **An old id on a new machine.** The warning that this loses commits dates from before [epochs](epochs.md). A test has the old machine wake, restart or reboot, with the new one's clock right or behind, while each peer runs, reboots, or has an empty or an old disk. None of its 90 cases within the tolerance gives a stale read.
- **A seal that survives elsewhere.** A test loses a write with one old copy, after a confirmation beside the seal's absent keeper. It loses none once the keeper has heard either peer. Keeper and copy see only a planned reboot, so the sole cure is to refuse that confirmation.
  A dead keeper would then need an unsafe recovery, with the same risk. The exception stays, and so does that for [unused founders](bugs/former-config-revives-unused-founders.md), which has its own test.
- **Clocks.** A leader whose timers have stood still answers nothing alone. Lifetimes always rested on monotonic clocks, and `TIME` was always a node's wall clock, so the promises say no less than they did.
- **Two histories, and small clients in a flood,** are promised again. `histories/lost_commits.rs` and the fuzzer's bystanders stage them.

## Tests that changed since 3119a10d

A model review that wrote none of these changes read them, and ran nothing.

**Looser:**

- `cold_reads_never_stall_an_event_loop` sends 5 waves, where it sent 20 while it was expected to fail. Its author saw five fail without the fix.
- The tests of exports skip blank lines at either end, and the failed write of a change log has another size. A new test has the small one.
- The rolling restart that forbids refusals keeps its load and assertions, but runs alone, and so no longer meets other tests' load.

**As strict:** `a_blocked_reader_gets_an_entry_that_is_trimmed_at_once` now supplies the kept entry itself, and the simulator tests that a leader keeps it. A replaced node closes its connections as a stopping one does, so one case serves for both.
The rest follow changed code or add cases. `cold_overload.rs` demands every reply again, and the list of failing load seeds only shrank.

**The review missed one.** The seeds with cold stores took every seed modulo their first, which turned resizing off in all runs. Three mutants survived, and so showed it. The sweep now asserts that a sample of its runs resize, and two of those mutants have directed tests.

### A second review

Another model read the tests that the first reviewer had changed, and accepted the checkers. It found three looser, and a model that wrote none of them restored them.

| What was looser | Now |
| --- | --- |
| The comparison of consumer groups named two connections `bulk-load`, so they never met the limit of 2 s | They are plain again. Their pipeline of edge cases blocks for 1 s in place of for ever, so a refusal cannot hang it. A bulk load of its own repeats it with `BLOCK 0`. |
| The flood of `HDEL` and `DEL` on a full shard could pass with all of them refused | One of each must commit while the shard is full. If the filling has left no slack, the disks grow by 2 MiB at a time. |
| A withdrawal was tested only against files like those of a spare of 0.2.0 | The test is among those of upgrades, which CI repeats with the real program. With that spare it fails without the fix. |

A first version of the flood passed with slack switched off. It asked a node whether the shard was full, and a node goes on refusing for a while after its disks have room. So the test also looks at the reserves' files.

The test of a spare that is reset keeps its imitation. Its fix is in the spare, so the real 0.2.0 refuses a second place.

## The wait in the test of rebalancing

That test failed once [every key of an `MSET` counted as load](bugs/hot-overlooks-pipelined-keys.md), and since 1ccbbf34 it waits for 11 s after its fill. A model review found it **as strict**, and no assertion changed.

A plan counts load from 100 samples a shard. The fill used to leave about 50, and now leaves about 310 for 10 s. Moving that load away from the hot tag is what the manual says, so the wait restores the former staging.
Without it, one of two runs failed, at the assertion that nothing moves beside the hot tag.

## A request that turns into its error

Since 9d56d249 the checker of genuineness [is told](bugs/sound-lifetime-is-blamed.md) when a delegate replaces a request by its error. A model review found that **as strict**.

- It only takes keys from later attempts, so fewer nodes may hear of those. Earlier attempts must still be applied by all their shards.
- It believes the delegate. But one that lies and sends the other parts breaks genuineness, and one that drops them and answers with success contradicts the reference model.
- With the keys left as they were, `a_script_that_does_so_gets_an_error` raises the false alarm. Seed 94063567 passes with the fix.

The fix itself only narrows when the error is given, and changes no message or format. It is **incomplete**: [a lifetime that the script has replaced](bugs/replaced-lifetime-is-blamed.md) was still blamed, as it is now only after a replacement with a condition.

## Tests that changed from 1ccbbf34 to e69739ac

A model that wrote none of these changes read them, and ran only the first. No checker was loosened, and no mutant was removed. Its own three restorations are reviewed below.

**Holds by chance:** `a_paused_leader_holds_up_no_request_of_another_shard` keeps its exact delays because its setup now gives lifetimes of 909 s in place of 9 s, which spares that setup a message delay.
With 9 s, the last of 80 writes takes 4 delays in place of 2 or 3. It also does with 909 s if the load starts one delay later, so the further round for lifetimes is not the cause. Only the bound of 4, which the test's second half asserts, held in every staging.

| Change | Verdict |
| --- | --- |
| A dated block that gives short lifetimes on two shards takes 7 delays in place of 6 | As strict, but [a real cost](bugs/lifetime-runs-before-its-turn.md#cost). A new row pins 6 for long lifetimes. |
| `a_brief_run_may_wait_longer_than_a_long_one` refuses a suspect, in place of any long run | As strict. That refusal was the bug. Another test pins the same limit for long runs beyond one for each thread. The others now wait for as long as the runs before them take. |
| The hour's `WATCH` moved to `long_watches.rs`, and lets the node renew it | As strict. Its former clock jumped as for a stalled node, which still aborts. Other tests demand the conflict throughout that hour, and that the frontend renews. |
| `cold_stores.rs` asks `holds_up_clients` in place of `stall` | Stricter. The server hangs up on that very field. It now asks all nodes throughout, also after a crash, and demands answers. |
| The open bugs of quick restarts and of `replace --now` are staged with 125 ms saves, and with `--force` | Stricter. Saves of 80 ms and a plain `--now` have tests that must pass. |
| `RefusalOvertakesNewsOfFlip` names a test below level 3 | As strict. Level 3 has a further rule, with its own mutant. |
| The rest | They follow moved code, append variants, or turn expected failures into tests that must pass. |

## Tests that changed from e69739ac to 164b7d7d

A model that wrote none of these changes read them, and ran nothing. The tests of 43785e40 are left out, since 6872a996 undid them.

**A weaker promise:** since 0fcf31ce, [the feed](../docs/feed.md) refuses a cursor only after a rollback "to before it". The manual of 0.2.0 promised that for any rollback.
The new sentence matches the code, for a cursor knows no history after itself. But it is no fix. A model testing the feed went back to copies made after the cursor, and got halves of transactions without an error, once in each of two stagings. That is [fixed at level 3](bugs/feed-shows-halves-after-a-rollback.md).

| Change | Verdict |
| --- | --- |
| The cursor's test waits for health after each replacement | **Slightly looser** in its staging, since no replacement follows another at once. Its assertion is the same. |
| `a_script_that_does_so_gets_an_error` has 3 s more to settle (6a94c59d) | **Looser** in that time alone. The reply is still due in 2 s, and the checker is the same. |
| `TwoReferences` names a directed test (6a94c59d) | As strict. The random test still runs unchanged. |
| A cut lasts 500 delays in place of 300 (d5d998fb) | Stricter. It ended before the leader died. |
| A forced target has passed on one slot, in place of all (d5d998fb) | As strict, with the same assertion. Passing on all of them is no longer staged there. |
| The checker of lifetimes takes a lifetime of 0; the stores' walks sort deadlines with their keys | As strict. |
| A list is checked behind 1 to 11 queued writes, in place of ahead of 12 | As strict, in more stagings. |
| The restorations 6e484e63, 43fc64e5 and 656e13db | Each is stricter than its parent. `BLOCK 0` among the edge cases still runs only as a bulk load, and the full disks may grow by 32 MiB before both removals must have committed. |
| The rest | They follow changed code or add cases. No mutant was removed. |

## Tests that were wrong under a stall

A model that wrote none of these changes read them.

| Change | Verdict |
| --- | --- |
| A lie about a booking strikes each resend (7e1ce866) | As strict. One booking is still the only victim. |
| The client's tests connect again after a timeout (08743a0a) | As strict in what they assert. Any other error still fails them, but a first connection that takes over 2 s no longer does. |
| `shards_that_are_not_used_get_no_connection` judges the first quick request (451b0b40) | As strict. It picks that request by its time, and never by its result. |
| Scripts that miss a change of fare run in turn (a204fe84) | Stricter by its control. The other tests assert that a finding fails the report. |
| The hung server's replacement runs alone, and tries its command five times (552bbc95) | **Looser** about the command, which was refused once in 36 runs for an untraced reason. Every write must still be answered. |

## Tests that changed from 2872b213 to 8767c3ea

A model that wrote none of them reviewed these changes. It only read them.

| Looser, by that review | Since then |
| --- | --- |
| Twelve commands on fields were exempt from `every_command_has_a_saved_answer` | Their answers are pinned |
| The bounds on distant `TTL`s and `PTTL`s ran only with [optimistic reads](optimistic-reads.md) off | They run both ways, and hold |
| So did `a_stall_lengthens_no_deadline`, one test of slow links, and twelve of full disks | They stay so. The first and the twelve were run once with the default: eleven passed, and the other two expect a refusal where the read now succeeds without the log |
| `followers_at_another_site_carry_nothing` changes leaders after it moves the followers | Open. A follower that becomes distant within a term still counts as near, and is shunned only for its lag |
| The `conflict` transcript allows a node's first read six delays, not four | It is [a cost of optimistic reads](optimistic-reads.md#what-it-costs) |
| The priced script in the test of turns runs at level 3 | A new test covers level 4 |
| The simulated fleet's riders resend what a former leader has not answered | Its figures under faults cannot be compared with earlier ones |

It found the rest as strict. That includes the audit that workers now share, the benchmark's limit of 16 runs at once, and the four mutants that moved from seeds to directed tests.

Three later changes are unreviewed. `a_history_that_outgrows_memory_shows_in_the_report` failed at a load of 150, since it counted keys in tables while they were still being flushed. It now waits for that, and then makes the same assertions of a second run.
The audit trail's test resends a refused command. And the tests of moves now read the slots from a status that every running node has answered. One of them once took the founding slots for the present ones,
presumably since no node answered within a second, for the host was then taking 45% of the machine.

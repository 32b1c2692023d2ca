# An independent check by models

Status: a record of a model's check.

The simulator, `skein check` and the booking audit were written beside the code that they judge, and share its types
and its ideas. So a model's independent check took the promises from the documents, and wrote its own client and judge before
reading any source. It uses raw sockets and the public commands only, and is not part of this repository. Afterwards it
read the audit, and the changes that had been made to fault tests. The machine was shared and overloaded throughout.

## The promises, and how each was judged

Keys are growing strings, hashes with a field for each write, and counters in which each `ADD` owns a digit. So every
read names exactly the writes that it saw.

| Promise | What the record had to show |
| --- | --- |
| Saved means acknowledged | Every acknowledged write is in the final state, once, on all its shards. |
| Strict serializability | No cycle among the dependencies and real time, over commands, blocks, `WATCH`, `REQUIRE`, `EXEC IFEQ` and `ASYNC`. |
| One connection, one order | The order of each pipeline is in that graph too. |
| Fresh or refused | So are the reads that are sent every 40 ms to the leader that is paused or cut off. |
| Definite outcomes | `TRYAGAIN`, null, `DECLINED` and `EXECABORT` leave no trace. A refused `WATCH` refuses its `EXEC`. |
| Truthful declines | The write that made the condition false can have come first. Wallets never go below zero. |
| `ONCE`, `OUTCOME`, `SENT` | Copies sent at once, after a hang-up or minutes later, to any node, get one answer or `EXPIRED`, and run once. `OUTCOME` agrees, also when it races the first copy. `EXPIRED` does not come in the first half of a token's time. |
| Delay or refusal | No wrong answer under overload or on full disks. Shards that a fault spares go on. All heals by itself. Two empty disks make the shard wait. |
| Expiry | A key does not end early, is not seen again once seen gone, ends at last, and stays if `PERSIST` said so. Without faults it is not seen late. |
| `FLUSHALL` | Each flush reads the keys in its own block, and every write is in exactly one such snapshot, whole. |
| `SCAN` | A full scan through changing nodes returns each lasting key once. |
| The command line | 31 stated behaviours of `up`, `down`, `status`, `fault`, `node` and `vouch`, of limits and of malformed input. |

The faults: leaders killed, stopped, paused, made to stutter and cut off; majorities cut; disks wiped, rolled back,
damaged and filled, one or all of a shard's; kills in the midst of recovery; a whole shard killed; the whole cluster
killed, with one bad disk in each shard; clocks wrong by 20 s and by a day; 45,000 blocks sent at once. It also staged
the worst case for a restart: of the two replicas that hold a write, one is cut off and the other forgets it.

*Not covered:* power cuts (a kill leaves unsynced writes in the page cache), `skein replace`, locked clusters, RESP3, and
how soon a refusal comes.

**The judge can fail.** It catches nine lies planted in a real record, from one lost write to one stale read. With all
three disks of a shard rolled back, which no promise covers, it reported violations of 16 kinds.

## Results

Eight runs on three shards: five with the usual settings (one of them with 2 ms of delay), and one each with five
replicas, one replica, and total order. They had 223 faults, and 1.4 million transactions in their graphs.
**No client got a wrong answer.** These things did turn up.

| Finding | Done |
| --- | --- |
| A shard's *sole* replica led before its ballot was saved, so after a crash it could use that ballot again, with another log. With peers, their promises imply the save. One of 300,000 simulated seeds showed it (107989, on 224cda8); no client's record did. | Mended in e8c4f02, with a test. |
| The booking audit blamed the cluster for what it only did not know. See below. | 9adc628, 1727e14 |
| `skein fault wipe` failed on a data folder that is a mount point. | ab9151a |
| Keys outlived their deadlines by up to 1.2 s when a shard had no majority, though its replicas were running. The documents said so only of a shard that is down. A new leader counts time from when it *applied* the last entry. | The documents say so now. |
| With total order, a failed shard has unrelated keys on other shards refused. That is what total order means, but promise 5 did not say so. | It does now. |
| The manual said to vouch first for the node that kept its data, which is refused if that node never restarted. | Corrected. |

## The check repeated

After the last changes for speed, the same client and judge were run on 297edb6, by a model that had written neither them
nor the server. The machine was overloaded again.

| Run on three shards | Faults | Transactions in the graph | Result |
| --- | ---: | ---: | --- |
| 2 ms of delay | 36 | 52,175 | Clean |
| Five replicas | 33 | 109,283 | Seven violations, all the check's own mistake; see below |
| Usual settings | | | Not judged: another program took a killed node's port, so that it could not start again |
| The same seed in two short runs, with half of the kinds of fault each | 31 | 213,576 | Clean |
| Five replicas, all killed again and again, with the mended check | 33 | 68,449 | Clean |

The 31 behaviours of the command line held in each of the three long runs.

**The seven violations.** The check reads the final state, and then goes on resending its last 300 tokens among the flushes.
In this run the last fault had killed every node, so nine of those tokens had only ever been refused. They rightly ran
when they were resent, 0.8 to 16 s into the flushes, and the judge missed their writes in the state that it had read before.
Judged as refused, which is what they were when that state was read, the same record is clean. The check now closes such
tokens with `OUTCOME` first, and holds the later resends to that answer.

**Its list against the documents.** It still covers all five promises. Beyond what is named above, it does not judge that a
stopping node closes its connections gently, that the lead returns home, `EXPIREAT`, `HSCAN`, large hashes, `DBSIZE` under
faults, most of the limits, or `stuck`, `hot` and `/health`. And it is weak on "requests that do not touch the shard go on": it
has only three clients for each node, and it notes a bystander's refusal without failing. It noted none, yet reading found this:

| Finding | Done |
| --- | --- |
| Transactions that waited for a failed shard went on counting in the delegate's *windows* of their sound shards. With more than 32 of them, and 100 ms in which nothing else ended, such a window shut, and nothing could get through to open it. With a shard's two followers paused, 40 `MSET`s across two shards made their node refuse every `GET` on the sound shard; 20 did not. No answer was wrong. | They cease to count after 350 ms, once the failed shard is doubted. A test stages it. |
| `skein up --detach \| head -1` could panic on the closed pipe, and take its cluster down. | Printing no longer panics in any subcommand, nor does a node's log (2ba65d7). |

Reading found no way to a wrong answer in transactions that a leader runs in one step, in reads, in the leader's reuse of its own entries,
in followers that stand by, or in relayed acks.

## Were the doubled bookings real?

When an overloaded cluster collapsed, `skein bench` reported doubled bookings and false declines beside its unknown
outcomes. The audit took an unanswered booking for undone. If it had committed, its counters had moved too far, and
whoever lost the seat to it was declined for no known reason.

Allowing each counter a range would have silenced that, but could hide a real fault. Instead the audit now settles every
unanswered booking with `OUTCOME`, and then holds it to the same exact sums as any other. That is stricter than before,
when the seat and record of such a booking were not looked at. The servers of dd81c83, 20 shards on 4 cores at 30,000 a
second for 10 s, given more cores for the audit:

| Audit | Unknown outcomes | Doubled bookings | False declines |
| --- | ---: | ---: | ---: |
| Before | 12,039 | 17,472 | 5 |
| After (another run) | 8,558 | 0 | 0 |

So they were artefacts. A run with an unknown outcome still fails. The first version settled 3,200 bookings at a time on
each shard and gave up at the first refusal, which the same overloaded cluster was quick to supply.

## Changes to fault tests

| Commit | As strict as before? |
| --- | --- |
| f70968a | Nearly. Damage counts once between two starts, so it would miss only a second damage in a node that is killed while it discards the first. But had the word `started` left the log, all damage would have counted as one, in silence. A test now pins it (6663b56). |
| 93ef050 | Stricter across shards: no message of any kind, and a control shows that the count can rise. It newly allows only a shard's own replicas to ask one another who leads. |
| 3318e2a | Stricter. Outcomes that a follower applies first had escaped the checks for "decided twice" and "refused and decided". |
| 70311a9, ed35e79 | Yes. They change only the order in which the search guesses. Every order is still held to the clients' answers and times, and giving up is a failure. |
| 75aded7 | Looser, with reason: the search for a leader, which names no transaction, may reach a delegate's peers. A shard with neither a part nor the delegate must still hear nothing. |
| ad0ae9c | Looser, with reason: the bound on the log grew by the two backlogs that the protocol had been given for refusals. The old bound was never exceeded in 300,000 seeds, but the code does not guarantee it, so the new one stays. |
| 07e8051 | It allows more seeds for catching a planted bug, and catches one bug by a script. Every bug must still be caught. |
| 9adc628 | Stricter. An unanswered booking still fails the run, and its seat, record and sums are now checked too. |
| 1727e14 | Yes. Only a refusal is retried, for two minutes at most, and then the audit fails. |
| b283266 | Yes: no checker changed, and two tests were added. A snapshot is now as old as its copying was long, which is the harder case. It is always the oldest possible, though, so one that is newer than the request is no longer simulated. |
| cfb9750 | Stricter. The assertions are the same, and catching up now outlasts a loan. The fewer writes, some 150 kB, still exceed the 80 kB that are kept. |
| bff23b8 | Yes. The transcript is still exact, and the answer and the undisturbed shard are the same. It recorded a real cost of one delay; ea0614b has since gained nine. |
| 75aded7, new disks | Looser, with reason. Until all its replicas have recovered once, a shard is spared the bad disk that it could not bear, and the check for electable laggards is off. An empty disk cannot be told from a wiped one. The promises did not say that a new disk counts as bad; they do now. |
| ad0ae9c, one audit at a time | Nearly: the deadline is the same, but the audits no longer compete. They only served to prompt forgetting, which 536d162 demands with no prompting at all. That is stricter than either. |
| 4b7314e | Yes. It mends the simulator, which could hand one process's receipt to another. No fault or checker changed. |
| f170afe | As strict, about a new rule: both sides of each limit are still pinned, and a cleared line is now tested with a burst. But nothing tests the two limits that it added, 4 s without clearing and 200 ms without a refusal. |
| 297edb6 | Yes, for what remains. The counts of delays lost only the variant that was removed. A transcript pins the fourth delay exactly, and the seeds, the leaders' deaths and the exhaustive search still run without reservation. |

## After the last fix

On the code of c5a3f2f, the check was run once more with its default settings, and with tokens that had only been refused closed before
the final read: 40 faults, over 300,000 transactions, all nine planted lies caught, 31 of 31 checks of the command line, and no violation.
The case of the shut window no longer refuses reads on real processes, and a fresh million simulator seeds (4,000,000 to 5,000,000) pass.

## A second model review

A second model, which had written none of it, read all that changed between dcf2605 and ad17a60: fetched records, polls, doors, recovery of
five, complaints, summaries, snapshots that leave out tables, and the rest.

| Finding | Done |
| --- | --- |
| **A key could end long before its time.** A leader whose clock is off its shard's time shifts a client's Unix times by the difference. After a fence it proposed anew the part that it had already shifted, and shifted it again. With a clock an hour ahead, an acknowledged key with half an hour to live was gone at once. Neither the seeds nor any client's record had shown it. | 63cbe40, with a play that failed first. |
| With a leader and one follower out of another shard's reach, the first commit took 818 ms. The new test had been given 900 for that case, instead of 500. | The limit is 500 again, and the system meets it: whoever has to ask twice gets a summary (31d8c0f). The reviewing model wrote that fix, and no other has reviewed it. |

**The check** gained what is new, and now runs seven clusters of three shards side by side, in three minutes. On 31d8c0f, on a shared machine, it had
177 faults and 830,000 transactions in its graphs, caught eleven planted lies, and found **no violation**. Nor had it on ad17a60. The 31 behaviours of the command line held.

| New promise | What the record had to show | Cases |
| --- | --- | ---: |
| One of five restarts while a peer is down | It recovers, from a sound, an old or an empty disk. Nothing is lost when two of the three that hold a write forget it. | 9 restarts |
| A leader that other shards cannot reach gives way | They get through again without any healing. | 482 ms at worst |
| `MSETNX` inside `MULTI` | All keys or none, once, in agreement with its own block, and 0 only if a key can have been taken. Each key set is found by exactly one delete, or at the end. | 17,808 |
| A connection that changes doors notices nothing | Every reply is the one foretold, through pipelines, `ASYNC`, an open `MULTI` and a `WATCH`. | 1,943 moves |
| A snapshot over old tables is whole | The follower is restarted and made to lead, and every large value is read back. | 6, which kept 22 tables |
| No stale read at a deposed leader | Reads wait in a paused leader's sockets while its successor overwrites the key. | 11,200 |

*Still not covered:* `EXPIREAT`, power cuts, `skein replace`, locked clusters, and the timers of a node with cores of its own, leaving a slow machine among them.
Shards that a fault spares were refused only with total order, four times, as promise 5 allows.

| Change to a fault test | As strict as before? |
| --- | --- |
| `RestartIgnoresClocks` by a play (e5d1bed) | Yes. The same durability checker catches it, the seeds still run that checker, and the play passes without the bug. |
| `run_at_once` shows polls | Yes. The read is still confirmed and still waits, and `ReadSeesUnheldWrite` still fails the transcript. |
| `expiry`, 1024 to 1030 | Yes. It is asked at the same time, and gets the same answer, six delays later. |
| Replacing reads the successor's id | It no longer pinned that a second successor gets another name. It does again (cb0e777). |
| Complaints, 900 ms | No; see above. |
| `laggards`, the nemesis's new files | Yes. One test was added, and code was only moved. |
| Genuineness allows `Missing` and `Following` | Yes. They are probes and their answers, name no transaction, and may go only where `WhoLeads` could. |
| A replica that replays its log keeps its disk in the storm | Yes. It takes part already, and was spared before too, as a follower. |

## A third model review

On 3b96679, on a shared machine, the check ran its seven clusters and an eighth with replicas on three loopback addresses, which so had the timers of a node with cores of its own: 208 faults,
820,000 transactions, **no violation**, eleven planted lies caught, and 31 of 31 for the command line. Only 13 processes ever started a link thread, so it also ran on a build that lends its links every 14 ms and has the mend below: 45 faults, 200,000 transactions, no violation.
Reading 31d8c0f, the interrupts, the link thread and the memory holder found no way to a wrong answer, but one lost wake-up in 15ccf46: the link thread could be told of a ready socket before it had the links, and what waited there stayed unread
until that peer sent more. Staged with 181 connections, it happened in 19 of 20 loans, and in none with the link thread's lock held during the move (c6450d5). And 3b52c7b is stricter on the whole run, but looser on the 5 s after a handover, which it no longer judges by themselves.

09932d8 judges the time after a handover by itself again. A further model review found that quick bookings in that time could still dilute a failing calm, so 7a7742f judges the calm without it too. The black-box check was repeated after the link thread's mend, and was clean.

A model that wrote neither commit then read both. A run now holds only if it would have held both before 3b52c7b and after it: the old checks of the event and of the time outside all events are
back unchanged, beside the new one. Five tests pin this, and some of them failed for each of five ways of undoing a step. As ever, handovers are events only with `--fault outside`. In other runs their
time is plain calm, and is not judged by itself.

## A fourth model review

On e17d47e, on a shared machine, the check ran its eight clusters and a ninth for `skein vouch` and `skein replace`, whose old servers were alive, dead, paused or cut off while clients
went on using them: 236 faults, 976,000 transactions, **no violation**, eleven planted lies caught, and 31 of 31 for the command line.

A second client overwrote groups of keys whose values follow from a version, and at the end of each run made every replica lead and read all of it. A node that finds damage rebuilds
in silence, so the logs were judged too. Six runs had 73 faults, 257,000 transactions and 13 GB of values, and **no violation**. With all disks rolled back it reported 467.

| Promise | What the record had to show | Cases |
| --- | --- | ---: |
| Writing over dead tables loses nothing | Every value is right after kills of one node or all, also of the sender or the receiver of a rebuild. | 11,377 files written over; 44 faults, 21 amid a rebuild |
| A hard-linked backup stays intact | Its tables are unchanged after the store has dropped them, and the restored cluster has exactly the old state. | 118 tables, 2 restores |
| A full disk costs only time | Also when it is held full until writes stop, and when the nodes are killed and started on it. | 22, with 8 kills |
| Spares are bounded | At most 512 MiB, and none after 70 idle seconds. | 476 MiB at most |
| A replica that is vouched for copies a long log | With 60 MB to copy it is back in 1.4 s. A build from before 9fbfebe was not back after 20 s. | 2, and 6 in the ninth cluster |
| Generations | `/config` has strings, and a cluster.toml with numbers loads to the same ones. | 4 replacements |

A folder of format 2 and a peer of wire version 6 are turned away, with advice. *Still not covered:* `EXPIREAT`, power cuts and locked clusters.

Reading all that changed since 1b29872 found no way to a wrong answer, and nothing left of witnessed reads. The moves in the benchmark's monitor and in the simulator's durability and
end-of-run checkers judge exactly as before, and the tests of handovers only add. But four of 1.5 million fresh seeds (9,000,000 to 10,500,000) fail, as they do on a build from before these changes:

| Finding | Done |
| --- | --- |
| **A replaced server with an empty log can make a shard that has lost two disks start anew.** The two have forgotten the replacement, and take its answer for that of the third replica. Three empty logs look like a new shard, so they do not wait for an operator, although the successor has data. Seeds 9048603, 9423711, 10074939 and 10495737. On real processes it takes the old cluster.toml on all three, and a successor that is silent meanwhile: an acknowledged key then read as missing, also at the successor once it was back, and `skein status` showed nothing wrong. | Narrowed by 2f4745d ([how](simulator.md#two-seeds-in-a-later-million)). The case on real processes remains, since those three servers are exactly as at a first start. The promises and the manual now say so. |

## After the last fix

A model that wrote none of 2f4745d read it, and repeated the check on it, on a shared machine. The eight clusters had 175 faults and 955,000 transactions, with **no violation** of the five
promises, eleven planted lies caught, and 31 of 31 for the command line. The reading found no way to a wrong answer from saving `whole` earlier, and no test weakened.

| Trial on real processes | Result |
| --- | --- |
| First starts of one, three and five replicas, with one to three rounds of `kill -9` in the first moments | All 329, 909 and 774 came to serve by themselves, on every replica. Of 4,012 rounds, 976 met a node that was still recovering or not yet listening. |
| The other disks wiped beside an empty successor, three times of three replicas and once of five | It refuses, and serves once a majority has been vouched for. One `skein vouch` is not enough. |
| `skein vouch` at birth for a majority, with the rest started later | Serves, and the rest join, of three and of five. |

| Finding | Done |
| --- | --- |
| **A new shard whose server is replaced before its first start waits for an operator**, and says that most of its disks were lost. Start two of three, and run `skein replace` for the third, as their status suggests. The same goes for any first start from a cluster.toml that names a successor. Vouching for a majority ends it. The documents do not mention the case. | The manual does now. The message is still wrong for it. |
| From reading only: the promises say that two empty disks are noticed if the third has heard of an election. A restart's fence replaces that promise, and then they are not, as [the simulator's journal](simulator.md) admits. | The promises no longer say so. |

## Origins, exclusion, repair and the limits

A model's independent check with a new client and judge ran on d4dd577 and again on fbc13a5, on a shared machine. It replayed the eight kinds of failure that had been
reported against 424658b, and **each is mended as reported**. A 15 s lifetime lasted 15.02 and 15.05 s across a rolling restart, and no expensive request held up another client for
more than 126 ms. On 424658b the same client finds the seat sold twice, and keys that end early.

Under load, three and five replicas had 79 faults: kills, pauses, wiped and old disks, damaged logs, long outages and wrong clocks. The 135,000 committed transactions had no cycle, and no lost,
doubled or refused write. More than 50 tables were repaired, also on lagging replicas and across `FLUSHALL`, and every value read afterwards was right. No replica disagreed on a verdict at the cost limit.
Reading found no hole in the argument for exclusion. But variations that came from reading did find these, all open on fbc13a5:

| Finding | How |
| --- | --- |
| **`bootstrap --lost-shard` can reuse the old origin, and the real copies are then overwritten.** | The first replica had been interrupted while it copied a snapshot, so it had the origin and no log. It lent that origin to the two empty disks. |
| **Commands that a full shard allows can use up its reserve.** | On disks of 160 MiB, some hundred reads under `ONCE` or 5,000 `OUTCOME`s with long tokens left it without a leader, even after a restart. After 2,400 `EXPIRE`s of 32 KiB values, `DEL` hung. |
| **Putting the real folders back after `--lost-shard` leaves transactions with other shards stuck.** | Presumably those remember the higher ballots of the history in between. `--lost-shard` alone does it if the first initialization had a clock a day ahead. Restarting every node heals it. |
| With all three replicas damaged and one lagging, repairs stood still for minutes. | Seen in one of two runs, and not explained; the ranges may have overlapped. The laggard asked for a snapshot of a damaged table three times a second. The shard served. |
| A `vouch` that reaches only one of two survivors cannot be repeated. | They now differ in origin, so neither has a majority. |
| A range that is damaged on every replica that is up gets no refusal from the leader. | The read waits for as long as that lasts. Other keys go on. |
| Exclusion has a price that the documents name. | Pause one of three for 10 s, kill another and resume the first: 424658b serves, and this version waits for the dead one. |

*Not covered:* power cuts, cut links, locked clusters, `WATCH` under faults, `skein replace` under load, and limits on memory.

| Change to a fault test | As strict as before? |
| --- | --- |
| `founding`, `laggards` (f383397) | Yes. The assertions stand, and the three planted bugs that went belonged to rules that went. But the simulator gives a vouch or an initialization to all its replicas at once, so it never tries an interrupted one. |
| `five` (1c1a4fd, f383397) | Yes. Shared code moved, and one probe became a read. That play must still catch its planted bug. |
| The stage introduces the leaders (1c1a4fd) | Narrower, with reason: plays no longer begin with unknown leaders. A new play and a cluster test do. |
| Transcripts | Still exact, with the same answers and bounds. `letting_go` records two or three delays more, and `rejoin` two. |
| `PollIgnoresPromise` and `TimeFollowsJumps` by plays (3ba22cc, 47edbbc) | They must still be caught, but no longer show that the seeds can find them. |
| The checkers of lifetimes, walks and holds; `time` | Stricter: no allowance of a sixteenth, and no due key may be left out. `time` is new. |
| The storm | Stricter in lost majorities and outages. A replica left out of a vouch is now wiped, as the new rule demands. |
| `skein check` | The random faults last as long, and scenarios come on top. Slightly looser: a calm halfway wipes damaged disks, and a second damage to the same table counts once. |
| `disks`, `quarantine` (541e166) | Yes. They demand a repair in place of a snapshot, and aim at damage that cannot be repaired. |

## Backlogs, and the fixes to origins and full disks

Another model read the protocol's changes since fbc13a5, and ran the scenarios above and new ones on 1ff77cc, b7e075a and bec9c7e, on a shared machine. On bec9c7e, three shards of three
had 156 faults under the new workloads: kills, short and long pauses, cuts, and clocks that differed between nodes by up to two hours. There was **no violation** in 62,000 answers on nine hot keys (26,000 of them
reads of several keys), 9,800 guarded transfers near both bounds, or 1,000 reads of keys that were expiring or large. Nor was there one in 57,000 transactions with wiped, old and damaged disks. No connection's commands were reordered.
But these workloads do not catch a build whose delegates answer a read from the votes, so that rule rests on reading and on the simulator.

| Finding | State on bec9c7e |
| --- | --- |
| **`--lost-shard` still reused the old origin** while a replica awaited a snapshot, and the real copies were overwritten. | Fixed by c0be3ee. |
| **2,048 writes that waited for a dead shard used up the ration of resends.** After a lost message, writes to a healthy shard got no reply. | Fixed by 0c42014: the slowest takes 0.17 s. |
| **One restart with a clock at 2³²−1 seconds overflowed the ballots**, and the shard stayed dead. | Fixed by 0c42014. |
| **A healthy shard can acknowledge a write and not apply it**, if another shard's real folders come back within seconds of a `--lost-shard`. Rounds run a few seconds ahead of the clock, so a delegate can get the same incarnation in both histories, and reuse a transaction's id. | Open; 3 of 8 tries. |
| **With one replica away, a flood of large `DEL`s can use up a full shard's reserve**, presumably through the log that is kept for that replica. | Open; 2 of 9 runs, and none with all three up. |
| A healthy cluster refuses clients of one hot cross-shard key that 424658b let wait. With 1 ms of delay, 1% of the requests of 64 clients get `TRYAGAIN`, and 27% of those of 128, at the same throughput. | By design. Pipelines and lone clients were never refused. Guarded transfers on such keys are seven times as fast. |
| After `--lost-shard`, transactions with other shards stay stuck if a clock was far ahead at any earlier restart, and not only at the first initialization. | Open. Restarting every node heals it. |

| Change to a fault test | As strict as before? |
| --- | --- |
| Agreement and liveness exempt reads (4c0f86e) | No, and looser than the new rule needs. Since 90b17b4, an attempt from which a read was answered must be refused nowhere and delivered everywhere. That catches an answer from the votes in one seed of 200. The check proposed it, and 160,000 fresh seeds pass. |
| `conflict` | Still exact, with the same answer. A read of several shards takes four delays and not three, which is the new rule's price. |
| `convoy`, `hot_reads`, `letting_go` | Still exact, and their limits stand. Two waiting requests are answered 55 and 58 delays later, and a refusal comes sooner. |
| An answer read from a token (84740dd) | Yes. It is placed early only where it fits and writes nothing. |
| `full_disks` (5eff965) | Yes, for a narrower promise: what had to succeed must now be refused. The new flood runs only with all replicas up, and so misses the finding above. |
| A cost for work (39b5e4f), and the load runs | Yes. The old checkers judge the same, and the load runs only add. Of 60 random load seeds, 2 miss the bound on recovery; CI plays only the fixed ones. |

## Measured timers, late votes and filters

Another model read all changes to the code from 0dcd8ee to d18c0e4, and ran a new client and judge on a shared machine. Each `ADD` owns a digit of its counter, so a read names the writes that it saw, and
the judge looks for a cycle among dependencies, pipelines and real time. It also covers hot pairs of counters, guarded transfers, `WATCH`, `ASYNC`, resends, `OUTCOME`, `SCAN`, and large values and hashes. Besides the faults of
`skein fault` and wiped, old and damaged disks, it held, delayed and reset single links through a proxy, slowed syncs, moved clocks by up to a day, and cut the power by shutting ext4 down without flushing its journal.

| Build | Runs | Faults | Transactions | Wrong answers or lost writes |
| --- | ---: | ---: | ---: | ---: |
| e8f3830, c7ca621 | 6 | 225 | 2.7 million | 0 |
| 95c9e4b: five replicas, five shards, total order | 3 | 262 | 1.5 million | 0 |
| 9012767: the store, with 167 tables repaired | 3 | 144 | 3.7 million | 0 |
| d18c0e4: all kinds of fault, with 106 tables repaired | 4 | 278 | 4.1 million | 0 |

A fifth run on d18c0e4 ended at its first fault, the damaged `identity` below. Under floods of large appends, no add was missing from the snapshots of `FLUSHALL`. Nine overloaded nodes on one core held no election in a minute, and elections ended
with 200 ms of delay or 400 ms for a sync.

**The judge can fail.** It catches five lies planted in a record, and servers built with `ReadIgnoresVoted`, `ReadIgnoresInherited`, `ReadUnconfirmed`, or reads placed one microsecond too low. It catches `AckBeforeSave` only when the
power is cut during slow syncs, which the last runs therefore do. It did not catch `DeposedLeaderAnswersRead`, so 169ccdd rests on reading and on its play.

| Finding | State on d18c0e4 |
| --- | --- |
| **A write was lost when real folders came back just after `--lost-shard`.** | Fixed by 2399273: 0 of 40 tries, and 5 of 16 with the fix switched off. |
| **A flood of `DEL`s used up the reserve while a replica was away.** | Fixed by a0e54c0: 0 of 21 runs, and 5 of 6 with the fix switched off. As little as 632 KiB stayed free. |
| After that flood, the replica that was away needs a snapshot and has no room for it, even once two thirds of the keys are gone. It waits for an operator. | [Fixed later](discarding.md). 2 of 9 runs before the store's changes, and 12 of 12 since, in which it was watched for 8 or 30 s. |
| **A replica was excluded after 0.6 s of silence**, if the new leader had led before. When that leader then died, two sound replicas did not serve. | Fixed by 98ab499: 7 of 7 such elections before, and 0 of 17 since. Its play fails without it. |
| Of 900 clients that connected in a burst, sent a command and shut their side, a healthy node dropped over 700 unread. | Fixed by 95c9e4b: all are answered. |
| The reply to a `PING`, even under `ASYNC`, was held behind a write that waited for a dead shard. | Fixed by b235930. |
| Promise 5 said that refusals come at once. With 20 clients they take 150 ms. | The promise says so now. |
| A flipped bit in `identity` keeps the node from starting, and its message asks for an empty folder. The manual says that such a node is rebuilt. | Open. The shard serves. |
| With total order and links of up to 30 ms, a client that retried waited up to 12 s for a write to three shards. | Open. With the same links 0dcd8ee took 4 s, and the usual delivery at most 1.4 s. |

*Not covered:* expiry, `SENT`, locked clusters, `skein replace`, `skein vouch`, nodes with cores of their own, stores over a gigabyte, and the bounds on bystanders' waits.

| Change to a fault test | As strict as before? |
| --- | --- |
| Timers come from measurements (5857c7e, e722709) | The plays and load runs keep their limits, and the exhaustive search is as large: 4.35 million states with one stall, before and after. The storm's timers now grow by what its replicas measure, so the shortest that it draws are rarely in force. |
| `RestartWithoutFence` by a play (339c8b7) | It must still be caught, but no longer shows that the seeds can find it. |
| `commit`, `rejoin` | Still exact. Only the reserved clock differs. |
| An uninvolved shard may hear pings (4458583) | Yes. From other shards it must still hear nothing. |
| Parts keep their sparse mark in the simulator (c6b648e), and clients may be impatient (d18c0e4) | Yes. No checker changed, though the seeds now draw other runs. |
| `make_leader` cuts the rival off (45ccd86) | Yes. It only stages a leader, and no assertion changed. |
| Closed connections in the accept queue (95c9e4b) | Yes, about a new rule, and both its sides are pinned. |
| The store's tests of repair, space and merge policy | Yes. They call the new interfaces, keep their bounds, and add cases. The faulty disk is unchanged. |

## Scripts, stalled disks and token lifetimes

Another model read the changes to tests and checkers from bcd9f09 to c69f673, and ran a new client and judge on a shared, overloaded machine. Every value names the writes that made it.
What a script appends also carries a checksum of what it had read, so a reply and a write that come from different runs disagree. Scripts ran on one shard and several, through every node, pipelined,
under `ASYNC` and `WATCH`, and in blocks beside plain commands. They used hot strings, paged hashes, counters, keys with lifetimes, and fares that plain `SET`s kept changing.

| Promise | What the record had to show |
| --- | --- |
| Saved means acknowledged | Every acknowledged write is in the final state, once, on all its shards. That state reads the same after each of two changes of leader. |
| Strict serializability, and fresh reads | No cycle among dependencies, pipelines and real time. A script's error names what it read, and so does the number of the call that declines it, so both are in the graph. So are reads at a leader that is paused or cut off, and large reads of several shards. |
| A script is one transaction | One that raises, is declined or runs away leaves no trace. One that returns an error table commits. A booking is charged the fare that it was told, and a wallet declines only when it may be short. |
| Definite outcomes | Copies under one token get one answer, by `EVAL` or `EVALSHA`, and never `NOSCRIPT` once it is saved. `OUTCOME` agrees. `EXPIRED` does not come early, counted from the end of an outage that held the transaction up. |
| Expiry | No key ends early or comes back. Without a fault, none is seen more than 20 ms late. |
| Delay or refusal | A sound majority takes a write within 40 s while a replica is dead, cut off, full or hung, also after another has restarted. So does a shard beside one that is down. All heals by itself, and no node ends. |

There were 22 kinds of fault, on up to two shards at once: kills, pauses and cuts; wiped, old, foreign and damaged files; one disk or all of them full or hung; restarts without an excluded replica; and the death of the whole cluster.
One kind has a wiped or old replica restart beside a hung one, which answers from memory, and then kills that one.

| Build | Runs | Faults | Answered transactions | Wrong answers or lost writes |
| --- | --- | ---: | ---: | ---: |
| efcb43d | 5, with three and five replicas | 409 | 1.7 million | 0 |
| 845f6cb | 2 | 200 | 2.7 million | 0 |
| 95cd975 | 1 | 46 | 0.9 million | 0 |
| **4db140c**, after all fixes but one | 10 minutes on 3 × 3 | 146 | 2.1 million | 0 |
| | The same with 1 ms of delay, and tokens kept for 4 s | 165 | 1.0 million | 0 |
| | 10 minutes on 2 × 5 | 159 | 1.4 million | 0 |
| c69f673, which changes when a silent leader is excluded | 2, of 2 minutes each | 63 | 0.8 million | 0 |

The first two runs reported 166 unknown outcomes. In those that were examined the client had given up on a refused transaction, although the reply to a second copy had been lost. It now asks again, and the judge is unchanged.

**The judge can fail.** It catches 28 lies planted in a record, and a node that is killed or paused behind its back. On bcd9f09 it finds tokens that are forgotten as they commit, and the shard that one full disk stops. Of ten servers with a planted bug it
catches eight: `StaleRunIsRejected`, `StaleRunsErrorCounts`, `SnapshotsMix`, `TokenSavedOnlyOnCommit`, `ReadIgnoresDeadlines`, `ReadUnconfirmed`, `RestartTrustsDisk` and `AckBeforeSave`. `SnapshotsMix` showed only once scripts chose their keys by what they had
read, and `AckBeforeSave` only when writes hung on all replicas before a kill. It did not catch `DeliveredScriptFreesKeys` or `AddPassesDeliveredScript`, so those two rules rest on the simulator.

Reading found no way to a wrong answer in two new rules. A replica that cannot save answers a restarting peer from memory: that has all that its disk has, the answer counts only once a majority saves the fence, and after a crash it recovers like any other.
And replicas no longer run a large read of several shards again: it writes nothing, and a leader gives out the values only if its own vote could count. What is lost is a chance to notice that replicas differ.

*Not covered:* power cuts, wrong clocks, a node that runs twice, `bootstrap`, `vouch`, `replace`, locked clusters, RESP3, `DEL` and `FLUSHALL`, the sandbox's limits, and every bound on how soon an answer comes.

| Change to a test | As strict as before? |
| --- | --- |
| Three Lua attacks grew when the limit on CPU time did (be5d7e9) | No. Two no longer fitted in a script that a client may send. The former sizes run again beside them (66f8021); a fast machine may finish compiling those two. |
| Each round of the fuzzer has more tactics | No. In CI's 30 s the floods got less than half their time. They have a run of their own again (b31e313). |
| `skein check` and the simulator's storms draw scripts too | The judges are as strict, but scripts take a share of the same time: a fifth of `skein check`'s draws, and a third of its bookings. Only a script without a token may stay unknown. |
| `tokens` exempts a late `EXPIRED` (d8d91a3) | Yes. The exemption is from a new check, and only for an attempt that was decided before the token was saved. |
| `verdicts` accepts a vote of sizes; `serializability` knows the cost limit | Yes. The sizes must be those of the true outputs, and the client's values are still checked. The limit applies only where a seed has lowered it. |
| `on_final` for scripts; lifetimes in the client's answer (84920cc) | Yes. The first only orders the search, and the second checks the same versions in another place. |
| More excuses for a wait (2e2b16a, 85c431a) | Looser in three cases, each of which promise 5 allows. Stricter in that the peer must count as down, and the others be too few. |
| Stale reads in the booking audit (763d407) | Yes. The same five cases, now in a fixed order, and with a control. |
| `quarantine`, `stalls`, `returning`, and the log's offsets | Yes. They find the same bytes in the new format, or wait for a precondition. `returning` waits for the clock, and so leaves out a case that the manual also excludes. |
| A booking's record begins with its fare | Yes. It has the same size, and is still compared whole. |
| `scripts/message-delays` drops its first booking | Yes. That count is new, and the old ones stand. |
| The reply that is cut off, in `scripts/stock-clients` | Yes, with the same two cuts. The block now holds a script in place of its four plain commands. |
| Two tests of the budget for clients' memory | Replaced by one on real connections, for the rule that replaced theirs. |

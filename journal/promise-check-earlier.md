# The earlier checks of the promises

Status: a record of a model's check.

[The latest check](promise-check.md) has its own page. These are the others, newest first.

## The check at 4f91da50

This is a model's check of [the 125 promises](promise-list.md). The model wrote none of the code. **It saw no lost write or split commit on any build, and no wrong answer on the last two.**
On earlier builds it found that [cluster ports repeated keys](#what-failed-at-4f91da50) after a shard's removal.

A promise counts as broken if an [open bug](../docs/known-issues.md) breaks it, whether or not the check met that bug. So **9 are broken,** by stops, refusals or delays.
**65 held,** 18 of them only in part, and **51 were not checked.** [The table](#each-promise-at-4f91da50) has each.

A clean record does not show that there is no bug.

### The runs at 4f91da50

They took 50 minutes on 8 January 2027, on release builds, at a load average of 17 to 205 on 32 cores. Each node was a process on one machine. After cb455a7e, the rounds kept their folders in memory.
**The record** holds what clients sent and got while nodes, links, disks and clocks failed, and slots moved. A checker that shares no code with Skein seeks one order that keeps real time and explains every reply.

| Build | Rounds | With five replicas | Requests | Faults | Transfers begun | Shards added and removed | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **4f91da50** | 19 | 8 | 847,057 | 2,196 | 414 | 24 | Held |
| 323f84ed | 29 | 7 | 960,095 | 4,465 | 1,224 | 29 | Held. Two searches took longer |
| 86a773a4 | 20 | 5 | 575,607 | 2,885 | 741 | 29 | Scans repeated keys in four rounds |
| 4d3424b1 | 14 | 4 | 244,737 | 1,807 | 717 | 13 | So they did in one. Three stayed overloaded, one of them with an undecided search. One failed by the recorder's fault |
| cb455a7e | 13 | 2 | 197,945 | 1,350 | 419 | 9 | Two stayed overloaded. Two searches took longer |

These ran once each on 323f84ed, with 1 ms on each link and priority over the machine's other work. They were not repeated on 4f91da50.

| `scripts/measure` at 4 × 3 | Result |
| --- | --- |
| A paused leader, at 20,000 bookings a second | Clean audit. Bystanders had a p99 of 29 ms |
| The same at 10,000, all across shards | Clean audit, 21 ms |
| A rolling restart, at 20,000 | Clean audit. Everyone's p99 was 27 ms |

Three more runs had 10,000 bookings a second for a minute on 3 × 3, with a feed and a following backup. Meanwhile a shard was added, the slots were rebalanced, a founding shard was removed, and 13 leaders were paused for a second.
Each audit was clean, and all 1.4 million keys were equal in an export, the feed's replay and a restore into five shards. But **all three missed their bounds on latency,** which is 50 ms for bystanders. The causes were not traced.

| Build | Machine | Unanswered, of 600,060 | Bystanders' worst p99 |
| --- | --- | --- | --- |
| 4d3424b1 | Load of 80 to 155 | 25 | 1.4 s |
| 323f84ed | Load of 95, beside five recorders | 10,129 | No answer |
| 323f84ed | Load of 30, with priority | 0 | 128 ms |

### What the record gained at 4f91da50

Some rounds ran without some of these. The requests to queues and channels are not counted above.

| Addition | What is required | On 4f91da50 |
| --- | --- | --- |
| Leaders get SIGTERM or a hung disk about once a second. A third of the time, a replica also fails within 40 ms | The same order as without | 374 stopped leaders |
| `add-shard`, `rebalance` and `remove-shard` amid faults. Old servers keep their old configs | The same order. The commands finish once the faults end, and removed nodes end | 13 founding and 11 added shards removed; 29 commands killed |
| The feed is killed, resumed from its cursor, and replayed into Redis | Every key equals the cluster's at the end. A transaction's marks on two shards share a line | 668,588 transactions, 77 starts |
| Exports and backups amid faults. Up to two backups a round are restored into 1 to 5 shards | Each fits the order as one read, has whole transactions, and has all that were acknowledged before it. Tokens say `COMMITTED` | 35 exports, 33 restores, 1,453 tokens |
| A following backup is killed and restarted. It and the cluster are killed at least 4 s after the last write | Its restore equals the cluster. `--until` gives whole transactions, none sent over 2 ms later, and all acknowledged 200 ms earlier | 19 whole restores; 18 with `--until`, of which 3 had wrong clocks and were not judged by time |
| All eight blocking pops, and `XREAD BLOCK`. Each push also appends to a log | No element comes twice or uncommitted. A missing one needs a lost reply of its own. Moves and the stream equal their logs. Waiters empty the queues | 100,609 pops. 25 elements went with the 905 lost replies |
| Three kinds of subscription. Each block or script that publishes also appends to a log, and some fail | A subscriber gets an unbroken piece of the log, from its confirmation until it is disconnected | 456,235 messages; 30,337 blocks that did not commit |
| `SCAN` and `KEYS` on all cluster ports, by maps up to ten scans old | Each of 300 lasting keys once | 1,577 scans. Another 736 met an error and were dropped |

To show that the new checks can fail, one round told them eight lies: a message missing, repeated or uncommitted; an element popped twice or lost; dropped lines of the feed; a restore without a key; and copies that were 3 s stale. Each was caught.

### What failed at 4f91da50

**Cluster ports repeated keys, in two ways,** once a founding shard had been removed.

- Its heir's walk ran on past the end of a share, if a moved range lay across that end. With no fault, `SCAN`, `KEYS` and `DBSIZE` gave 3,063 of 3,000 keys. That is fixed in c7a28d03, and the same steps now give 3,000.
- A scan that spanned the removal got the share from the leaving shard, and again from its heir. That remains, and the manual now says so. The check still forbids it, and did not meet it on the last two builds.

No scan missed a key, so the record did not meet [the omission](bugs/stale-heir-omits-a-removed-shards-share.md) that those builds also had.

**With `delivery = "total-order"`, five of seven rounds stayed overloaded,** at a load of about 200. For 60 s after the faults, the probes through all nodes never succeeded together. In the two rounds that were counted, 27 to 56% of requests were refused.
This resembles [an open bug](bugs/total-order-goodput-falls-with-many-nodes.md), but was neither traced nor fixed. Without the new clients, one short round held on both 4d3424b1 and a build from before these features, with 46 and 48% refused.
Ten later rounds with total order held, on a less busy machine.

**One search has no verdict.** Six reached their limit of 10 s. Given five minutes, the same search found an order in five of those saved records. The sixth is a group of 895 requests in an overloaded round on 4d3424b1, whose tokens and marks were right.

**Two `restore --until` gave an error,** one on each of the last two builds. The recorder allows that, because it may pick a moment before the first backup, and it did not keep their messages. Eight later archives each covered their round without a gap, from at most 3 s after its start.

### Faults of the recorder

- It ran `skein replace` without `--zone`, which was refused, and did not notice. So **only the last eight rounds replaced servers,** 41 times, and none of those added or removed shards. The check at af96c325 had the same gap.
- One `rebalance` was rightly refused, because the recorder's own moves went on. It now ends them before the last tries, and another model checked that change.
- Its first two rounds with a removal crashed it, and are not counted.

### Each promise at 4f91da50

| Result | Promises | By |
| --- | --- | --- |
| Held | P1, P3 to P9, P19 to P29, P32, P33, P35 to P41, P47, P74, P83, P88, P90, P94, P95, P97 | The record. Old disks stay within the tolerance. On 4f91da50 it had only 5 of those, 8 wipes and 2 twins |
| Held | P102, P104, P105, P108, P113, P116, P117, P120 to P123 | The record's additions. In copies, groups with lifetimes or contended keys are judged only by their marks |
| Held in part | P2 | No acknowledgment while most disks hang. No power was cut |
| Held in part | P30, P31, P34, P42, P43, P79, P96 | Only the record's commands, clients, half closes and stops. Lateness is judged only between faults |
| Held in part | P50 to P52 | Writes commit within 15 s beside failed shards, or a failed minority |
| Held in part | P59 | No node exited without cause. Copies of all folders were not [put back by hand](bugs/abandoned-folder-stops-a-lagging-node.md) |
| Held in part | P89 | The record's old disks, wipes and twins, with the seal kept at half of the starts |
| Held in part | P103 | The rolling restart. Delays and syncs were not counted |
| Held in part | P109, P110, P112 | Within the looser times above, and only with folders, not S3. Deadlines were not compared |
| Held in part | P114 | Its order is judged only by the state that the replay ends in |
| **Broken** | P12, P44, P46, P48, P49, P53, P54, P58, P61 | [The bugs of 70117475](#each-promise) that are still open |
| Not checked | P10, P11, P13 to P18, P45, P55 to P57, P60, P62 to P73, P75 to P78, P80 to P82, P84 to P87, P91 to P93, P98 to P101 | Some have [older results](promise-check-earlier.md) |
| Not checked | P106, P107, P111, P115, P118, P119, P124, P125 | |

## The check at af96c325

This is a model's check of [the 101 promises](promise-list.md). The model wrote none of the code. **It saw no lost write, split commit or wrong answer.**

A promise counts as broken if an [open bug](../docs/known-issues.md) breaks it, whether or not the check met that bug. So **12 are broken.** Two of them are broken by a wrong answer that a review found:
[a cluster-mode client can overlook a shard](bugs/cluster-client-overlooks-a-refilled-shard.md). **51 held,** 12 of them only in part, and **38 were not checked.** [The table](#each-promise-at-af96c325) has each.

A clean record does not show that there is no bug. P8 is listed as held, but [the recorder replaced no server](#faults-of-the-recorder).

### The runs at af96c325

They took 55 minutes on 8 January 2027, on release builds, at a load average of 5 to 230 on 32 cores. Each node was a process on one machine.
**The record** holds what clients sent and got while nodes, links, disks and clocks failed. A checker that shares no code with Skein seeks one order that keeps real time and explains every reply.

| Build | Rounds of a minute | With five replicas | Requests | Faults | Pieces moved | Result |
| --- | --- | --- | --- | --- | --- | --- |
| **af96c325** | 26 | 9 | 918,220 | 2,899 | 1,119 | Held |
| a60a6e42 | 16 | 6 | 746,079 | 1,790 | 841 | Held |
| d9b4f06c | 5 | 1 | 179,489 | 385 | 303 | Held. One search [took longer](#what-failed-at-af96c325) |
| ec3cddc4 | 36 | 17 | 1,483,163 | 4,030 | 1,873 | Held. One search took longer |
| 5dd23039 | 24 | 11 | 719,401 | 2,951 | 1,233 | Held |
| The moves, before they were merged | 13 | 4 | 232,193 | 1,090 | 534 | Two rounds [failed by the recorder's fault](#what-failed-at-af96c325) |
| b8248e18 | 13 | 5 | 334,484 | 1,321 | | One round failed likewise |

These ran once each on af96c325. Except for the last two events they also ran on a60a6e42, with clean audits. All but the first had 1 ms on each link.

| Check | Result |
| --- | --- |
| `skein-lab check`, at 3 × 3 and 2 × 5 | Clean: 52,966 commits, 223 faults |
| `scripts/measure` at 4 × 3: `kill`, `pause` and `crash-all` at 20,000 a second; `kill` with scripts and `pause` with cross-shard traffic at 10,000 | Five clean audits. Both pauses [missed a bound on latency](#refusals-and-stalls-at-af96c325) |
| 10,000 bookings a second for 30 s, while 58 pieces moved and 12 leaders were killed or paused | Clean audit, none unanswered, longest wait 125 ms |
| `--event ticket-number`, `best-seat` and `two-counters`, each beside 126 to 280 pieces and 12 such faults | Clean audits. They sold 9,685, 3,580 and 394 a second, and the slowest buyer got 95%, 87% and 8% of the mean. Only the last was ever refused |
| A whole wallet shard is killed or paused under 2 or 16 buyers, 16 times | The hot key took an `INCR` within 37 ms, and had just the acknowledged sales |
| A full `SCAN` after 600,000 deletions | Each key once, in 151 calls. The slowest took 146 ms |
| A script that sums 1,000 keys of two shards; one that makes 10,000 or 40,000 similar strings | The right sum in 27 to 36 ms; 12 and 44 ms |

### What the record gained at af96c325

The recorder is the one for 4ed77cb2, adapted to founders, seals and `REQUIRE`. It lacks [the additions at 70117475](#what-the-record-gained), such as streams. Some rounds ran without the following.

| Addition | What is required | On af96c325 |
| --- | --- | --- |
| One or two `skein move`s at a time, on the slots of busy keys and tokens. A quarter were killed | The same order, tokens, lifetimes and scans as without. The last unfinished moves finish once the faults end | 93,947 requests during a move of their slots |
| Seven clients send ten kinds of contended cross-shard script, with deciders and in line | The model's replies, and each applied once or not at all | 240,445 requests |
| Scripts read up to 250 keys in a loop, some through pointers, while others move amounts | The model's replies, also in raised errors | 44,091 requests |
| Processes of a bare majority restart on their seals, also while they start | The shard serves within 15 s, with no command | 173 restarts in 74 trials |

To show that the checker can fail, a liar told 13 kinds of lie on 5dd23039. Each kind was caught, in 60 of 81 groups of clients. The others were not examined, and a lie may leave no trace. The fourteenth kind, a reordered pipeline, did not come up.

### What failed at af96c325

**Three rounds found a shard that did not serve beside a failed minority.** In each, the first fault came within 0.6 s of the start, before the founders had met. The manual says that a new shard needs all of them.
`bootstrap` used to wait for that, and the adapted recorder did not. It now requires every founder to serve within 15 s before the first fault, and another model checked that change. The three histories held, and so did those seeds afterwards.

**Two searches reached their limit of 10 s without a verdict.** Both groups had contended scripts, and many commits whose replies were lost. With more time, the same search found an order in both saved records, in 46 and 72 s for the round.

### Refusals and stalls at af96c325

- **Between faults,** 118 of 94,019 answers on af96c325 were refusals, for overload or a held key. The traffic includes bursts of 360 requests at one key.
- **Scripts in line are slow,** as the known issues say. With no fault, on 5dd23039 at a load of 150, the worst groups of nine clients got about 70 answers a second. Of 13,715 requests to contended keys 54 were refused, some of them plain reads after 0.16 s.
  With `two-counters`, 256 buyers met 525 refusals on af96c325, and one waited 15 s. On 5dd23039 it sold four times as many, and the slowest buyer got 69%.
  Both ran at a load of over 160, and a move can put both counters on one shard, so that is no fair comparison.
- **An uncontended script has no decider.** With one buyer on ec3cddc4, a paused wallet shard left the hot key refused for all of the 3 s that it was tried. That is the documented exception for transactions in doubt.
- **Bystanders of a paused leader** sometimes miss their p99 of 50 ms. On af96c325, at a load of 46 to 74, they had 69 ms with standard traffic and 46 ms with cross-shard traffic, which had 52 ms outside faults.
  On a60a6e42 they had 36 and 111 ms under similar load. To tell that from the machine's effects, the cross-shard run was made 11 more times on a60a6e42, at a load of 5 to 15.
  Ten had 17 to 40 ms, and **one had 155 ms.** Its cause was not traced. On b8248e18, at a load of 120 to 160, three of the five runs missed a bound, two of them outside faults.
- **A starved machine.** At a load of 150 and without priority, one run on 5dd23039 with moves and faults left 755 of 299,272 bookings unanswered, with a clean audit. Its generator was 103 ms late.
  With priority none was unanswered, with moves, faults or both.

### Each promise at af96c325

| Result | Promises | By |
| --- | --- | --- |
| Held | P1, P3 to P9, P19 to P29, P32, P33, P35 to P41, P47, P74, P83, P88, P90, P94, P95, P97 | The record. Old disks stay within the tolerance |
| Held | P92, P100, P101 | The runs above. The loop was timed, and its rounds were not counted |
| Held in part | P2 | No acknowledgment while most disks hang. No power was cut |
| Held in part | P30, P34, P42, P43, P79 | Only the record's commands, half closes and stops. Lateness is judged only between faults |
| Held in part | P50 to P52 | Writes commit within 15 s beside failed shards, or a failed minority. Handovers were not timed |
| Held in part | P89 | The record's old disks, wipes and twins, with the seal kept at half of the starts |
| Held in part | P91, P93 | Rates and shares of the events. The order in line was not judged |
| **Broken** | P31, P96 | [cluster-client-overlooks-a-refilled-shard](bugs/cluster-client-overlooks-a-refilled-shard.md). The record's 2,553 scans, on the ordinary port, were right |
| **Broken** | P12, P44, P46, P48, P49, P53, P54, P58, P59, P61 | [The same open bugs as at 70117475](#each-promise), by stops, refusals, delays or an exit. No node exited without cause in these runs |
| Not checked | P10, P11, P13 to P18, P45, P55 to P57, P60, P62 to P73, P75 to P78, P80 to P82, P84 to P87, P98, P99 | Some have [older results](#each-promise) |

## The check at 70117475

This is a model's check of [the 87 promises](promise-list.md). The model wrote none of the code. **It saw no lost write, split commit or wrong data.**
On 88737416 it saw one wrong reply, [a permanent error for a script that had only met faults](bugs/faults-give-a-script-a-permanent-error.md). That is fixed in 70117475, and did not recur there.

A promise counts as broken if any of the 19 open bugs breaks it, whether or not the check met that bug. So **10 are broken**, by stops, refusals, delays or an exit.
**49 held,** some only in part, and **28 were not checked.** [The table](#each-promise) has each.

A clean record does not show that there is no bug: reviews found lost writes and wrong answers by schedules that the check did not meet.
Older runs are below, from [the one on 7f165a15](#the-run-on-7f165a15) on, and [the earliest](#the-checks-up-to-eaf7099) come last. The wrong answers that they describe are fixed.

## The runs up to 70117475

They took 35 minutes on 8 January 2027, at a load average of 30 to 120 on 32 cores. Each node was a process on one machine, built with the optimised dev profile.
**The record** holds what clients sent and got while nodes, links, disks and clocks failed. A checker that shares no code with Skein seeks one order that keeps real time and explains every reply.

| Build | Check | Size | Result |
| --- | --- | --- | --- |
| 70117475 | The extended record | 15 rounds, seven with five replicas. 663,013 requests, 2,377 faults | Held |
| 70117475 | The former record, on the seed that first found the permanent error | 1 round, 44,744 requests, 85 faults | Held |
| 70117475 | Six scripts, for P74 to P78 and Lua's libraries | Once each | Held |
| 70117475 | An upgrade from 4ed77cb2, whose nodes were all killed under load | 5,477 transfers with tokens. 24 lost their reply, and 6 of those had committed. 200 resends | Balances, ledgers and saved answers were right |
| 70117475 | An import from Redis 7.0 during 10 kills | 3,000 keys of six types. 600 then went both ways by `DUMP` and `RESTORE` | Values were equal, and deadlines within 2 s |
| 67de7a43, f7de1260 | The extended record | 8 rounds, 340,610 requests, 1,104 faults | Held |
| 88737416 | The extended record | 22 rounds, 658,394 requests, 2,417 faults | **Four rounds failed** |
| 88737416 | The former record | 13 rounds, 228,583 requests, 1,424 faults | Held |
| 88737416 | `skein-lab check`, with three and five replicas | 38,009 commits, 498 faults | Clean |
| 88737416 | The six scripts, the upgrade and the import | Once each | Held |

Three of the four rounds failed by the permanent error. Their records hold if that reply is read as a refusal, so it hid nothing else. Their seeds ran again on 70117475, with the checker unchanged.
A seed repeats the choices but not the timing, and those seeds also passed on 67de7a43, before the fix. So the fix rests mainly on its own tests.

In the fourth, a shard with two paused replicas was not refused. Those two were running: both logged a SIGHUP, and served from then on. The kernel sends that, and SIGCONT, to stopped
processes whose shell ends. The round's history held, and the runs on later builds were detached from the shell.

### What the record gained

| Addition | What is required | Requests on 70117475 |
| --- | --- | --- |
| Streams | The model's replies. Ids from the clock rise, and each entry has one id in all replies | 105,936 |
| `DUMP` and `RESTORE` | Payloads, which the checker itself reads and writes, agree with the model. Streams are only copied within a script | 31,042 and 21,357 |
| `REQUIRE` after `ADD` | It is judged where it stands | 33,713 |
| More `MSETNX` | All keys or none | 2,719 |
| `TIME` in scripts | A commit has a place in the order within 2 s of it, unless a clock was wrong or a link slow | 17,428 |
| Abandoned writes without a token | A place within 2.5 s of the connection's end, or none | 5,596 |

To show that the checker can fail, a liar between clients and cluster told 22 kinds of lie, eight of them new. Each kind was caught at least once, in 104 of 177 groups of clients.
The others were not examined. A lie may leave no trace, as when a `WATCH` is dropped and nobody writes its key.

### A model review of changed tests

This was by reading, and no mutant was run.

- **The simulator masks stream ids that come from the clock (9942c06b).** It hides only strings shaped like such an id, so older checks are as strict. A second stream, with ids far in the future, is compared exactly.
  In random runs the serializability check would miss a wrong id from the clock. Directed tests and the record above cover that.
- **The leadership commits (fef2e62f, 7d53b1de, 550187f0)** delete no test or mutant, and lower no bound. Each moved mutant still removes its rule. One expected failure became a test, and two mutants got tighter tests.
- **Turns at elections (7d53b1de)** only delay a campaign, withhold a pre-vote, or keep a leader or candidate waiting. No quorum changes, and reads use no lease, so they can cost only time.
- **Retiring founders (cb11192a)** comes before the forced start, so an interruption leaves the shard waiting. It checks only the configs of the nodes that take part. If a majority later get both their old config and their unused folders back, they could still found the shard again. That was not staged.

## Each promise

| Result at 70117475 | Promises | By |
| --- | --- | --- |
| Held | P1, P3 to P9, P19 to P29, P31 to P33, P35 to P41, P47, P79, P81, P83 | The record. Old disks stay within the tolerance, and of P31 it has only `SCAN` and `KEYS` |
| Held | P74, P77, P78 | The record, with the bounds above, and a script each |
| Held | P75, P84, P86 | A script, the import and the upgrade |
| Held in part | P2 | No acknowledgment while most disks hang. No power was cut |
| Held in part | P34 | Lateness is judged only between faults |
| Held in part | P50 to P52 | Writes commit within 15 s beside failed shards, or a failed minority. Handovers were not timed |
| Held in part | P42, P43 | The record has half closes and stops, but allows lost replies |
| Held in part | P30, P76, P82 | The record's model and Lua's libraries; a given lifetime's `PTTL`; Redis 7.0, but no Valkey |
| **Broken** | P12, P53 | [last-live-copy-damaged](bugs/last-live-copy-damaged.md), and for P12 [overlapping-holes-after-crash](bugs/overlapping-holes-after-crash.md). No damage was served |
| **Broken** | P44, P46 | Those two, and [abandoned-folder-spreads-its-replacements](bugs/abandoned-folder-spreads-its-replacements.md), [abandoned-folder-outdates-a-lagging-disk](bugs/abandoned-folder-outdates-a-lagging-disk.md), [unfinished-fill-outdates-a-sound-disk](bugs/unfinished-fill-outdates-a-sound-disk.md) |
| **Broken** | P44 | [five-replicas-cannot-elect-the-one-that-lags](bugs/five-replicas-cannot-elect-the-one-that-lags.md), [cross-shard-writers-starve-on-slow-disks](bugs/cross-shard-writers-starve-on-slow-disks.md), [script-misses-its-time](bugs/script-misses-its-time.md), [keys-is-refused-while-many-keys-expire](bugs/keys-is-refused-while-many-keys-expire.md), [ttls-of-several-shards-can-be-refused](bugs/ttls-of-several-shards-can-be-refused.md) |
| **Broken** | P46, P54 | [inherited-replies-use-up-the-reserve](bugs/inherited-replies-use-up-the-reserve.md), and for P54 [full-shard-refuses-a-reading-script](bugs/full-shard-refuses-a-reading-script.md) |
| **Broken** | P48 | [read-is-refused-late-by-a-leader-without-followers](bugs/read-is-refused-late-by-a-leader-without-followers.md) |
| **Broken** | P49 | [pipelined-neighbour-locks-a-healthy-key](bugs/pipelined-neighbour-locks-a-healthy-key.md) |
| **Broken** | P58 | [total-order-goodput-falls-with-many-nodes](bugs/total-order-goodput-falls-with-many-nodes.md), [load-seeds-miss-their-bounds](bugs/load-seeds-miss-their-bounds.md), [floods-delay-other-clients](bugs/floods-delay-other-clients.md) |
| **Broken** | P59 | [abandoned-folder-stops-a-lagging-node](bugs/abandoned-folder-stops-a-lagging-node.md). No node exited without cause in these runs |
| **Broken** | P61 | [large-write-on-slow-link-delays-others](bugs/large-write-on-slow-link-delays-others.md) |
| Not checked | P10, P11, P13 to P18, P45, P55 to P57, P60, P62 to P73, P80, P85, P87 | Those up to P73 have [older results](#each-promise-at-7f165a15). The bugs that broke P10 and P11 then are fixed |

Four [known issues](../docs/known-issues.md) have no bug file and are not counted: refused scripts on hot keys, expiry that falls behind, a slow `SCAN` after deletions, and scripts with many similar strings.

## The run on 7f165a15

It took eleven minutes on 2 January 2027, at a load average of up to 71 on 32 cores. Except for the record, most folders were in memory. Each check ran once.

| Check | Size | Result |
| --- | --- | --- |
| The record | 6 rounds, two with five replicas, and 469 faults. An order was sought for 157,023 requests | Held |
| The scripts | All 111. The check of power cuts kept 34,148 transactions through 57 cuts | 109 held. **2 were broken,** the open bugs `last-live-copy-damaged` and `pipelined-neighbour-locks-a-healthy-key` |
| Writes without a token at a paused node | 24 pauses. 672 connections were closed or reset, 336 lost their route, and 288 stayed | Held. Of those that stayed 240 were refused, and each reply was true. All nine cases of [the late write](#the-late-write) left `k` at `new` |
| Bootstraps that are killed at a random time | 60 new clusters, 147 kills, with changes of folder as below | None lost a write, and 59 served. In the other no node had any data, and not all folders were enrolled, so the command asked for `--accept-data-loss`, as designed |

The reviews of [the unsent probe](bugs/lost-close-lets-a-write-land-late.md#review) and of [the rule about logs](bugs/two-bootstraps-that-have-both-begun.md#review) used this build too. What stays open of the three wrong answers was not staged.
The other checks were not repeated. [The large clusters](cost-of-the-fixes.md#large-clusters) last ran on a2659099, with clean audits. They held at 3,000 and 500 bookings a second, but 60 × 3 at 20,000 missed its bounds on latency in all six runs.

## The run on a2659099

It took eleven minutes on 2 January 2027, at a load average of up to 58 on 32 cores. Except for the record, most folders were in memory. Each check ran once.

| Check | Size | Result |
| --- | --- | --- |
| The record | 8 rounds, one with five replicas, and 749 faults. An order was sought for 193,262 requests, and 20,627 transactions were compared with Redis | Held |
| Time against order | 123,502 transactions, 24 changes of leader, shards' wall clocks up to about 260 ms apart | Held for each shard and across shards. 6 `KEYS` or `DBSIZE` were refused |
| Transfers among accounts with lifetimes | 16,726 transfers, 782 audits | Held |
| The scripts | All 111. The check of power cuts kept 27,301 transactions through 56 cuts | 109 held. **2 were broken,** the open bugs `last-live-copy-damaged` and `pipelined-neighbour-locks-a-healthy-key` |
| `skein check` | Seed 379977403: 140 faults, 31,110 commits, 30,737 reads | Clean |
| The timed `skein fuzz --duration 60s` | 20 attacks | Clean. The longest wait was 95 ms, with no election |
| [Combined faults](#combined-faults-on-ec523ab5-2-january-2027) | Two runs of 70 s, 5,624 commits. One had large values and damaged tables | Held. No node exited without cause, and every shard healed |
| `KEYS` and `PTTL`s of two shards, with a leader paused for 30 ms in each | 2,055 reads by `KEYS`, blocks and scripts, on links of 1 and 5 ms. Half had wall clocks that were stepped 204 times, to within 200 ms of the right time | None wrong or refused. [The open cases](bugs/one-answer-shows-two-times.md#what-is-left) were not staged |
| Writes without a token at a node that is paused for 3 to 5 s | 22 pauses, seven forms of write. 616 connections were closed or reset, 308 lost their route, and 264 stayed | **Broken:** 22 of those without a route [overwrote a later write](#the-late-write). The rest held. Of those that stayed 220 were refused, and each reply was true |
| Bootstraps that are killed at a random time | 55 new clusters, 130 kills, one command at a time. In half of the clusters a node could change between two folders, also after a write | Held. All served, none lost a write, and each refused a later bootstrap |
| Forced recoveries under load | 12 of `unsafe-recover` and 6 of `bootstrap --lost-shard`, 62,096 requests | Held. Only transactions of the recovered shard were lost or half applied, as the commands warn |

The large clusters, the timed restarts and the other directed cases were not part of this run.

### The late write

A client pipelines some `SET`s to a paused node, the last of them `SET k old`. The route between them is lost, and the client closes the connection. Five seconds later it sets `k` to `new` through another node.
The first node wakes, still without a route to the client, and within a second `k` is `old`. That happened to all 22 such pipelines. None did it if the route came back first.

It was traced with these cases, once each:

| The node's packets to the client | The probe, by `ss` | `k`, with the write alone | Behind 5 or 300 others |
| --- | --- | --- | --- |
| Are sent, and dropped on arrival | Sent and unacknowledged | `new` | `new` |
| Have no route | Not sent | `new` | **`old`** |
| Are dropped by its own output filter | Not sent | `new` | **`old`** |

The node waited for a probe's acknowledgment only if the kernel had sent it (`tcpi_unacked`). Otherwise it took the client for one with a full receive buffer, and went on after 250 ms.
So this is [the open bug](bugs/lost-close-lets-a-write-land-late.md#what-stays), but it needed no full buffer and no proxy. 499dc03 has it too. It was [fixed](bugs/lost-close-lets-a-write-land-late.md#fix) after this check, for Linux 5.4 and later.

## The run on ec523ab5

It was ended early to report the wrong answer. The load average was 45 to 107, on 32 cores. Except for the record, most folders were in memory.
The last 38 scripts ran afterwards, at a load average of about 10 to 20. The two large clusters and the restarts then had the machine to themselves.

| Check | Size | Result |
| --- | --- | --- |
| The record | 10 rounds, 1,122 faults. An order was sought for 220,132 requests, and 17,389 transactions were compared with Redis | Held |
| Time against order | 109,578 transactions, 14 changes of leader | Held for each shard. **Broken once across shards:** `KEYS` showed [two times](bugs/keys-shows-two-times.md) |
| Transfers among accounts with lifetimes | 16,917 transfers, 910 audits | Held |
| The scripts | All 111. The check of power cuts kept 18,005 transactions through 55 cuts | 109 held, also both bursts that had failed on c888f7ba. **2 were broken,** the open bugs `last-live-copy-damaged` and `pipelined-neighbour-locks-a-healthy-key` |
| The timed `skein fuzz --duration 60s` | 21 attacks | **Failed** once: a bystander's `GET` waited 256 ms, and the limit is 250 ms. No election, and no bystander refused. It counts under [floods-delay-other-clients](bugs/floods-delay-other-clients.md) |
| Directed cases for P14, P16, P17, P42, P43, P50, P57, P62 and P73, and two discards for P15 | | Held. As at 5d8bf20, one replica of ten did not stop for a value that had been altered in its memory |
| 60 × 3 through a leader's death | 44,980 bookings, 3,000 a second for 15 s | Held. The audit was clean and all were answered, 99% within 22 ms and all within 48 ms |
| Requests to all 60 shards, after that | Ten each of `KEYS`, `DBSIZE`, and pipelines of 60 `TTL`s and 60 `PTTL`s, with no other load | None refused or wrong. With 217,658 keys the medians were 444, 294, 34 and 34 ms |
| 999 nodes through a leader's death | 7,409 bookings, 500 a second for 15 s | Held. The audit was clean and all were answered, 99% within 18 ms and all within 35 ms |
| The removed script for [restarts](bugs/restart-pauses-a-shard-for-70-ms.md#review) | Three runs of at most 65 s, 207 stops and 204 starts | Two runs had no wait over 26 ms. **The third failed** its limit of 50 ms with a wait of 160 ms, which was not traced. With folders in memory, 620 stops and 617 starts had none over 25 ms |

The other directed cases were not run on this build.

## Combined faults, on ec523ab5 (2 January 2027)

A second run on the same build, at a load average of 50 to 110. **It found no new bug.** The record held with new seeds: 10 rounds, seven of them with five replicas, 145,568 requests and 840 faults.

A new check joins what had been tried only apart. Each node has its own ext4 and monotonic clock. Blocks across shards have tokens, lifetimes, scripts and `WATCH`, on collections that begin with 4,000 elements, and go alone, in pipelines and as `ASYNC` units.
Each writes its id to a list beside its keys, which gives their order. That must agree with real time and with each pipeline, and a replay on Redis must give every reply of a commit and the final data.
The data must then be the same after a power cut and under other leaders, and resends and `OUTCOME` must repeat their answers. The load never stops for a backup or a restore.

| What | Size | Result |
| --- | --- | --- |
| Runs of 70 s | 53: 28 with five replicas, 32 locked, 22 with total order, 13 with tokens kept for 6 s | Held |
| Replayed on Redis | 79,869 commits and 19,576 reads. 38,357 wrote several shards, 14,371 had scripts and 5,780 a watch. 628 were a `FLUSHALL` | Held |
| Faults | 237 power cuts, 107 times full disks, 106 times old or empty ones, 59 flipped bits on up to all but one replica, 129 clock steps, and 739 kills, pauses, cuts and slow disks | No node exited without cause, and every shard healed. That took 21 confirmations |
| Replacements | 88 planned, 45 of a dead server and 43 with `--now`, amid those faults. 51 old servers came back | Held |
| Backups and restores | 123 backups after a stop, a kill or a power cut, 70 of them by hard links and 26 beside a learner. 70 restores | All that was acknowledged before the backup was there. Nothing later was, and nothing was half applied |
| Tokens | 18,706 resends within the time that they are kept, 2,122 after a restore and 85,080 at the end | None was forgotten early or ran twice |
| Short lifetimes | 194,312 reads of leases, 19,327 stocks sold by `ADD` as they expire, and 5,757 collections built after another's end | None ended early, came back, lost its deadline or was oversold |
| Forced recoveries, in 7 more runs | 47 of `bootstrap --lost-shard` and 52 of `unsafe-recover` | No node exited, no key stayed locked, and the leaders agreed. The data was not judged |

The check caught a planted split commit and a planted missing field. It had three faults of its own, which were mended. It resent a watched block across a restore, and reported the missing watch. It started a restored learner with the abandoned `cluster.toml`, and that run was ended without a verdict.
And it made no confirmation while `skein replace` waited for one after a crash during the takeover.

It does not judge latency, the reasons for declines, or the exact value of a `PTTL`. Its data is small, and its power cuts tear no write.

## What was run up to 3b40752

| Build | Rounds | Requests | Faults and operator's actions | Rounds that failed |
| --- | --- | --- | --- | --- |
| 5d8bf20 | 83 | 2,820,041 | 7,098 | 5 |
| bab98d4, the record only | 32 | 914,051 | 2,907 | 0 |
| 2271f13, the record and the scripts, run by a model that had worked on the code | 35 | 1,180,036 | 3,227 | 0 |
| **3b40752** | 36 | 1,512,756 | 3,158 | 0 |

A round lasts about a minute. The load average, on 32 cores, was 50 to 270 for 5d8bf20, and up to about 50 for 3b40752.

The *record* comes from a recorder and checker that share no code with Skein, and are not in this repository. For each group of keys it looks for one order that gives every reply. On 3b40752 that covers 559,556 requests,
of which 18,207 lost their reply and 116,535 were refused.
The others have checks of their own, such as 206,039 transactions beside Redis. The faults of the earlier checks were repeated, and 6 rounds were locked.

Of the *scripts* that first showed the known bugs, and three checks, 108 held, 2 were broken and 1 was not staged (`read-of-expired-keys-blocks-writers`, as before). The counts on 2271f13 were the same.
The two are open bugs: `last-live-copy-damaged` and `pipelined-neighbour-locks-a-healthy-key`. The check of power cuts kept 15,382 transactions through 51 cuts.

**The timed `skein fuzz --duration 90s` failed,** with one violation in 28 attacks, at a load average of 7 to 14. With seed 659496727 a bystander's `SET` waited 267 ms during a flood of large `SADD`s, and the limit is 250 ms.
The machine's disk took up to 264 ms to sync during the same attack, which probably explains it. It is counted under [floods-delay-other-clients](bugs/floods-delay-other-clients.md), which is open. There was no election, and no bystander was refused.

Nothing above was run twice on 3b40752.

## A second run on 3b40752

It used new seeds, at a load average of up to 142, and was ended early to report a wrong answer. **The record held:** 21 rounds, 563,837 requests and 1,424 faults and operator's actions.
The search for an order covered 172,289 of the requests, of which 7,828 lost their reply and 46,690 were refused. Another 105,040 transactions were compared with Redis.

**A new directed case broke P19 and P20: a block of two shards saw a key alive after a key with a later deadline had been seen gone.**

1. `SET early ann PX 300` is answered. Then `SET late bob PX 305` is sent, to the same shard or another.
2. About 10 ms before `early` ends, a block that reads `early` and `mark` and also touches a second shard is sent. That shard's leader is paused for about 35 ms.
3. Another client sees `late` gone, and only then sends `SET mark`.
4. The block sees both `early` and `mark`. With a `REQUIRE … EXISTS` for each it commits, although the two never held at once.

With the paused shard's wall clocks 100 ms ahead it showed in 16 tries of 48: with reads, writes, `REQUIRE` and a script beside a read. With right clocks it showed in 1 of 64. 499dc03 has it too.
It fits the cause of [the `PTTL` that rises](bugs/ttl-rises-between-overlapping-blocks.md), a time that is fixed with the proposal, but here that decides a commit. `early` was alive when the block was sent.

60 × 3 ran once at 3,000 bookings a second through a leader's death. The audit was clean, but the machine's load spoiled the run: the generator was 3.8 s late at the 99th percentile, and 3,912 of 45,160 bookings had no answer at its end.
999 nodes, the scripts and the earlier directed cases were not run again.

## Time against order, on 3b40752

A new random check gives thousands of keys short lifetimes, and reads them near their deadlines beside counters that reveal the order, while leaders are paused and killed.
It then looks for one instant for each transaction that explains every answer and every `PTTL`. It finds both wrong answers above in each run.

**It found a third, which breaks P19 and P29: a script's `PTTL` is that of its run, and not of its commit.** That takes one shard, right clocks and no fault.
A script reads `PTTL hold`, computes for 10 ms or more, and sets `sold`. Meanwhile a block sees less of the lifetime, and `sold` absent. The script commits after it all the same.
That showed in 22 tries of 22, by up to 121 ms. Certification compares only the deadline. Dating a transaction at its vote does not end this, as the script has run by then.

With a build that dates transactions, 30 rounds and about 290,000 transactions had no wrong answer but `PTTL`s in scripts, of which some were in scripts that only read. That shows little about instants that differ by less than a millisecond or two.
In that load, which is all keys near their deadlines, blocks of several shards took twice as long. `KEYS` took four times as long, and with no fault 3 of 45 `KEYS` and `DBSIZE` were refused, against none of 98.

Three more directed checks ran on 3b40752, and held. The first two fail on 499dc03.

- Confirmations, replacements and restarts beside a twin or a clone: over 165 random stories lost no write. Seven ended in a wait. Five of those were played again, and served once the check made the statement that the status asked for, or kept the right disk.
- 528 watches across old disks, replacements, a restore of a whole shard and both forced recoveries, with right and fast clocks. None missed a write.
- Backups by hard links, `DBSIZE` and `RANDOMKEY` beside a moving key, lifetimes through five kinds of outage, and the reports of rollbacks.

One cluster did not start within 30 s, and a last story stalled, at about the time when the machine's disk stalled for minutes. Neither was traced.

## A run with dates, on c888f7ba

This release build dates transactions. The load average was 45 to 105. **No lost write, split commit, wrong answer or crash was seen.**

| Check | Size | Result |
| --- | --- | --- |
| The record | 13 rounds, 316,067 requests, 1,089 faults | Held |
| Time against order | 63,510 transactions, 25 changes of leader | Held at every level, also for `PTTL`s in scripts |
| Transfers among accounts with lifetimes | 36,648 transfers, 2,499 audits, 796 faults | Held |
| The scripts | 111 | 107 held, and 4 were broken |

The transfers are a new check. Every account has a lifetime and every transfer a token. Blocks and scripts read `TTL` and `PTTL`, and two in five depend on a hold of 3 to 80 ms. Leaders are killed and paused, up to three at once, and whole shards are killed.
15,392 attempts lost their reply or connection. Both ledgers must have a transfer once if it moved money, and never otherwise. Totals, balances and audits must fit one order that agrees with real time. After a restart of all nodes, `OUTCOME` and a resend must repeat each answer.
The check caught a forged split commit.

Two of the broken scripts are the open bugs named above. The others are `burst-of-large-writes-never-ends` and `burst-of-large-reads-never-ends`: 25 s after the burst only about 70% of the requests succeeded, at a load average of about 100.
Each was run again at a load of 46, beside 3b40752, and held with 100% on both builds. So the busy machine is the likely cause, but that was not shown.

**`KEYS` and `DBSIZE` are refused more often.** With no fault, a delay of 3 ms and many transactions on keys near their deadlines, 11 of 26 were refused, against none of 81 on 3b40752. The manual allows that refusal.
In one such run blocks of several shards took about 100 ms in the median instead of 25, and half as many transactions ended.

## What was added at 5d8bf20

| Gap | What was added | On 5d8bf20 |
| --- | --- | --- |
| The model knew about 60 commands | *Redis* as the model. Up to three clients send pipelines of nearly all data commands, in blocks and in scripts whose keys and calls depend on what they read. Some order must give the same replies and data on Redis 7 | 298,483 transactions with 1,021,656 commands. 57,990 were settled by a resend |
| `WATCH` met few commands | Any of those commands between a `WATCH` and its `EXEC`, beside Redis | 9,931 watches |
| No watch outlasted the memory of deletions | Watches of 4.5 to 7 minutes, across failovers, wiped disks and a crash | 720. None passed a write |
| Collections were not scanned | Each call at another node, while the collection grows and shrinks | 2,331 scans |
| Single files | A file cut short, missing, flipped, old or a peer's; a lost note; `rebuild`. Mostly on the only replica in reach that had some writes | 140 |
| Crashes came at random times | A crash just before a chosen sync, rename or removal after a start, also while a bad disk catches up | 542 |
| Old disks one after another | Each disk of a shard goes back or is wiped, as soon as the last has caught up | 40 |
| All nodes shared a monotonic clock | A time namespace for each, and a new one at half of the starts, as after a reboot | 25 rounds |
| Shapes | Shards of one replica, and clusters of one shard and of eight | 5, 4 and 5 rounds |
| Forced recoveries had no load | `unsafe-recover` and `bootstrap --lost-shard` amid transactions over three shards | 20 runs |
| Few cells of the manual's table of waits | All rows but the broken link, each with a write that must survive | 65 cells |

**The checker can fail.** At that commit it noticed a wrong value, a lost write and half a transaction that were planted in a saved record, and all 104 wrong numbers and lost writes that were planted beside Redis.
With old disks at a tolerance of 0, which really loses commits, the comparison with Redis failed 139 times in one round.

## What failed at 5d8bf20

- **[A shard whose disks all take over a second to save has no leader](bugs/slow-disks-leave-a-shard-without-a-leader.md).** It was new, and has since been fixed. Three rounds missed a limit of 15 s in the same minute, in which the machine's disk was overloaded. Their data was right.
- Two rounds with a single shard failed by a fault of the recorder, which asked a node that it had paused or killed for a refusal.
- Two forced recoveries each lost an acknowledged transaction on a sound shard as well as on the recovered one. The check had expected the sound shard to keep its part. But the outcome needs the vote that was lost, and the command warns of lost commits.
  Transactions that did not touch the recovered shard were all whole.
- [An `LTRIM` that removed nothing](bugs/watch-misses-a-trim-of-nothing.md) was a write to Redis's `WATCH`, and not to Skein's. That is fixed.
- In 6 of 64 tries a replica did not stop for a value that had been altered in its memory, probably because it had just saved the right one and read that. The one such replica that was then made leader had the right value.
- Two more scripts failed once, and held in a second run and on 3b40752, so their failures are not fully explained. `burst-of-large-writes-never-ends` had not recovered after 25 s, at a load average of 165.
  In the check of power cuts, nodes did not start, probably because another mount namespace held their dead disks.

## What was not checked on 3b40752

- Most open bugs were not staged again. Nor were those that the table calls fixed since 5d8bf20: the evidence for each is its regression test.
- The round of eleven minutes with more data than cache, and the planted faults that test the checker, are from 5d8bf20 and were not repeated.
- `skein check`, the simulator, and damage on several replicas at once.
- Several machines, real power cuts, and file systems other than ext4 and tmpfs.

## Each promise at 7f165a15

The results count the bugs that are open at 7f165a15. The second column is what ran on a2659099. Of that, the scripts, the record, the paused nodes and the bootstraps ran again on 7f165a15. The third is carried over from the build that it names.

| # | Checked by | Carried over | Result at 7f165a15 |
| --- | --- | --- | --- |
| P1 | Record, Redis, scripts, paused nodes | | **Broken**: [lost-close-lets-a-write-land-late](bugs/lost-close-lets-a-write-land-late.md) (seen on a2659099), in which a late write overwrites an acknowledged one, and [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md) |
| P2 | Record (no acknowledgment while most disks hang), power cuts, script | | held |
| P3 | Record. Clients cannot see timestamps | | held |
| P4 | Record (also crashes at each step of a start), power cuts | | held |
| P5 | Record (also spoiled files), scripts | | **Broken**: [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md). A shard serves from empty folders, without its commits |
| P6 | Record (within the tolerance, also in turn), scripts | | held |
| P7 | Record, script | | held |
| P8 | Record, scripts | | held |
| P9 | Record, scripts | | **Broken**: [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md). By reading, a write can still be lost after true confirmations |
| P10 | Scripts, 55 interrupted bootstraps | | **Broken**: [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md), in which a live shard starts again from empty disks. A bootstrap may also not work even once: [simultaneous-bootstraps-cannot-be-resumed](bugs/simultaneous-bootstraps-cannot-be-resumed.md), [bootstrap-interrupted-twice-is-refused](bugs/bootstrap-interrupted-twice-is-refused.md) |
| P11 | 18 forced recoveries under load, scripts | | **Broken**: [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md). A plain `skein bootstrap` can hide or lose writes |
| P12 | Record, scripts | | **Broken**: [last-live-copy-damaged](bugs/last-live-copy-damaged.md) (seen in this run), [overlapping-holes-after-crash](bugs/overlapping-holes-after-crash.md). Both are of repair, and no damage was served |
| P13 | Record (a peer's log or store), script | | held |
| P14 | | Ten kinds of transaction, on a replica with an altered value (ec523ab5) | held, carried over |
| P15 | Record (full disks), scripts | Two discards (ec523ab5) | held |
| P16 | Record, script | Six changed configs, eight mixes of tolerances (ec523ab5) | held |
| P17 | Script, one backup by hard links | 123 backups (ec523ab5) | held |
| P18 | Script | | held |
| P19 | Record, Redis, time against order, stepped clocks, scripts | | **Broken**: [one-answer-shows-two-times](bugs/one-answer-shows-two-times.md), [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md) |
| P20 | Record, scripts, paused nodes | | **Broken**: [lost-close-lets-a-write-land-late](bugs/lost-close-lets-a-write-land-late.md) (seen on a2659099), [one-answer-shows-two-times](bugs/one-answer-shows-two-times.md), [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md) |
| P21 | Record, script | | **Broken**: [two-bootstraps-that-have-both-begun](bugs/two-bootstraps-that-have-both-begun.md). Reads of the shard that has started again miss acknowledged writes |
| P22 | Record, Redis, script | | held |
| P23 | Record, Redis | | **Broken**: [one-answer-shows-two-times](bugs/one-answer-shows-two-times.md), in pipelined `PTTL`s. A quick script is refused for the slow ones in its pipeline: [slow-script-without-a-token-is-always-refused](bugs/slow-script-without-a-token-is-always-refused.md) |
| P24 | Record, Redis, script | | held |
| P25 | Record | | held |
| P26 | Record | | held |
| P27 | Record, Redis, scripts | 720 long watches (3b40752) | held |
| P28 | Record, Redis | | held |
| P29 | Record, Redis, scripts | | held. What scripts share with blocks is counted under P19 |
| P30 | Redis, scripts | | held |
| P31 | Record (also `HSCAN`, `SSCAN` and `ZSCAN`) | | held. It allows the refusals of [keys-is-refused-while-many-keys-expire](bugs/keys-is-refused-while-many-keys-expire.md) |
| P32 | | Record, 628 flushes (ec523ab5) | held, carried over |
| P33 | Record (also across reboots), script | | held |
| P34 | Record (lateness only between faults), time against order, scripts | | held |
| P35 | Record, stepped clocks, scripts | | **Broken**: [one-answer-shows-two-times](bugs/one-answer-shows-two-times.md). A wrong clock changes the `PTTL`s by which a script may decide what it writes. No lifetime is changed |
| P36 | Record, script | | held. A write without a reply that lands late is counted under P1 and P20 |
| P37 | Record, Redis, scripts | | held |
| P38 | Record (`EVAL` and `EVALSHA` in place of each other), script | | held |
| P39 | Record, scripts | | held |
| P40 | Record, script | | held |
| P41 | Record | | held |
| P42 | Record (streams of commands) | One run with 3,000 commands (ec523ab5) | held |
| P43 | Record (stops, one SIGHUP) | The ignored signals (ec523ab5) | held |
| P44 | Record, scripts | | **Broken**: [last-live-copy-damaged](bugs/last-live-copy-damaged.md) (seen in this run), [abandoned-folder-spreads-its-replacements](bugs/abandoned-folder-spreads-its-replacements.md), [abandoned-folder-outdates-a-lagging-disk](bugs/abandoned-folder-outdates-a-lagging-disk.md), [unfinished-fill-outdates-a-sound-disk](bugs/unfinished-fill-outdates-a-sound-disk.md), [overlapping-holes-after-crash](bugs/overlapping-holes-after-crash.md), [five-replicas-with-a-broken-link-can-have-no-leader](bugs/five-replicas-with-a-broken-link-can-have-no-leader.md). Shards that serve also refuse some requests: [cross-shard-writers-starve-on-slow-disks](bugs/cross-shard-writers-starve-on-slow-disks.md), [script-misses-its-time](bugs/script-misses-its-time.md), [slow-script-without-a-token-is-always-refused](bugs/slow-script-without-a-token-is-always-refused.md), [keys-is-refused-while-many-keys-expire](bugs/keys-is-refused-while-many-keys-expire.md), [holds-delay-other-requests](bugs/holds-delay-other-requests.md) |
| P45 | Record, scripts | 65 of the 70 cells (3b40752) | held |
| P46 | Record, scripts | | **Broken**: [inherited-replies-use-up-the-reserve](bugs/inherited-replies-use-up-the-reserve.md), [simultaneous-bootstraps-cannot-be-resumed](bugs/simultaneous-bootstraps-cannot-be-resumed.md), [bootstrap-interrupted-twice-is-refused](bugs/bootstrap-interrupted-twice-is-refused.md), and the first five of P44 |
| P47 | Record, script | | held |
| P48 | Record, scripts | Six timed runs (3b40752) | **Broken**: [read-is-refused-late-by-a-leader-without-followers](bugs/read-is-refused-late-by-a-leader-without-followers.md) |
| P49 | Record, scripts | | **Broken**: [pipelined-neighbour-locks-a-healthy-key](bugs/pipelined-neighbour-locks-a-healthy-key.md) (seen in this run), [holds-delay-other-requests](bugs/holds-delay-other-requests.md) |
| P50 | Record (served while only other shards had failed) | Two shards commit while all of a third is dead (ec523ab5) | held |
| P51 | Record, scripts | Ten timed runs (3b40752) | **Broken**: [five-replicas-with-a-broken-link-can-have-no-leader](bugs/five-replicas-with-a-broken-link-can-have-no-leader.md), in which a sound majority does not serve beside a hung disk and a slow one |
| P52 | Record, scripts | | held |
| P53 | Script | | **Broken**: [last-live-copy-damaged](bugs/last-live-copy-damaged.md), seen in this run |
| P54 | Record, scripts | | **Broken**: [inherited-replies-use-up-the-reserve](bugs/inherited-replies-use-up-the-reserve.md), [full-shard-refuses-a-reading-script](bugs/full-shard-refuses-a-reading-script.md) |
| P55 | | Rolling restarts on an idle machine (ec523ab5) | held, carried over. One wait of 160 ms was not traced |
| P56 | Script | Cuts, a dead shard, a hung disk and a recovery (3b40752) | held |
| P57 | | 12 steps of 0.6 s to 30 days, either way (ec523ab5) | held, carried over |
| P58 | Record, scripts, fuzzer | | **Broken**: [total-order-goodput-falls-with-many-nodes](bugs/total-order-goodput-falls-with-many-nodes.md), [load-seeds-miss-their-bounds](bugs/load-seeds-miss-their-bounds.md), [floods-delay-other-clients](bugs/floods-delay-other-clients.md) |
| P59 | Record, scripts | | **Broken**: [abandoned-folder-stops-a-lagging-node](bugs/abandoned-folder-stops-a-lagging-node.md). No node exited without cause in this run |
| P60 | Scripts, fuzzer | | held |
| P61 | Script | 27 kinds of large transaction (3b40752) | **Broken**: [large-write-on-slow-link-delays-others](bugs/large-write-on-slow-link-delays-others.md) |
| P62 | Script | One run of three cases (ec523ab5) | held |
| P63 | Script | | held |
| P64 | Record, script | | held |
| P65 | Scripts | | held |
| P66 | The script for access, scripts | | held |
| P67 | The script for access | | held |
| P68 | The script for access | | held |
| P69 | The script for access | | held |
| P70 | The script for access, script | | held |
| P71 | Script | | held |
| P72 | The script for access | | held |
| P73 | | One run of five methods (ec523ab5) | held, carried over |

## The checks up to eaf7099

Three models that wrote none of the code checked [the 73 promises](promise-list.md) on release builds, with each node a process on one machine. **No lost write or wrong answer was seen.**
Eleven promises are broken, by a delay, a refusal or a node's exit, and each cause is among the README's known issues. The 20 ms of P55 could not be measured. The other 61 held, some only in the part that the table names.
On eaf7099 only the record, the crashes with damage, the large reads and the known bugs' scripts were run. Later commits are not covered.

## What was run

Fixes landed during the check, so it covers several builds. Other work kept the load average between 30 and 170, on 32 cores.

| Build | Rounds of a minute or more | Requests | Faults and operator's actions | Rounds that failed |
| --- | --- | --- | --- | --- |
| 70eb6b1 | 16 | 483,927 | 1,365 | 2 |
| 76a81f6 | 27 | 709,956 | 2,173 | 5 |
| 75c91ba | 29 | 801,154 | 2,077 | 5 |
| 62c74ba, all after a restore | 18 | 528,177 | 1,009 | 0 |
| 39e8e71 | 7 | 197,049 | 547 | 0 |
| 9c3ebec | 27 | 718,643 | 1,962 | 0 |
| **eaf7099** | 26 | 993,884 | 1,577 | 0 |
| All | 150 | 4,432,790 | 10,710 | 12 |

The *record* comes from a recorder and checker that share no code with Skein, and are not in this repository. For each group of keys it looks for one order that gives every reply. That covers 2,169,050 of the requests,
of which 93,255 lost their reply and 571,501 were refused. The others repeat the kinds of request behind the [known bugs](bugs), and each kind has a check of its own.
The rounds had 3 and 5 replicas and tolerances 0 to 2, and 39 were locked. The faults were kills, pauses, cuts, wrong clocks, replacements, twins, folders from before a restore, and hung, full, damaged, empty and old disks.

On 499dc03 the same recorder catches lost commits, an abandoned history that returns, missed watches, half-seen moves, abandoned writes that land late, forgotten tokens and repeated random numbers.
Its full disks and read errors are not shown to be able to fail.

| | Earlier | 9c3ebec |
| --- | --- | --- |
| `skein check`, 3 × 3 | 76a81f6: clean, 241 faults, 29,325 commits | clean, 255 faults, 41,141 commits |
| `skein check`, 2 × 5 | 76a81f6: clean, 197 faults, 59,066 commits | clean, 211 faults, 62,324 commits |
| The *scripts* that first showed the known bugs, and three checks | 8bcaa85: 104 held, 4 broken, 3 not staged | 108 held, 2 broken, 1 not staged |

The two scripts that are broken are open: `last-live-copy-damaged` and `pipelined-neighbour-locks-a-healthy-key`. `read-of-expired-keys-blocks-writers` no longer stages its case.
On the earlier build, the load kept `burst-of-large-writes-never-ends` from being staged, twice. So did, once, an I/O error in the check of power cuts, probably because another mount namespace held the dead disk.

### The last build

After 9c3ebec, recovery with five replicas, the repair of overlapping damage and the throttling of large reads changed. The runs on eaf7099 favoured those.

| What | Runs | Result |
| --- | --- | --- |
| Recovery | 21 of the 26 rounds had five replicas. The 26 had 64 late volumes, 25 wiped disks, 12 old ones, 16 twins, 14 folders from before a restore, and 45 confirmations that were accepted or required | held |
| Damage | 62 crashes of all nodes, 41 with flipped bits, compared as below | All served, and were right |
| Large reads | 119,018 reads of 0.1 to 5.4 MB, beside 2,807 writes over two shards and 109 kills and stops, mostly of leaders | Each was whole, of one write, and fresh |

Two more rounds held, but are not counted: their recorders were then stopped to free cores. These faults are random, and did not aim at the schedules of
[the twin](bugs/twin-recovers-during-the-first-round.md), [the two old disks](bugs/old-disks-in-turn-repeat-a-fence.md) or [the overlapping holes](bugs/overlapping-holes-after-crash.md). They show that the fixes broke nothing else that was tried, not that they work.

A model that had worked on the code then ran the rest on eaf7099. On a quiet machine the scripts gave the same result as on 9c3ebec: 108 held, the same two were broken, and the same one was not staged.
In the simulator, 10,000 fresh storage seeds passed. So did 999,998 of the million seeds from 70,000,000. The other two ended with a shard that waits for an operator, and neither lost anything:

- **70462436** is [an open bug](bugs/unfinished-fill-outdates-a-sound-disk.md). A fill was cut short, the node recovered on its volume, and that was later given up beside a peer's outdated disk.
- **70570188** is a fault of the simulator, which has been [fixed since](stricter-checks.md#a-twin-that-prevails). A node ran twice, and the first process restarted and prevailed. The simulator then destroyed that one's disk to replace a second node, so two disks of three were lost. It is right to wait then.

### Attacks on the fixes up to 9c3ebec

| Fix | Attack | Result |
| --- | --- | --- |
| [Patches from a backlog](bugs/one-bit-on-each-replica-after-crash.md) | 71 crashes of all nodes after mixed writes, 52 with random bits flipped in every replica that had a table. Values, deadlines and tokens were compared, also after two handovers | All served, and were right. `PEXPIRETIME` comes back some milliseconds later after a crash, as P34 allows, so that comparison was widened to 2.1 s and the runs were made again |
| [`LT` in a script](bugs/script-that-reads-a-deadline-extends-it-by-lt.md) | 5,061 random scripts on links of 25 ms, some beside a client that moved the deadline | held |
| [`WATCH` across an unsafe recovery](bugs/watch-passes-after-an-unsafe-recovery.md) | 150 watches of lost writes, after a fast clock | None passed, and no lifetime ended early |
| [The second marker](bugs/old-marker-discards-moved-in-files.md) | Each marker alone, on one node and on all | Nothing was discarded |
| [Other shards' replies](bugs/other-shards-replies-use-up-the-reserve.md) | 15 runs of large replies on disks of 128 MiB, ten with failovers | Right answers, but a new bug |
| [Saved answers on a small disk](bugs/small-disk-refuses-a-saved-answer.md) | Resends, `OUTCOME` and other blocks under tokens of both shards | held |
| [Reconnecting clients](bugs/reconnecting-clients-never-get-an-answer.md) | An operator and ordinary clients at a flooded node | A new bug, which is older than the fix |

## What failed

- **[A folder from before a restore made sound nodes exit](bugs/abandoned-folder-stops-sound-nodes.md).** That is all 12 failed rounds, with 18 exits among 55 such folders. It was fixed during the check, and 83 more caused none.
- **[Large replies can fill a small disk](bugs/checkpoints-of-replies-use-up-the-reserve.md),** and the replica may not heal. It is new and open.
- **[`skein status --connect` gives up on an overloaded node](bugs/status-gives-up-on-an-overloaded-node.md).** It was new, and has been fixed since.
- **P61 has little room.** The worst transaction found was a `SUNIONSTORE` of 130,000 members, which fails as too expensive. On an idle machine, at 75c91ba, it and three like it delayed other keys by at most 188 ms in 72 tries, with no election.
  On the busy one it took 190 to 390 ms, and changed the leader a few times. The event loop's own processor time there was up to 342 ms, so a slower or shared core can miss the 250 ms. The promise asks for a free core, so this counts as held.

## What was not checked

- The timed runs and those for P14 to P16 and P55 to P57 were not repeated on the last build. They are of 70eb6b1 and 76a81f6.
- The table counts every open bug. Those that only the simulator's tests show were not staged on real processes.
  One is [unfinished-fill-outdates-a-sound-disk](bugs/unfinished-fill-outdates-a-sound-disk.md), which is open again since its fix was taken back after 9c3ebec. No round ran into its wait.
- The fixes of the bootstrap, of long ids and of the throttle, and the manual's ways out after a restore, met only the record and the scripts.
- Several machines, real power cuts, file systems other than ext4 and tmpfs, and monotonic clocks that jump.

## Each promise at eaf7099

| # | Checked by | Result |
| --- | --- | --- |
| P1 | Record, scripts | held |
| P2 | Record (no acknowledgment while most disks hang), power cuts, script | held |
| P3 | Record. Clients cannot see timestamps | held |
| P4 | Record, power cuts | held |
| P5 | Record, scripts | held |
| P6 | Record (within the tolerance), scripts | held |
| P7 | Record, script | held |
| P8 | Record, scripts | held |
| P9 | Record, scripts | held |
| P10 | Scripts | held |
| P11 | Scripts | held |
| P12 | Record, 93 crashes with damage, scripts | No damage was served. Repair is **broken**: [last-live-copy-damaged](bugs/last-live-copy-damaged.md), [overlapping-holes-after-crash](bugs/overlapping-holes-after-crash.md) |
| P13 | Script | held |
| P14 | Ten kinds of transaction, on a replica with an altered value | held |
| P15 | Record (full disks), three discards, scripts | held |
| P16 | Six changed configs, eight mixes of tolerances, record, script | held |
| P17 | One run, script | held |
| P18 | Script | held |
| P19 | Record, scripts | held, also for `KEYS`, `DBSIZE` and `RANDOMKEY` |
| P20 | Record, scripts | held |
| P21 | Record, script | held |
| P22 | Record, script | held |
| P23 | Record | held |
| P24 | Record, script | held |
| P25 | Record | held |
| P26 | Record | held |
| P27 | Record (without the old exception), scripts | held |
| P28 | Record | held |
| P29 | Record, scripts | held |
| P30 | Record (about 60 commands, against its own model), scripts | held |
| P31 | Record | held |
| P32 | Record | held |
| P33 | Record, 5,061 scripts with `LT` or `GT`, script | held |
| P34 | Record (lateness only between faults), scripts | held |
| P35 | Record, scripts | held |
| P36 | Record, script | held |
| P37 | Record, scripts | held |
| P38 | Record (`EVAL` and `EVALSHA` in place of each other), script | held |
| P39 | Record, scripts | held |
| P40 | Record, script | held |
| P41 | Record | held |
| P42 | One run with 3,000 commands; three in an overload | held. In the overload one connection of 347 was reset, as the exception allows, and its write was not applied |
| P43 | Record (stops), one run of the ignored signals | held |
| P44 | Record, scripts | **Broken**: [last-live-copy-damaged](bugs/last-live-copy-damaged.md), [abandoned-folder-spreads-its-replacements](bugs/abandoned-folder-spreads-its-replacements.md), [abandoned-folder-outdates-a-lagging-disk](bugs/abandoned-folder-outdates-a-lagging-disk.md), [unfinished-fill-outdates-a-sound-disk](bugs/unfinished-fill-outdates-a-sound-disk.md) |
| P45 | Record (restarts beside dead peers, and beside lost disks), scripts | held in those cells. The others were not checked |
| P46 | Record, small disks, scripts | **Broken**: [checkpoints-of-replies-use-up-the-reserve](bugs/checkpoints-of-replies-use-up-the-reserve.md), [overlapping-holes-after-crash](bugs/overlapping-holes-after-crash.md), and those of P44 |
| P47 | Record, script | held |
| P48 | Record (3 s), scripts | **Broken**: [read-is-refused-late-by-a-leader-without-followers](bugs/read-is-refused-late-by-a-leader-without-followers.md) |
| P49 | Record, scripts | **Broken**: [pipelined-neighbour-locks-a-healthy-key](bugs/pipelined-neighbour-locks-a-healthy-key.md) |
| P50 | One run: two shards commit while all of a third is dead | held |
| P51 | Record, ten timed runs, scripts | held. The handover took 1.0 to 2.1 s. For hung reads it took 3.2 s, which is the limit of 3 s and the election |
| P52 | Record, scripts | held |
| P53 | Script | **Broken**: [last-live-copy-damaged](bugs/last-live-copy-damaged.md) |
| P54 | Record, small disks, scripts | **Broken**: [checkpoints-of-replies-use-up-the-reserve](bugs/checkpoints-of-replies-use-up-the-reserve.md), [inherited-replies-use-up-the-reserve](bugs/inherited-replies-use-up-the-reserve.md) |
| P55 | 16 restarts and 8 replacements | No request failed. The longest took 95 ms, against 93 ms between restarts, so 20 ms could not be checked |
| P56 | Cuts, a dead shard, a hung disk, a recovery and an overload; script | **Broken**: [status-gives-up-on-an-overloaded-node](bugs/status-gives-up-on-an-overloaded-node.md). The rest held |
| P57 | 12 steps of 0.6 s to 30 days, either way | held. The handover took at most 1.3 s |
| P58 | Record, scripts | **Broken**: [total-order-goodput-falls-with-many-nodes](bugs/total-order-goodput-falls-with-many-nodes.md), [load-seeds-miss-their-bounds](bugs/load-seeds-miss-their-bounds.md), [floods-delay-other-clients](bugs/floods-delay-other-clients.md) |
| P59 | Record, scripts | **Broken**: [abandoned-folder-stops-a-lagging-node](bugs/abandoned-folder-stops-a-lagging-node.md). No node exited in the record once the wider bug was fixed |
| P60 | Scripts | held |
| P61 | 27 kinds of large transaction, script | **Broken**: [large-write-on-slow-link-delays-others](bugs/large-write-on-slow-link-delays-others.md). It held on fast links and an idle machine |
| P62 | One run of three cases, script | held |
| P63 | Script | held |
| P64 | Record, script | held |
| P65 | Scripts | held |
| P66 | The script for access, scripts | held |
| P67 | The script for access | held |
| P68 | The script for access | held |
| P69 | The script for access | held |
| P70 | The script for access, script | held |
| P71 | Script | held |
| P72 | The script for access | held |
| P73 | One run of five methods | held |

## The previous check, at 04944fb

It ran 64 rounds with 555,374 requests and about 4,400 faults on three builds, and saw no lost write, wrong answer or exit. Of the scripts, 102 held, 7 were broken and 2 were not staged.
Seven promises were broken (P12, P44, P46, P48, P49, P53, P58), P61 was known to be, and P14 and P57 were not checked. It found that [a first read was refused late](bugs/first-read-is-refused-late.md),
and that [goodput collapsed with total order](bugs/total-order-goodput-collapses.md). At 499dc03, 52 promises were broken.

One of its rounds failed by a fault of its own. The kernel sends SIGHUP and SIGCONT to an orphaned process group, which continued a paused node.

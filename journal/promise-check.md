# The check of the promises, at af96c325

This is a model's check of [the 101 promises](promise-list.md). The model wrote none of the code. **It saw no lost write, split commit or wrong answer.**

A promise counts as broken if an [open bug](../docs/known-issues.md) breaks it, whether or not the check met that bug. So **12 are broken.** Two of them are broken by a wrong answer that a review found:
[a cluster-mode client can overlook a shard](bugs/cluster-client-overlooks-a-refilled-shard.md). **51 held,** 12 of them only in part, and **38 were not checked.** [The table](#each-promise) has each.

A clean record does not show that there is no bug. [The earlier checks](promise-check-earlier.md) have their own page.

## The runs

They took 55 minutes on 8 January 2027, on release builds, at a load average of 5 to 230 on 32 cores. Each node was a process on one machine.
**The record** holds what clients sent and got while nodes, links, disks and clocks failed. A checker that shares no code with Skein seeks one order that keeps real time and explains every reply.

| Build | Rounds of a minute | With five replicas | Requests | Faults | Pieces moved | Result |
| --- | --- | --- | --- | --- | --- | --- |
| **af96c325** | 26 | 9 | 918,220 | 2,899 | 1,119 | Held |
| a60a6e42 | 16 | 6 | 746,079 | 1,790 | 841 | Held |
| d9b4f06c | 5 | 1 | 179,489 | 385 | 303 | Held. One search [took longer](#what-failed) |
| ec3cddc4 | 36 | 17 | 1,483,163 | 4,030 | 1,873 | Held. One search took longer |
| 5dd23039 | 24 | 11 | 719,401 | 2,951 | 1,233 | Held |
| The moves, before they were merged | 13 | 4 | 232,193 | 1,090 | 534 | Two rounds [failed by the recorder's fault](#what-failed) |
| b8248e18 | 13 | 5 | 334,484 | 1,321 | | One round failed likewise |

These ran once each on af96c325. Except for the last two events they also ran on a60a6e42, with clean audits. All but the first had 1 ms on each link.

| Check | Result |
| --- | --- |
| `skein-lab check`, at 3 × 3 and 2 × 5 | Clean: 52,966 commits, 223 faults |
| `scripts/measure` at 4 × 3: `kill`, `pause` and `crash-all` at 20,000 a second; `kill` with scripts and `pause` with cross-shard traffic at 10,000 | Five clean audits. Both pauses [missed a bound on latency](#refusals-and-stalls) |
| 10,000 bookings a second for 30 s, while 58 pieces moved and 12 leaders were killed or paused | Clean audit, none unanswered, longest wait 125 ms |
| `--event ticket-number`, `best-seat` and `two-counters`, each beside 126 to 280 pieces and 12 such faults | Clean audits. They sold 9,685, 3,580 and 394 a second, and the slowest buyer got 95%, 87% and 8% of the mean. Only the last was ever refused |
| A whole wallet shard is killed or paused under 2 or 16 buyers, 16 times | The hot key took an `INCR` within 37 ms, and had just the acknowledged sales |
| A full `SCAN` after 600,000 deletions | Each key once, in 151 calls. The slowest took 146 ms |
| A script that sums 1,000 keys of two shards; one that makes 10,000 or 40,000 similar strings | The right sum in 27 to 36 ms; 12 and 44 ms |

## What the record gained

The recorder is the one for 4ed77cb2, adapted to founders, seals and `REQUIRE`. It lacks [the additions at 70117475](promise-check-earlier.md#what-the-record-gained), such as streams. Some rounds ran without the following.

| Addition | What is required | On af96c325 |
| --- | --- | --- |
| One or two `skein move`s at a time, on the slots of busy keys and tokens. A quarter were killed | The same order, tokens, lifetimes and scans as without. The last unfinished moves finish once the faults end | 93,947 requests during a move of their slots |
| Seven clients send ten kinds of contended cross-shard script, with deciders and in line | The model's replies, and each applied once or not at all | 240,445 requests |
| Scripts read up to 250 keys in a loop, some through pointers, while others move amounts | The model's replies, also in raised errors | 44,091 requests |
| Processes of a bare majority restart on their seals, also while they start | The shard serves within 15 s, with no command | 173 restarts in 74 trials |

To show that the checker can fail, a liar told 13 kinds of lie on 5dd23039. Each kind was caught, in 60 of 81 groups of clients. The others were not examined, and a lie may leave no trace. The fourteenth kind, a reordered pipeline, did not come up.

## What failed

**Three rounds found a shard that did not serve beside a failed minority.** In each, the first fault came within 0.6 s of the start, before the founders had met. The manual says that a new shard needs all of them.
`bootstrap` used to wait for that, and the adapted recorder did not. It now requires every founder to serve within 15 s before the first fault, and another model checked that change. The three histories held, and so did those seeds afterwards.

**Two searches reached their limit of 10 s without a verdict.** Both groups had contended scripts, and many commits whose replies were lost. With more time, the same search found an order in both saved records, in 46 and 72 s for the round.

## Refusals and stalls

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

## Each promise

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
| **Broken** | P12, P44, P46, P48, P49, P53, P54, P58, P59, P61 | [The same open bugs as at 70117475](promise-check-earlier.md#each-promise), by stops, refusals, delays or an exit. No node exited without cause in these runs |
| Not checked | P10, P11, P13 to P18, P45, P55 to P57, P60, P62 to P73, P75 to P78, P80 to P82, P84 to P87, P98, P99 | Some have [older results](promise-check-earlier.md#each-promise) |

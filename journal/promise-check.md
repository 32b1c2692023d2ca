# The check of the promises, at 4f91da50

This is a model's check of [the 125 promises](promise-list.md). The model wrote none of the code. **It saw no lost write or split commit on any build, and no wrong answer on the last two.**
On earlier builds it found that [cluster ports repeated keys](#what-failed) after a shard's removal.

A promise counts as broken if an [open bug](../docs/known-issues.md) breaks it, whether or not the check met that bug. So **9 are broken,** by stops, refusals or delays.
**65 held,** 18 of them only in part, and **51 were not checked.** [The table](#each-promise) has each.

A clean record does not show that there is no bug. [The earlier checks](promise-check-earlier.md) have their own page.

## The runs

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

## What the record gained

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

## What failed

**Cluster ports repeated keys, in two ways,** once a founding shard had been removed.

- Its heir's walk ran on past the end of a share, if a moved range lay across that end. With no fault, `SCAN`, `KEYS` and `DBSIZE` gave 3,063 of 3,000 keys. That is fixed in c7a28d03, and the same steps now give 3,000.
- A scan that spanned the removal got the share from the leaving shard, and again from its heir. That remains, and the manual now says so. The check still forbids it, and did not meet it on the last two builds.

No scan missed a key, so the record did not meet [the omission](bugs/stale-heir-omits-a-removed-shards-share.md) that those builds also had.

**With `delivery = "total-order"`, five of seven rounds stayed overloaded,** at a load of about 200. For 60 s after the faults, the probes through all nodes never succeeded together. In the two rounds that were counted, 27 to 56% of requests were refused.
This resembles [an open bug](bugs/total-order-goodput-falls-with-many-nodes.md), but was neither traced nor fixed. Without the new clients, one short round held on both 4d3424b1 and a build from before these features, with 46 and 48% refused.
Ten later rounds with total order held, on a less busy machine.

**One search has no verdict.** Six reached their limit of 10 s. Given five minutes, the same search found an order in five of those saved records. The sixth is a group of 895 requests in an overloaded round on 4d3424b1, whose tokens and marks were right.

**Two `restore --until` gave an error,** one on each of the last two builds. The recorder allows that, because it may pick a moment before the first backup, and it did not keep their messages. Eight later archives each covered their round without a gap, from at most 3 s after its start.

## Faults of the recorder

- It ran `skein replace` without `--zone`, which was refused, and did not notice. So **only the last eight rounds replaced servers,** 41 times, and none of those added or removed shards. The check at af96c325 had the same gap.
- One `rebalance` was rightly refused, because the recorder's own moves went on. It now ends them before the last tries, and another model checked that change.
- Its first two rounds with a removal crashed it, and are not counted.

## Each promise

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
| **Broken** | P12, P44, P46, P48, P49, P53, P54, P58, P61 | [The bugs of 70117475](promise-check-earlier.md#each-promise) that are still open |
| Not checked | P10, P11, P13 to P18, P45, P55 to P57, P60, P62 to P73, P75 to P78, P80 to P82, P84 to P87, P91 to P93, P98 to P101 | Some have [older results](promise-check-earlier.md) |
| Not checked | P106, P107, P111, P115, P118, P119, P124, P125 | |

# The check of the promises, at 8b080db8

Status: a record of a model's check. [A later one](checking-the-cures.md) covers the cures after 0.3.0.

This is a model's check of [the 141 promises](promise-list.md). The model wrote none of the code. **It saw no lost write or split commit on any build.**
It found [three bugs](#what-failed), one of them a wrong answer. All three are fixed, and **nothing failed on the last build.**

A promise counts as broken if an [open bug](../docs/known-issues.md) breaks it, whether or not the check met that bug. So **9 are broken,** by stops, refusals or delays.
**81 held,** 32 of them only in part, and **51 were not checked.** [The table](#each-promise) has each.

A clean record does not show that there is no bug. A model review found [a write that could land late](bugs/pause-taken-for-distance-lets-a-write-land-late.md) in the builds up to 39dd1b0b, and the record did not.
[The earlier checks](promise-check-earlier.md) have their own page.

## The runs

They took an hour on 8 January 2027, on optimized builds, at load averages of up to 220 on 32 cores. Each node was a process on one machine, so they say little about latency.
The last build was made at 57e34765, whose programs have the same source as those of 8b080db8.
**The record** holds what clients sent and got. A checker that shares no code with Skein seeks one order that keeps real time and explains every reply.
In a *random* round, nodes, links, disks and clocks fail for a minute. A *staged* round [combines features](#features-together).

| Build | Random rounds | Staged rounds | Requests | Random faults | Restores | Result |
| --- | --- | --- | --- | --- | --- | --- |
| **8b080db8** | 6 | 10 | 439,237 | 667 | 25 | Held |
| 99c431a7 | 0 | 4 | 82,835 | 0 | 9 | Held |
| 39dd1b0b, patched | 9 | 3 | 309,034 | 747 | 15 | The third bug, once |
| c92758bb | 13 | 4 | 441,588 | 1,327 | 23 | Held, but for one false alarm |
| The first: main at 20:45 | 17 | 19 | 756,893 | 2,299 | 43 | Three bugs, and [false alarms](#faults-of-the-recorder) |

| Other checks | Build | Result |
| --- | --- | --- |
| `skein-lab check`, and with `--resize`, 2 minutes each | 8b080db8 | Clean: 442 faults, 81,659 commits |
| `skein bench` at 10,000 bookings a second on 4 × 3, with a paused leader, once | 57e34765 | Clean audit. Bystanders had a p99 of 15 ms, and 25 ms as it resumed |
| `skein-lab check --resize`, 30 minutes | The first | Clean: 2,952 faults, 468,398 commits, 117 shards added or removed |
| `skein-lab check --upgrade`, 4 minutes, beside the same program with a capped level | The first | Clean: 478 faults, 73,993 commits |
| `skein-lab check --replicas 5`, 4 minutes | c92758bb | Clean: 548 faults, 87,007 commits |
| The cluster test of power cuts, with `POWER_CUTS=100` | eac03321 | Passed |
| Ten scripts that showed wrong answers and stalls at 4ed77cb2 | The first, and 8b080db8 | All held |

## Features together

The record's clients ran throughout. Each round ended with a crash of all nodes and an audit, and its backups were then restored into 1 to 5 shards. Every stage but the last ran once on 8b080db8, and held.

| Stage | Result |
| --- | --- |
| Full and incremental backups, during a move, during `skein restart` | Held |
| Resends of old tokens to a cluster that is being restored | The first bug |
| Blocked clients, a consumer group and a contended script on a slot that moves about once a second, while leaders fail | Held |
| A sealed restart or a planned reboot during `replace`, with the old server up, dead or cut off | Held, without a confirmation |
| The same while two healers replace six dead or paused leaders in a row, and the upgrade is finalized | Held, without a confirmation |
| Folders of 4ed77cb2, stopped or killed under load, and then upgraded, finalized, given a shard, rebalanced, rid of a founding shard and backed up | Held |
| Finalizing during `add-shard`; then a restart, a rebalance and a backup at once | Held |
| A healer and a following backup beside finalizing, `add-shard`, `restart` and `remove-shard` | The second and third bugs |
| Reloads that change passwords, roles, a node's key and the authority, and one of an unfit file | Held |
| Pruning several times a second beside full and incremental backups, moves and failing leaders | Held |
| 30 power cuts in a round, during moves, each of one machine, one shard or all, on ext4 that really loses unsynced writes | Held |
| `skein bench` far beyond capacity on 2 × 3, with a leader killed or paused, four times | Held, with clean audits. Of the bookings, 42 to 83% got no answer in time |

The unchanged program started its [link thread](link-thread.md) in only one run. So the build of 39dd1b0b was patched to lend each leader's links and recall them twice a second.

## What the record gained

These requests are not counted above. The figures are for all builds.

| Addition | What is required | Count |
| --- | --- | --- |
| Moves, rolling restarts, finalizing and backups, all at once amid the random faults | The same order as without | 1,333 moves, 77 restarts |
| Planned reboots beside dead peers. Half are followed by an old disk, if the tolerance allows one | Otherwise the shard serves within 15 s | 60 |
| A consumer group that forgets and claims entries, and acknowledges each in a script with a write to another shard | No entry is new or acknowledged twice. At the end each is done once, pending or new | 121,966 entries |
| `WITNESSED` reads at any process, also a deposed leader or a twin | A confirmed answer is fresh | 91,788 confirmed. Another 18,810 were stale, and found too few witnesses |
| Reads by Skein's Rust client | None is older than an acknowledged write or an earlier read | 2,419,997. Those with witnesses were not counted apart |
| `TTL`s of two shards, as they change | None is short, and a key stays gone. Without faults or moves, the answers fit one order | 134,367 pairs |
| Restores | Each fits the order as one read during its backup. A token near that moment is `COMMITTED` just if its writes are there, and a resend applies it at most once | 12,304 tokens |

To show that the new checks can fail, one round counted items twice, asked too much of reads and lifetimes, and gave backups a later time. Each check failed.

## What failed

1. **The cluster that `skein restore` made served while it was still empty,** between its start and the step that closes it. A client that kept trying its port got nil for a saved key, and a resent token ran again, with another answer.
   The restore then refused to go on, in 11 of 11 tries. Fixed in 2f18ae8e.
2. **A running `move` or `remove-shard` did not learn of successors.** Once one led its shard, the command failed with "shard 1 has no leader". A repeat worked. Fixed in 32fc7fca.
3. **A new node denied the cluster's level.** Just after its start, it answered a group's read with "the cluster is at level 1", although level 2 had been finalized. That was seen twice after an `add-shard`, and once 0.8 s after a learner had been started. Fixed in be64d622.

Short scripts showed the first two, and show them no more. The third is rare in the record, so its absence there proves little. It has [a directed test](bugs/new-node-denies-the-clusters-level.md).

## Faults of the recorder

Another model checked the first two corrections, and asked for the cut in the third. The fourth and fifth had no such check. It judged the sixth weaker, so that was undone. Four rounds that were run again after a correction are counted once.

- It could take a witness's answer to an earlier question, from a connection on which reads had piled up. That gave one alarm of a stale read. In a round of 120 cuts and pauses of leaders it gave 84, and with separate connections none.
- It judged 4ed77cb2 by today's meaning of `REQUIRE`. It now uses each program's own.
- It expected the healer to replace a server that only its peers had lost. That stage now pauses the server, and the stage of `replace` cuts it off.
- It left one such server cut off for good, and took the writes in doubt there for a hang. It now stops that server.
- Three rounds gave `rebalance` an illegal rate, and so did not rebalance.
- To get past the first bug, most restores on the first two builds got their resends only once the cluster had closed. Later ones got them from the start.
- One probe expected a refusal from a node that `skein restart` was just stopping. That check is unchanged, and its round counts as failed.

## Each promise

| Result | Promises | By |
| --- | --- | --- |
| Held | P1 to P9, P19 to P29, P32, P33, P35 to P41, P47, P74, P83, P88, P94, P95, P97, P102 | The record. Old disks stay within the tolerance. A loop device has no cache of its own |
| Held | P86, P104, P108, P116, P117, P127, P129, P135 to P139 | Its additions, and the stages |
| Held in part | P30, P31, P34, P42, P43, P79, P81, P89, P90, P96 | Only the record's commands, clients, stops and seals. It does not see which scripts had a decider |
| Held in part | P50 to P52 | Writes commit within 15 s beside failed shards or a failed minority |
| Held in part | P59 | No node exited without cause |
| Held in part | P75, P77, P78, P99 to P101 | One script for each |
| Held in part | P76, P140 | Two keys at a time |
| Held in part | P70, P131, P132 | No revoked key was tried |
| Held in part | P105, P109 to P111 | Local clusters and folders only. A following backup may lag by 3 s. No deadlines were compared, and no restore was interrupted |
| Held in part | P126 | No real previous release exists that can run beside this one |
| Held in part | P133, P134 | Local clusters only, so without `skein spare`, zones or the healer's limits |
| **Broken** | P12, P44, P46, P48, P49, P53, P54, P58, P61 | [The known issues](../docs/known-issues.md) |
| Not checked | P10, P11, P13 to P18, P45, P55 to P57, P60, P62 to P69, P71 to P73, P80, P82, P84, P85, P87, P91 to P93, P98, P103, P106, P107, P112 to P115, P118 to P125, P128, P130, P141 | Among them are the feed, pub/sub, exports and `restore --until`, which have [older results](promise-check-earlier.md) |

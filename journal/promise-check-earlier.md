# The earlier checks of the promises, up to eaf7099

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

## Each promise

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

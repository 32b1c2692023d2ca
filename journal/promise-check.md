# The check of the promises, at 04944fb

Somebody who wrote none of the code checked [the 73 promises](promise-list.md) on release builds, with each node a process on one machine. **No lost write, wrong answer or exit was seen.**
Seven promises were broken, all by delay or refusal, and two were not checked. An eighth, P61, is known to be broken on slow links. The other 63 held, some only in the part that the table names. At 499dc03, 52 were broken. Commits after 04944fb are not covered.

## What was run

Fixes landed during the check, so it covers three builds.

| | 33478eb | 748397c | 04944fb |
| --- | --- | --- | --- |
| Recorded rounds of a minute or more | 28 | 19 | 17 |
| Recorded requests | 272,890 | 133,126 | 149,358 |
| Rounds that failed, all explained below | 1 | 2 | 2 |
| The known bugs' scripts, and three checks | 84 held, 20 broken, 7 not staged | 12 of those 27 again | 102 held, 7 broken, 2 not staged |
| `skein check` | clean: 454 faults, 37,363 commits | clean, with five replicas: 186 faults, 11,149 commits | clean: 200 faults, 30,095 commits |

The *record* comes from a recorder and checker that share no code with Skein, and are not in this repository. For each group of keys it looks for one order that gives every reply.
Its rounds had 3 and 5 replicas and tolerances 0 to 2, and 17 were locked. Of the 555,374 requests, 30,619 lost their reply and 142,134 were refused. There were about 4,400 faults and operator's actions:
kills, pauses, cuts, hung, damaged, empty and old disks, wrong clocks, replacements and twins. The *scripts* are those that first showed the [known bugs](bugs), and are not in this repository either.

Random faults had found none of those bugs, so the recorder was given the requests and faults behind them:

| Added | How many |
| --- | --- |
| `WATCH` of a key that came and went; of one left alone; refused itself | 8,522; 1,444; 297 |
| Watched blocks resent after `REFUSED`; after `NOSCRIPT` | 5,690; 3,301 |
| Writes without a token that were resent after a refusal | 10,768 |
| Writes without a token that were abandoned, also at paused and cut-off nodes, and overwritten 3 s later | 33,764 |
| Scripts over a limit; just under one; with random numbers | 1,072; 354; 18,846 |
| Answers to `KEYS`, `DBSIZE` and `RANDOMKEY` while one key moved between shards | 11,852, 5,056 and 5,639, beside 18,512 moves |
| Restarts beside dead peers, with a true statement; clones that served; late volumes | 24; 37; 38 |

On 499dc03, three minutes of this report missed watches, half-seen moves, abandoned writes that land late, and repeated random numbers.
The limits and the added faults found nothing there in that time, so they are not shown to be able to fail.

## What failed

- **Two new bugs,** both also in 499dc03: [a first read is refused late](bugs/first-read-is-refused-late.md), and [goodput collapses with total order](bugs/total-order-goodput-collapses.md). The second failed four rounds.
- **Six known bugs still showed,** and the table names them. `reconnecting-clients-never-get-an-answer` showed in three runs of three, one of them at a raised priority, but never on a quiet machine.
- **Starvation.** Builds kept the load average between 85 and 360, on 32 cores. `burst-of-large-writes-never-ends` failed or was not staged three times, and `script-error-rests-on-a-guess` three times of four, with refusals and no wrong answer.
  Both held at a raised priority, and in one comparison under that load 499dc03 refused the second about as often. So they count as held. Four scripts of bugs that were fixed already failed or were not staged on 33478eb, and held on both later builds.
- **One fault of the check.** A round failed because a shard served without a majority. But the paused node had been continued: the recorder's shell had exited, and the kernel sends SIGHUP and SIGCONT to an orphaned process group. The node logged that SIGHUP.

## Each promise

| # | Checked by | Result |
| --- | --- | --- |
| P1 | Record, scripts | held |
| P2 | Record (no acknowledgment while most disks hang), power cuts, script | held |
| P3 | Record. Clients cannot see timestamps | held |
| P4 | Record, power cuts | held |
| P5 | Record, scripts | held |
| P6 | Record (within the tolerance), scripts | held |
| P7 | Record (37 clones served), script | held |
| P8 | Record, scripts | held |
| P9 | Record, scripts | held |
| P10 | Scripts | held |
| P11 | Scripts | held |
| P12 | Record, scripts | No damage was served. Repair is **broken**: `one-bit-on-each-replica-after-crash`, `large-damage-is-never-mended`, `last-live-copy-damaged` |
| P13 | Script | held |
| P14 | | not checked |
| P15 | The scripts for full disks only; no full disk under the record | held in those |
| P16 | Script | held. Mixed tolerances were not checked |
| P17 | One run, script | held |
| P18 | One run, script | held |
| P19 | Record, scripts | held, now also for `KEYS`, `DBSIZE` and `RANDOMKEY` |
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
| P33 | Record, script | held |
| P34 | Record (lateness only between faults), scripts | held |
| P35 | Record, scripts | held |
| P36 | Record, script | held |
| P37 | Record, scripts | held |
| P38 | Record, script | held. `EVAL` in place of `EVALSHA` was not checked |
| P39 | Record, scripts | held |
| P40 | Record, script | held |
| P41 | Record | held |
| P42 | One run, with 3,000 commands | held |
| P43 | One run of three stops; record | held |
| P44 | Record, scripts | **Broken**: `last-live-copy-damaged`. Otherwise held, but for the overload of P46 |
| P45 | Record (restarts beside dead peers, and beside lost disks), scripts | held in those cells. The others were not checked |
| P46 | Record, scripts | **Broken**: `passing-read-error-never-heals`, `large-damage-is-never-mended`, `one-bit-on-each-replica-after-crash`, `reconnecting-clients-never-get-an-answer`, `total-order-goodput-collapses` |
| P47 | Record, script | held |
| P48 | Record (3 s), one run, scripts | **Broken**: `first-read-is-refused-late`. Later refusals took under 100 ms |
| P49 | Record, scripts | **Broken**: `pipelined-neighbour-locks-a-healthy-key`. The script of `read-of-expired-keys-blocks-writers` no longer stages its case |
| P50 | One run: two shards commit while all of a third is dead | held |
| P51 | Record, scripts | held. The bound of 1 to 3 s was not checked |
| P52 | Record, scripts | held |
| P53 | Script | **Broken**: `last-live-copy-damaged` |
| P54 | Scripts | held |
| P55 | One run of four restarts | No request failed. The longest took 78 ms, against 68 ms without restarts, so 20 ms could not be checked. Nor was a replacement |
| P56 | One run, script | held. The second before a disconnection was not timed |
| P57 | | not checked |
| P58 | Record, scripts | **Broken**: `reconnecting-clients-never-get-an-answer`, `total-order-goodput-collapses` |
| P59 | Record, scripts | held |
| P60 | Scripts | held |
| P61 | Script | held in it, but 250 ms was not checked. `large-write-on-slow-link-delays-others` is known to break it, and was not run |
| P62 | One run of six cases, script | held |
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

# A model's check of reads without the log, sites and rights

Status: done.

A model that wrote none of the code read each change below, and tried it on real processes. **It found no loss, and no break of strict serializability.** It found one outage and one small wrong answer, and both have a fix.
The builds were optimized, from 2872b213 to d6f2851c, and some were of unmerged branches. The machine's load was 40 to 190 on 32 cores, so the runs are thin, and say nothing about latency.

## What failed

1. **With `--lead-zones a,b`, a cut between a and b shut out a's clients.** Complaints took the leaders to c, which all could reach, and 2 s later their ranks took them to b. A node at a was then refused for its own shard for the rest of the run, 28 s, in two of two runs.
   Without lead zones no gap was over 2.4 s. The leader had asked only whether the better follower was well. Since dc4ae1cc that hop is gone, in two runs. A follower that is cut from its own leader is still refused until another shard's node complains.
2. **`COPY` dropped fields that the same block could see.** Fields that end close together are removed together, and were seen up to 66 ms late. Meanwhile `HKEYS` showed seven and the copy had two. That was found before it was merged. The manual now states the delay, and 5769329e has the copy keep them. This check was not repeated on that.

## The record

[The record](promise-check.md) ran for 88 rounds, of which 28 were on 2872b213 and 12 on d6f2851c. All held, apart from [faults of the check](#faults-of-the-check). The last twelve had 59,491 requests, 6,245 reads of ledgers and 55 restores.

- **Carriers, pacing and steal** were forced on in most rounds, by the switches and a false `/proc/stat`. Eleven rounds were aimed at carriers, with 47,000 urgent parcels and 31 replacements. Only 2,000 parcels were patient, since a starved follower is shunned.
- **Hot sales and batches** met moves, failovers, flushes, lifetimes, backups and the feed. Each sale must also give its client's reply when the sales are run in the feed's order.
- **Reads of several shards** met links with uneven delays, sparse writes and locks with lifetimes. In a *ledger* each writer adds to its own bits of some counters, so values, real time and pipelines form a graph that must have no cycle.
- **Nine rounds upgraded from 0.3.0** amid faults, with nodes that went either way. Others lost whole sites, or unsynced writes.

A build that ignored writes since a read's watermark was caught in one round of 25 s. A falsified record was caught in each of 19 ways. A liar was caught for eight of ten kinds of lie; an ignored `WATCH` and a key that never expired were each tried once, and not noticed. The check of the feed's order was never made to fail by itself.

| Promise | Source | Judged by |
| --- | --- | --- |
| An acknowledged write is on a majority of disks, and stays | Promise 1 | Marks read after a crash of all nodes; bad disks; power cuts; hung disks |
| One order explains all replies, keeps real time and each connection's order | Promise 2 | The search, also for databases, hot sales and batches of scripts |
| Reads are fresh, also those of several shards | Promise 3 | The search, and ledgers |
| A refusal applies nothing; a token runs once, and `OUTCOME` and `WITHREPLY` repeat its answer | Promise 4 | Marks, resends and old tokens |
| An abandoned write does not land late | Promise 4 | One script, without faults |
| A shard with a majority serves, one without is refused, and others go on | Promise 5 | **In part:** within 15 s and 3 s, not the stated times |
| Losing one of three sites loses nothing, and writes resume | Sites | As the last; gaps were timed by a script |
| No key expires early or comes back | Expiry | The search. Lateness only between faults |
| Databases are apart; `MOVE`, `SELECT` in a script and `FLUSHDB` are atomic | Databases | The search |
| A full `SCAN` has each lasting key once | All keys | 300 fixed keys, in database 0 |
| Pops, streams, groups and channels lose and repeat nothing | Commands | A log that is written beside them |
| The feed has each transaction whole and once, in a serial order, and resumes | The feed | Its replay equals the export. Sales give their replies in its order |
| A backup is one moment, with its tokens | Backups | Up to five restores a round, from folders |
| Moves, resizing, replacements and the upgrade from 0.3.0 change no answer | Runbooks | They run amid the faults |
| No node exits by itself, and no request hangs | Promise 5 | After each episode |
| Rates, 3 or 5 message delays, genuineness, convoys, full disks, S3, the healer, forced recoveries | The requirements, the manual | **Not judged** |

## By script

| Check | Result |
| --- | --- |
| The 23 scripts of the bugs of 0.3.0, on 2872b213 | 22 held. One counted 5.7 to 6.6 delays for a pipeline on 20 ms links, three times, where it allows 5.6. On 80 ms links it counted 5.2, so the load is the likely cause |
| A restricted user sends 55 commands alone, in scripts and in blocks; flushes, feeds, exports and a backup | No other user's key was shown or changed |
| 2,800 fields with lifetimes, most of them through moves and failovers | None went early or came back. A restore, an import and the feed's copy in Redis were equal |
| `skein lead` by two operators, at level 3, in an outage, and through replacements, resizing and restarts | The choice was kept |
| A site is powered off, or cut off with five replicas, once each | The others had no gap over 1.5 s |
| Two balancing healers, nine hot keys and two killed nodes, once | The keys were spread, and each count was exact |

## Suspicions that came to nothing

| Suspicion | Why not |
| --- | --- |
| A read without the log finds a key expired that was alive at its moment | A due key is first deleted through the log, which is a write |
| A slot leaves and returns between a watermark and the read | Its arrival counts as a write of every key |
| A chain of loans uses up a stream's ids | Such a stream is not lent |
| A restricted feed misses `FLUSHALL`, or a restricted admin can send it | The feed shows it, and the admin gets `NOPERM` |

One remark comes from reading only. Since 30d677e2 a new leader skips an inherited, lendable part whose verdict it contradicts, even without a forced recovery. So a bug in loans could leave half a transaction where it would have stopped the shard. The check now fails on that line in a log.

## Faults of the check

No other model has reviewed these changes.

- The search ran out of time on three groups, in two rounds. It now tries the feed's order as a guide, which cannot make a wrong history pass, and both records then held. Reads beside lifetimes now use only strings.
- A feed was started 9 ms after all nodes had been killed, and ended. One that fails to start amid faults is now started again. That round counts as failed.
- `skein lead` waited for leaders that the false steal kept away, which passed for a hang. That round counts as failed too.
- The first copy in Redis applied the fields' deadlines itself, and so lost those that were later made to persist. The feed's page now warns of that.

## Not tried

Whatever came after d6f2851c, which includes keyspace events and the merged form of the fields' lifetimes. Also the audit log beyond two lines, `skein-grow`, witnesses, total order, forced recoveries, full disks, S3, more than 12 shards, and restricted users during an upgrade or at a hot key. Huge pages may not have come into use. Rights and the fields' lifetimes are not in the record.

## The check after the last changes

It ran on a release build with all the code of 854128f6, beside CI, while the host took up to half of the machine. **It ended with BROKEN,** and was not repeated. Of twelve rounds with 54,206 requests, nine held, as did both scripts. Both alarms were [later staged](checking-0.4.0.md#the-two-alarms-of-the-last-check).

| Round | What it said | A model's reading of the record |
| --- | --- | --- |
| Flushes, seed 906843 | No order explains a `KEYS` that found nothing | It went to the cluster port of an added shard, where `KEYS` [covers only that shard](../docs/commands.md#cluster-mode-clients). The recorder means to keep `KEYS` off those ports, and the other 17 were. The record was not checked again without it |
| Everything, seed 906837: 2 × 5 with moves and resizing | The feed's replay has a key that the export lacks | Its TTL ended about 125 s into the round. The feed was stopped at the last write, at 121 s, and the export was taken between 124 and 131. The replay ignores deadlines, so the recorder seems to be wrong |
| Upgrade, seed 906838 | Two searches for an order ran out of time | Undecided |

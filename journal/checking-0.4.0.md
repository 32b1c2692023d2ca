# A model's check of 0.4.0

Status: done.

A model that wrote none of the code extended [the record](promise-check.md), read the late changes, and staged its suspicions on real processes. **It found four bugs in fields' TTLs, of which two stopped nodes, and one in a benchmark's tool.**
No release had any of them. The four are fixed, and their scripts then held. **On the final build, f9c0a53c, all 16 rounds and 20 scripts held,** each at its first run. It had five cores of a machine whose load was 25 to 105, so the runs say nothing about latency.

## What failed

| Fault | Build | Cause | Found by | Since |
| --- | --- | --- | --- | --- |
| [A hash refused everything for good](bugs/large-removal-of-fields-fails-for-ever.md), even `DEL`, and its shard's active expiry stopped | 50e253c8 | A removal of due fields went by an estimate, and passed the cost limit. It took 6,000 of 200,000 long fields, and a key's name of 200 bytes | Reading | Fixed in 7504993f |
| [A hot sale stopped a shard](bugs/revised-write-meets-a-due-field.md) at a verdict mismatch, within 50 sales and without any fault | 7504993f | The decider moved a lent `HSET` onto a field that had ended but was still stored | Reading | Fixed in 3e4f98cf |
| One pipeline of scripts with `REQUIRE … FIELD` aborted its node | 7504993f | The node certified a read at time 0, when the field was alive, and lacked its page | The record | The same |
| `EXEC` gave null although the field had ended before the `WATCH`, 20 times of 20 | 7504993f | The later removal changed the version | The record | The same |
| A replica that starts on an empty disk lacks what `skein-grow` wrote, while the log is still whole | 50e253c8 | The rows lie beneath the log, and it takes no snapshot. With 450 MB written first, it does | Staging | Its help says so |

Three came from one change, which let a field stay stored after its end. Each broke code elsewhere that had relied on the old rule.

## The two alarms of the last check

[That check](checking-reads-and-sites.md#the-check-after-the-last-changes) ended with BROKEN. Its records are lost, so both cases were staged anew. Each gives the old alarm, on a cluster that is right.

| Alarm | Staging | Result |
| --- | --- | --- |
| A `KEYS` found nothing | Eight clients list keys beside flushes, moves, and a shard that is added and removed | The added shard's cluster port always gave none, as its share is empty. The founding shards' ports gave exactly their shares, and every ordinary port all keys of one moment |
| The feed's replay had a key that the export lacked | 600 keys and fields end before the feed stops, between that and the export, and later | The replay had 124 more, all of which ended in between. Resumed from its cursor, the feed showed each as expired, and each key once |

## The record

It now has databases, fields' TTLs, keyspace events, reads of several shards over uneven links, and crowds of sales that form chains of loans or name keys after their seats.
Reboots undo unsynced writes, and some rounds start on 0.3.0, roll forward, back and forward amid faults, and finalize.

| Build | Rounds | Requests | Result |
| --- | --- | --- | --- |
| 50e253c8, release | 32, with 3 upgrades | 592,264 | 28 held. Four had [faults of the check](#faults-of-the-check) |
| 7504993f, debug | 4 | 38,427 | Three were broken, by the two bugs above |
| 11ee2d57, debug | 5, with 2 upgrades | 107,828 | Held, with the needless null allowed |
| 3e4f98cf, debug | 14, with 1 upgrade | 201,375 | Held, without that allowance |
| 25bb4933, debug | 5, with 1 upgrade | 62,823 | Held |
| **f9c0a53c, the release** | 16, with 1 upgrade | 337,685 | Held |

It judges what [the last one did](checking-reads-and-sites.md#the-record), but for sites, late writes, `WITHREPLY`, and forced carriers and pacing. Promise 5 is judged within 15 s and 3 s, not the stated times.
A keyspace event must have a cause in the feed, in order and once. The record does not ask whether one was lost.

### Can it fail?

| Planted | Caught |
| --- | --- |
| `HSET` keeps a field's TTL; a copy loses its fields' TTLs; `FLUSHALL` spares other databases | Each in its first round of 15 s |
| A read without the log ignores writes since its watermark | **Not at first.** With uneven links and sparser writes, in six groups of one round |
| A decider ignores the order of a chain, and its lender skips what does not fit | **Not at first.** With leaders that fail in turn, in one round of two |
| Power cuts undo the log's synced writes | **Not at first.** Once half of the rounds ended with a power cut of all nodes, as a shard that no longer served |
| A liar between clients and cluster, with five new kinds of lie | Each kind, though not each lie. Two ignored `WATCH`es went unnoticed |
| A falsified record | In each of 21 ways |

Of the scripts below, only those that found a bug have been seen to fail on the product.

## By script

The figures are from the first runs. All but the witnesses' script ran again on the final build.

| Subject | What held |
| --- | --- |
| Fields' TTLs | Some thousand random pipelines, blocks and scripts gave Valkey 9.1's replies amid moves. The feed's copy, a restore and three imports had the same deadlines. Fields that ended between a backup and its restore left the others' deadlines alone. A field that had just ended looked absent in 220 cases |
| Keyspace events | Of about 2,500 a run, none was lost, early or repeated through moves, resizing and restarts. Restricted users heard only of their keys. Level 3 sent none, stored no field's TTL, and could go back to 0.3.0 |
| Small sets with large ones | 2,200 requests gave Valkey's replies with up to 300,000 members, and 1,148 blocks saw one moment while members moved |
| Joint batches | 60 clients with three users, two databases, declines, lost replies and one token on two connections each got their own answer, through failovers. That their scripts shared batches was not counted |
| `PTTL`s of several shards | Time never went back along a pipeline or a key's counts |
| Saved filters and checkpoints in a lull | No key of a million was missed after filters were damaged, swapped or put back, after a stay on 0.3.0, or after a copy whose senders restarted. Bursts survived kills in their lulls |
| HyperLogLogs, `NOVALUES` and `WITHSCORE` | Valkey's replies and counts, through moves, failovers, the feed, a restore, imports and `DUMP`. Damaged strings stopped no node |
| Nine shards on five cores | 2,501 transfers counted once each, through failovers |
| Witnesses | **Weak evidence.** A deposed leader gave no answer in eight tries. The late change only says when clients should use them |

## Can a skipped loan leave half a transaction?

Since 30d677e2 a lender skips a lent part whose verdict it contradicts, if it has inherited the part or has lately refused another loan. No forced recovery is needed for that.
It takes a second bug to cause the contradiction, and none is known now. No node skipped a part in any round above.

But the rule turns such a bug from a shard that stops into half a transaction, with only a line in the log. The sale on a due field was such a bug, though it was only seen to stop the shard. The planted one was skipped, and no order then explained its replies.
Skipping only after a forced recovery would be safer. That needs the decider's origin in its decision, which [was not built](bugs/lender-stops-after-a-forced-recovery.md#attempts-that-failed).

## Faults of the check

No other model has reviewed these changes.

- It did not expect `del` after the end of a hash's last field, which Redis sends too. The same record then held.
- Twice it compared a restored backup with fields that had ended since. One record held without that read. The other was not checked again.
- A feed was started 2 ms before all nodes were killed, and ended. Such a feed is now started again, and must still reach the last write. That round counts as failed.
- Several scripts first failed by their own mistakes, such as wrong ports, a `CLUSTERDOWN` of a leaving shard taken for a listing, a removal that flushes had cancelled, and a setup that was too slow.

## Not judged

Rates and message delays, full disks, S3, sites, the healer, forced recoveries, the audit trail, the folders of levels 1 and 2, and power cuts that undo changes of folders.
Nor was a reboot that sets a shard's time back staged, since all nodes shared one machine's clock.

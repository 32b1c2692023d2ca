# Backing up beside a shard that is down

Status: current.

## The problem

A backup's changes are one merged order of all shards. So [nothing was saved while one shard was down](bugs/backup-saves-nothing-while-a-shard-is-down.md), which is the likeliest prelude to a restore.

## The choice

When its chain has stood still for one save, a following backup copies its merge. The copy waits for no shard, and what it reads is saved unmerged, as a **tail**. The chain is as before, and the tail ends once the chain has passed it.
A restore sorts the tail by timestamp. It keeps a transaction if each of its shards has recorded it, and it has used no key that an omitted one has written.

### What can be proven

- The tail has each shard's log without a gap, up to some block. A shard delivers conflicting transactions in the order of their timestamps. So whatever a transaction has read from is in the chain or the tail.
- Adds pass each other, but only if no condition's answer depends on which of them commit.
- A shard that a transaction has only read records a receipt. If that is missing, the transaction may have read an unsaved write, and is omitted.
- A transaction in doubt holds its keys, so nothing in the log depends on it. It does hold back the resolved timestamp, which is why the tail cannot use that.
- A script's `KEYS` counts as reading every key of its shard. A flush uses and writes all keys of its databases, and [a move changes none](bugs/flush-in-an-outage-ends-a-shards-tail.md).

### What cannot

- A client may read from the lost shard, and write the value elsewhere in another transaction. The restore then has the second without the first. `--until` gives the last moment of all shards for those who need that.
- A batch of pipelined commands is one transaction here, and so is a shard's expiry of many keys. One omitted member takes the others with it.
- A transaction that only adds to a counter is omitted after an omitted add, since the log does not say whether it has tested the counter. So a hot counter with one omitted add takes all later sales with it.

### Reads

The change log did not say which keys a transaction had read. From level 5 each change and receipt has a 32-bit hash of each key that it has used and not written. That goes under a key of no slot, which all readers pass over, and restricted users do not get it.
A collision only omits more. Below level 5 a change counts as using every key of its shard.

| Option | Objection |
| --- | --- |
| Only shards, which the log named already | Under load a shard dies with some transactions whose other parts are saved. One is enough to end each healthy shard. Three runs had 4 to 9 incomplete transactions, some from the backup's own end. |
| Slots in place of keys | It needs no hash, but unrelated keys share a slot, and a numbered database is one. |
| Always save shards by themselves | It changes the format of every backup, and every restore would have to merge. |
| A restore that asks for the tail by an option | The default would lose acknowledged writes, at the moment when nobody reads the manual. |

## Figures

Three shards of three replicas ran scripts from eight clients, on two cores of a busy machine. Each script copied a value between random keys, or drew from a hot counter. Shard 2 failed, and the backup was killed 7 s later.
Three clients kept to keys of their own on the healthy shards. The other five shared 200 keys on each shard, and three of them used shard 2.

| Shard 2 | Own keys: lost of acknowledged | Oldest of those | Shared keys: lost of acknowledged |
| --- | --- | --- | --- |
| Killed | 7 of 476 | 0.17 s | 19 of 510 |
| Paused | 6 of 358 | 0.19 s | 12 of 384 |
| Two replicas paused | 10 of 394 | 0.16 s | 10 of 407 |

No restore had half a transaction, a copy without its source, or a gap in the tickets.

A change grows by 3 bytes, and 4 for each key that it has only read. That and the hashing happen only while somebody reads changes. An ordinary backup writes no tail, and a restore makes two more requests.

## Wrong guesses

My first restore took the run's last tail. If the backup is still running, that can begin after the head which the restore has read, and leave a gap. Each tail now says where it begins.

## What is left

- No backup can start while a shard is down, since a cursor has only one hash of all shards' origins.
- A restore uses only the tail of the latest chain's last run. If a shard fails within a second of a new base or of a second backup to the same place, that can be another run than the one which goes on.
- Up to 500,000 transactions wait in memory for their other parts. If one shard's reader is over 250,000 behind the others, whole transactions can be omitted.

# What each release added and fixed

Status: a record. [The changelog](../CHANGELOG.md) keeps each release's upgrade steps.

## 0.4.0

### New

- `skein heal --balance` [relieves a hot or filling shard](../docs/operations.md#growing-and-shrinking) unattended.
- Nodes [log admin commands and failed logins](../docs/security.md#the-audit-trail). `skein init` says when `rollback_tolerance = 0` is right.
- [A hash's fields can expire](../docs/commands.md#expiry) (level 4), and imports keep their deadlines. The feed marks expiries, and [keyspace events](../docs/commands.md#pubsub) announce them.
- `PFADD`, `PFCOUNT`, `PFMERGE`, `HSCAN … NOVALUES`, and `WITHSCORE` for `ZRANK` and `ZREVRANK` (level 4). The feed shows a change of a HyperLogLog as a `set` of its whole string.
- [A user can be kept to some keys, channels and databases](../docs/security.md#sharing-a-cluster) (level 4), and `skein status` shows each user's load.
- **[Three sites](../docs/sites.md):** `skein lead` and `--lead-zones` place leaders, or drain a host's leadership (level 4). Timers follow the distances between zones, and `skein up --sites` rehearses their loss.
- A read of several shards, such as an `MGET`, [writes nothing to the log](../docs/multicast.md#reads) unless its keys are hot (level 4). It is two to three times as fast.
- `REQUIRE … ELSE name` [names a decline](../docs/commands.md#else-name), and `OUTCOME … WITHREPLY` gives the reply that a token has saved (level 4).
- A sale on a popular train [stays fast](../docs/scripts.md#making-it-fast) even if it reads its wallet. At level 4 it stays fast even if it writes its seat to another shard or to a shared outbox, takes a fare that depends on the seat, or has a second popular leg. So do `LMOVE` and `BLMOVE` across shards.
- Blocks with scripts and tokens [share a connection's rounds](../docs/scripts.md#making-it-fast), and so do scripts and other commands (level 4). One connection that pipelines its sales makes about 4,000 a second on 1 ms links, where it made 135.
- Scripts that [wait in line](../docs/scripts.md#making-it-fast) share turns. If a shard fails during a turn, [all of its scripts wait](../docs/promises.md#5-unavailable-means-delay-or-refusal). On quick links, a pipeline's `PTTL`s of up to four shards share a round (level 4).
- On databases 1 to 15, a request without a token [waits through an outage](../docs/commands.md#waiting-through-faults), and is not refused.
- **[Databases 1 to 15](../docs/commands.md#databases),** each on one shard, with `MOVE` and `COPY … DB` (level 4). Backups, exports and the feed keep them. So does `skein import`, which has the new option `--into-db`. The Rust client has `with_database`.
- Where each node has its own host, a busy leader's followers [carry some of its packets](carriers.md) (level 4). Followers then connect to other shards' followers, and a shard that fails can leave [a few more keys locked](../docs/promises.md#5-unavailable-means-delay-or-refusal).
- On one machine, 9 to 100 shards that outnumber the cores run in Linux's `SCHED_BATCH`, without huge pages. `skein bench` no longer runs out of open files with plain clients.
- Over 100 shards on one machine take 30% less CPU at a light load. A paused leader among them is replaced 45 ms later.
- A cluster that keeps its machine busy [batches more](pacing-by-load.md), for a sixth less CPU and 3 ms more at the median. Nodes no longer pause once a minute. Busy ones use [huge pages](huge-pages.md), and about 250 MB more.
- Replicas [apply](cheaper-appliers.md) transactions that only test, set and add with a third less CPU, except while the feed or a backup follows.
- A replica is rebuilt by one copy, however long that takes, and a full store starts sooner.
- A store saves a burst of writes after 200 ms without a write, where it waited 10 s. So a bulk load is flushed before the next load begins.
- A store of many small rows reads far less for a lookup or a `SCAN`, keeps to its `memory`, and resumes its scrub after a restart. Tables grow by about 1%.
- `skein bench --history` and `--cache` measure [a full store](../docs/benchmark.md#a-full-store). Nodes export their stores' read calls, keys and runs.
- `skein bench --waits` writes how long each phase of each booking took, and `--rest` pauses between the loading and the sale.

### Fixed

- A write without a token could overwrite a later one after a failover, if a block in the same pipeline [had a token](bugs/token-of-one-block-excuses-its-pipeline.md).
- A key could be seen for a few milliseconds after its TTL had ended, if its leader's thread [lost its core](bugs/preempted-turn-serves-at-an-old-time.md).
- `add-shard --count` could overwrite another operator's addition, removal or eviction, and so make two shards of one number. During the upgrade it needs one leader that runs this release.
- A write without a token could overwrite a much later one after an outage, if another of its shards had a fast clock. It could also land late after a pause of its whole shard.
- The feed and `restore --until` could put a key's creation before a script whose `KEYS` had not found it.
- With many slot ranges, `SCAN`, `KEYS`, `DBSIZE`, `move` and `remove-shard` were up to 60 times slower than with few (level 4).
- `PUBLISH` and `PUBSUB` count the subscribers of all nodes, so socket.io's `fetchSockets` finds all clients. Scripts and blocks with tokens can call `PUBSUB` (level 4).
- A script on a hot key no longer waits in line because it ends with a write to another shard, such as `RPUSH`. That made it up to 18 times slower.
- A page of `SCAN` that passes from one shard to the next no longer exceeds 8,000 keys.
- A script can pass `-0`, or a whole number of 10^17 or more, where a command needs an integer.
- `skein replace --now --force` lets a live server answer its clients first, if its shard has a leader.
- The railway example raises its declines, so `OUTCOME` says `ABORTED` for them.
- A feed or a backup could take in half of a transaction if a shard went back to its folders from before level 3.
- A healthy cluster no longer refuses the end of a [long pipeline](../docs/commands.md#bulk-loads), as from `redis-cli --pipe` or BullMQ's `addBulk`. `bulk-load` is an ordinary name for a client.
- A pipelined blocking command is no longer refused before its timeout when another shard fails.
- A [pipeline's round](../docs/commands.md#pipelines) across shards takes five message delays and one sync, not nine and three. A long pipeline of scripts no longer locks healthy keys when a shard fails. A round's keys do stay locked if their shard changes leaders at that very moment.
- After a restore, `OUTCOME` said `ABORTED` for lost bookings, and their resends booked anew. A following backup now says when it is behind, and why.
- A listing that a store had cut short could restore an old backup. Backups to S3 failed on narrow links, and on buckets with Object Lock.
- A feed or a backup missed writes and showed halves of transactions if a shard was rolled back to before it gave slots to an empty one. It now ends before those. For that it waits up to 5 s for a shard without slots that is down.
- `skein import --scan` dropped jobs that `XNACK` had released, and files and `RESTORE` could refuse them.
- A name with a final dot passed for another host. A node stopped if `posix_fadvise` failed.
- After a planned change of leader, blocked clients, subscribers and writes that waited behind a script no longer pause until their node asks again.

## 0.3.0

A pipeline's round across shards took nine message delays and three syncs, not three and one. A block of several shards that gave a TTL of under about 12 minutes took one more delay. 0.4.0 undid most of the first, and all of the second.

### Fixed

| Area | Bug |
| --- | --- |
| Backups | One could verify and not restore, after `remove-shard` or with a large saved answer. A late upload could undo one. Backups and exports were dated after their cut. `--until` could include a slightly later write. A restore could end lifetimes early. `--until` could lack seconds of writes after an outage or a wrong clock. A wrong clock could take keys from an export, or make a restore pick an abandoned history. `--follow` offered moments that it lacked, and fell behind a slow store. A full shard could not be backed up. Restores and exports needed memory for a whole slot. |
| Feeds | They lost a cluster whose servers were all replaced, could miss a rollback, and dropped deleted pending entries. A recent cursor could be refused after replacements, or after a move (level 3). A brief lack of disk space ended cursors, and so could `heal` or overlapping removals. A crash during `remove-shard` could hang a feed. Feeds and backups overlooked the forced recovery of a newly added shard. After a rollback to copies made after their cursor, they took in halves of transactions (level 3, with two exceptions). |
| Imports | They accepted a stale replica or a cut export, and failed for some legal streams. They could copy a snapshot from before they began, or a Redis Cluster's deposed master. A scan failed for very many consumers (level 3). |
| Moving slots | A script that raised an error could commit. A pipeline's first command could get another's error, and `OUTCOME` deny a commit. A waiter could sleep on. The target could refuse writes with lifetimes. One slow step made a move start over. A shard that had missed a move refused its slots while their former owner was down. |
| Tokens | A resend after finalizing could show another key's value. A committed block could say `REFUSED`. A token could expire early. New ones were `EXPIRED` while wall clocks were ahead. A rejection from level 1 could name the wrong command; if it fits two, it now names none. |
| Blocking | A closed client could take an element. Waiters could use up a leader's memory, or get `WRONGTYPE` for another key. Those of a silent node delayed a queue. A blocked reader of streams missed an entry that was trimmed at once (level 3). Replacing a live server could lose popped elements. |
| Other answers | A message could pass for a reply. `PUBLISH` counted too early, or nobody in a contended script. A group's `lag` counted trimmed entries (level 3). `SORT` differed from Redis. A slow reader lost a stopping node's last replies. A suspended machine, or a write's wait for its turn, could end a lifetime early. `RANDOMKEY` never drew most keys of a large tag. A lifetime ran while its block waited for another shard. A script could not call `KEYS`, so Dramatiq never reran a dead worker's jobs (level 3). |
| Security | A removed user could keep a connection. A cancelled learner's key and a replaced certificate were still trusted. Another local user could take the folder of seals. Any local user had all rights on an unlocked cluster. A spare's key outlived its server. |
| Recovery | A forced shard could serve slots that it had given away. An abandoned folder could replace a damaged store. Files moved into a node's folder were deleted. After one shard's folders and clock went back, a write could be acknowledged and not applied (level 3). A forced start could revive a removed shard. Neither a forced shard nor a dead one without slots could be removed (level 3). One bad sector could stop a shard; tables now have parity. Forcing one end of a move could make both shards delete the moved slots. An abandoned folder could stop or shut out a node (level 3). `force-apply` could not pass a transaction that panics. In an idle shard, a store that was beyond repair could wait long for its replacement. |
| Stops and stalls | A planned stop could panic, or lose its seal (level 3), also to a peer's brief stall or its replacement. Publishing could depose a leader. Readers of one large value shut out other keys; such reads are now a quarter slower at saturation. Cold reads stalled event loops. A hung disk silenced its node. A lagging store closed connections. Deletes could stop a full shard (level 3). |
| Refusals | A failed shard locked the keys of pipelined neighbours (level 3). An isolated node stayed ready (level 3). A full shard refused small reads, and pops and new tokens (level 3). BullMQ's batches passed the limit on a script's operations (level 3). A block could not read back its `TTL`s. `total-order` lost goodput under overload. A key was refused for a doubt that had ended. A failed shard could be refused late, stop another's lifetimes, or delay other channels (level 3). Resends prolonged an overload; they now yield to new requests, by their `SENT`. A `WATCH` of a missing key failed after five minutes. Runaway scripts got other long ones refused. After a refusal, a pipeline's commands ran one by one. |
| Tools | `/safe-to-stop` overlooked a broken link, `replace` accepted an outdated folder, and `heal` ignored `--per-hour`. A power cut could undo what `init` or `replace` had written. `heal` left two dead of five, and took misspelt zones. A dead spare's claim blocked its shard (level 3). `rebalance` could fill a disk. `restart` failed while a shard was leaving, and a paused node held up `remove-shard`. `import`, `feed`, `bench`, `hot` and `stuck` used another cluster at their folder's addresses. `hot` overlooked pipelined keys, and `status` successors. Some interrupted commands could not be repeated. `replace` panicked if its shard was removed. |
| Rust client | `commit_as` could hang, and one `SELECT 1` failed all its clones. It could wait for a key's former shard, or lose a resized cluster while idle. |

## 0.2.0

### New

- The Rust client [reads in two message delays](../docs/multicast.md#reads) instead of four. For that it also connects to followers, unless you call `without_witnesses`.
- [Sampled traces](../docs/operations.md#skeinslowrequests) show where slow requests waited, in the metrics, the dashboard and `/traces`.
- [`skein move`](../docs/operations.md#moving-slots) moves slots between shards under load. [`skein add-shard`, `remove-shard` and `rebalance`](../docs/operations.md#growing-and-shrinking) resize a running cluster. Skein's client follows, and so needs nodes of this version.
- [`skein feed`](../docs/feed.md) and the Rust client stream every transaction. A locked cluster needs a user with the new role `backup`.
- [`skein backup`, `restore` and `export`](../docs/backups.md): online backups to a folder or S3, and restores of any moment.
- [`skein heal`](../docs/operations.md#healing) replaces dead servers from a list of spares. `skein node --join` fetches the config from a peer, and Prometheus finds nodes at `/targets`.
- SIGHUP [reloads users and certificates](../docs/security.md#changing-users-and-keys). Two passwords or authorities can overlap, and `skein issue-cert NODE` revokes the old key.
- [`skein restart`, `skein upgrade`](../docs/operations.md#restarting-and-upgrading) and `/safe-to-stop`. The status, `skein_node_info` and `skein_level` show versions, and differing settings or users.
- [`skein import`](../docs/import.md) loads an RDB file, JSON lines or a running server.
- `SORT`, `CLIENT LIST|KILL|UNBLOCK`, `SLOWLOG`, and `INFO`'s keyspace, memory, clients and stats. Plain `INFO` can now take 100 ms, so health checks should send `INFO skein`.
- [Blocking pops and `XREAD BLOCK`](../docs/commands.md#blocking-commands), and [pub/sub](../docs/commands.md#pubsub).
- [A release archive and a Debian package](../docs/deploying.md#packages), and an untried example for Kubernetes.
- [Streams](../docs/commands.md#streams) with [consumer groups](../docs/commands.md#consumer-groups), `DUMP`, `RESTORE`, `MEMORY USAGE` and `OBJECT ENCODING`.
- `io_threads` is now a maximum, and 4 by default. Raise it in a config that names 2.
- A leader near its limit carries more, and one collection loads two to three times as fast into an otherwise idle shard.
- `skein issue-cert --all` [renews certificates](../docs/operations.md#skeincertificateexpires).
- The log and `skein_leadership_transfers_total` give the reason for each leadership transfer. A transfer is quicker, and aborts no request.

### Fixed

- A backlog at a busy leader no longer keeps itself alive. Writes do not wait behind reads, and reads that keep coming far faster than they are served are refused at once.
- A leader that is only busy is less often taken for one on a slow machine.
- A growing log no longer holds up a commit while it prepares a file.
- Scripts that contend for a hot key and also use another shard commit in about their order of arrival, and no longer starve. So do those whose other keys have lifetimes.
- Fewer needless refusals: of reads of distant shards, of scripts that read a `PTTL`, and of cross-shard writes on slow disks.
- A hot account that is also read is seldom locked by the failure of another shard's leader.
- An abandoned write no longer overwrites later ones when its close is lost, or is only that of TLS.
- A script takes effect within about a second of the `TIME` that it read. If it spans shards, that costs three more message delays. `TIME` in a block is read at `EXEC`.
- A transaction that gives a lifetime and reads it back no longer shows more than is left.
- Expired keys no longer pile up. Writers that give lifetimes faster than they can be deleted are slowed.
- One `SCAN` no longer stalls after many deletions. It may return no keys, and calls after the first return up to 4,000 by default.
- A script that loops over 1,000 keys takes a few rounds, and one with many similar strings is no longer quadratic.
- A slow script of several shards no longer fails for want of a token when it has one.
- A volume no longer counts as lost because its node once started without it.
- Five replicas with slow disks or broken links find a leader. Leadership transfers back off if every leader stalls or is slow.
- A copy from `cjson.new()` has its own settings. `[[` inside a long string, `unpack` of up to 7,999 values, and corners of `struct` work as in Redis. A script's error names an unknown command.

# What earlier releases added and fixed

Status: a record. [The changelog](../CHANGELOG.md) keeps each release's upgrade steps.

## 0.3.0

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

# Corner cases that the manual leaves out

Status: current. [The manual](../README.md#manual) links here, and each line holds for 0.4.0.

Each fix used to add a clause to the manual. At 37,600 words, a model that tried Skein as a new user could not follow its sections on pipelines, expiry and blocking.
The manual now keeps what a user acts on. The rules below are as binding, but few users meet them.

## Commands

### Tokens

- A shard keeps a token for the longest `keep_tokens` among its replicas.
- A new token gets `EXPIRED` if the client's clock is over an hour behind, or if the leader's has been that far ahead since its shard was founded. If both were that far ahead for over an hour, this can last until real time catches up.
- `TIME`, `INFO` and the like abort a block with a token because their replies cannot be saved. A `SELECT` does because a resend would not find the token in the other database.
- The reply of `OUTCOME … WITHREPLY` may be an error or a null. It is an `ERR` if the token was saved before level 4, or if its block has over 32 KiB of `ECHO`s, patterns or streams' names.
- Errors such as `REFUSED`, `NOSCRIPT` and `NOPERM` may concern only a resend even when they are inside `EXECABORT`.
- If level 1 rejected a block with `XINFO GROUPS` or `XINFO STREAM FULL`, the reply to its resend can lack the command's number, as in a bare `DECLINED`. It can have a neighbour's number after a restore, or if its `SENT` was over 5 s ahead. The outcome is always right.
  Level 1 numbered such a block's steps differently, and [a token does not say](bugs/saved-rejection-names-a-neighbour.md) which level saved it.

### Refusals and connections

- A refusal is never `TRYAGAIN`, after which libraries would resend whole pipelines without their `WATCH`.
- If a `WATCH` itself was refused, `EXEC` gets `REFUSED`, and its resend gets `EXECABORT`.
- If reads keep coming far faster than a node can serve them, it refuses the excess at once.
- A connection stays open after an error, except for broken framing or an overlong inline command.
- A client that half-closes its connection still gets its replies, up to any command that blocks. Its writes are refused from 1 s after the close.
- A node reads 32 MiB ahead of a connection's commands, or only 1 MiB if it is short of memory.
- A client's id names nobody on another node, so there `CLIENT KILL` and `CLIENT UNBLOCK` answer 0.
- Once a long pipeline has waited 0.1 s, `INFO` and most `CLIENT` commands no longer end a round. They run after it.
- A round that writes to several shards takes five message delays, where a single command takes three.
- In a pipeline, a `SELECT` of another database waits for the commands before it. That of an `ASYNC` block ends with the block.
- On databases 1 to 15, a waiting node asks the client's machine each second, by a TCP keepalive, whether it is still there. A `PUBLISH` or `SUBSCRIBE` waits for the shard of its channel.
  In a cluster of one shard, being cut off looks like an outage, so a node without a leader closes its waiting connections after 30 s.

### Differences from Redis

- `SLOWLOG RESET` in a block acts as `EXEC` starts, however that ends.
- A node checks a `WATCH` on a missing key once a minute. If it cannot reach the key's shard for four minutes, `EXEC` may answer `EXECABORT`, or null under `ONCE`. `FLUSHALL` fails watches on missing keys too.
- Scores cannot be hexadecimal, and `-0` is stored as `0`.
- `MEMORY USAGE` estimates a key's stored bytes before compression, and ignores `SAMPLES`. `OBJECT ENCODING` names Redis's nearest encoding.
- A command with two errors may report the other one.
- `GETEX` does not accept a repeated option. A TTL past the year 292 million is shortened, not refused.
- `SPOP` and the other random picks are uniform, but not fit for secrets. `RANDOMKEY` is less likely to give a key if many share its `{tag}`.
- As in newer versions of Redis, `XREAD` takes `+` for the last entry, and `XSETID` refuses an id below a deleted one.
- A trim with `~` removes batches of up to 100 entries, so lengths can differ from Redis's.
- In a script, the time in the id of an `XADD *` is that of the run, up to 5 s earlier.
- Redis always serves a stream's reader that is blocked at the moment of an `XADD`. Skein tries to: a command that would remove the newest entry waits for that reader, for at most about 35 ms on links of 1 ms.
- The pattern `*` also matches the empty name of a channel.

### Consumer groups

- Idle times follow the shard's wall clocks. Unlike in Redis 7.0, `XSETID` and a change to a group count for `WATCH`.
- `lag` leaves out entries that were trimmed unread. It is null if the groups of a trimmed stream are together over about 64 MiB from its nearer end.
- If its group or key goes while an `XREADGROUP` blocks, it gets `NOGROUP`.
- Names have the limit of keys. Deleting a consumer or searching with `XPENDING … IDLE` among over a million pending entries can be too expensive. So can destroying a group with over 25,000 consumers.
- `XGROUP RESTORE key group consumer [SEEN unix-ms] [id unix-ms deliveries …]` makes entries pending, even deleted ones. `skein import` uses it.
- For lists that no reply can hold, Skein has `XINFO GROUPS key LIMIT offset count` and `XINFO CONSUMERS key group COUNT count [AFTER consumer]`. Those consumers come in the order of their creation, and start over if `consumer` has gone.

### Pub/sub

- A subscriber is disconnected after about 5 s in which its node cannot reach a channel's shard. If that node's peers cannot either, a subscriber with channels on other shards stays, and gets those.
- A subscriber counts from before the reply to its `SUBSCRIBE` until before the reply to its `UNSUBSCRIBE`.
- Nobody waits for a silent node. Its subscribers count for 5 s more, or about a second if its connections have closed. After lost packets, or while a leader is silent, a count can be half a second behind.
- A subscriber to keyspace events is also disconnected if a leader has written without knowing of it, as after 5 s of its node's silence. So it is if one transaction overwrites more than about 64 MiB on a shard. Only a name that begins with `__key` is owed them, and not the pattern `*`.
- A script's counts are from some moment during its request.
- `PUBSUB` asks the channels' shards. `PUBSUB CHANNELS` needs all of them, and fails above 8 MiB of names.
- Beyond about a million channels or 30,000 patterns on a shard, a new subscriber is refused and disconnected.

### `DUMP` and `RESTORE`

- `RESTORE` takes the payloads of Redis and Valkey, and ignores `IDLETIME` and `FREQ`.
- Skein's payloads need Valkey or Redis 5, and for a stream Redis 7, [with one exception](rdb-reader.md).
- `COPY`, `MOVE`, `RENAME` and `DUMP` take a hash with about 4,000 fields that have TTLs. Valkey cannot read the payload of a hash with such fields.

### Collections, TTLs and scans

- A difference reads only its first input in full. Unions, intersections and differences count two operations for each key.
- A large record counts once toward a transaction's cost, however many commands use it.
- A hash, set or sorted set refuses a new member if others whose names hash alike fill 1 MiB of its page, or if eight have the same 32-bit hash. That takes draining millions of additions in scan order, or crafted names in a collection from before level 5.
- `EXPIRETIME` converts a TTL by the shard's present wall clocks. A Unix time is kept as a TTL if it was given before level 5, or is after the year 2247.
- A shard counts on through its outage only if it has had a deadline for half a second, and one of its [five keepers](outages.md) has run on and answers within about 200 ms.
- Expired keys are deleted in the background. If that falls behind, commands that set TTLs are slowed, as under overload.
- After `PX 1500`, a key's `TTL` is about to change. A block that sets such TTLs on several shards and reads them back shows the later value. A script fails, and so may a block with `LMOVE`, `MSETNX` or `EXPIRE … GT`.
- Lately deleted keys count toward the keys that a call of `SCAN` examines.
- In databases 1 to 15, `FLUSHDB` needs only its shard, but briefly holds up all requests there.

### Cluster ports

- `CLUSTER SLOTS`, `SHARDS` and `NODES` do not show health. With `STANDALONE`, the first two give the ordinary ports.
- A node that has had no leader for a second closes its cluster port, so that clients fetch a new map.
- On that port a shard always shows the slots with which it was founded, wherever they have moved, so any old map finds each key once. `CLUSTER MYSHARE` lists them. If such a shard has no slots left, the map gives it one.
- A scan can repeat the keys of a shard that is removed meanwhile.
- `SELECT` works there too. Only one shard lists the keys of each database from 1 to 15.
- `PUBSUB` covers only that node, except in scripts and under tokens. A script's `KEYS` shows that shard's share, and the slots of the script's declared keys.
- Without a `cluster_port`, as in a local cluster of over 750 nodes, every node shows all keys and subscribers.

### Full disks

A full shard accepts `DEL`, `UNLINK`, `FLUSHALL`, `FLUSHDB`, `EXISTS`, `TYPE`, `STRLEN`, `TTL`, `WATCH` and `REQUIRE`, also across shards, with up to 512 KiB of arguments. It also serves `SCAN`, `KEYS` and `DBSIZE`.

It accepts the following if they take under 16 KiB of its disk each, where a reply counts twice, and up to 8 MiB a second in all. That is less on disks under 1 GiB, and a request across shards counts as 16 KiB.

- Reads [that are logged](../docs/multicast.md#reads), whose values take no room, or a script that reads a `TTL` in a guarded block.
- While the disks' reserve has room to spare: `EXPIRE`, `PERSIST`, their forms for fields, `GETDEL`, and commands that only remove elements. Also new tokens for any of these, and for `OUTCOME`.

A shard with a disk under 1 GiB refuses any transaction that needs over a sixteenth of that disk.

## Scripts

- A whole number up to 2^62 is passed to a command as an integer, as in Redis 8. Other numbers get 17 digits, as in Redis 7.0.
- If a script gives a key a TTL and then reads its `EXPIRETIME`, the key gets the deadline that the script saw.
- If a script reads a `TTL` or `PTTL`, and spans shards or is slow, its node must guess the time of the commit. The script then holds its keys for up to 250 ms, and runs again if the guess was wrong. It may be refused if its delay keeps varying by 200 ms.
- A script's `KEYS` returns its names in order, and its search counts toward the script's 2 s. Each name counts as an `EXISTS`, unless the values are too large to fetch.
  The script searches again if a matching key is created meanwhile, if one goes while the values are that large, or if any key is written that hundreds of recent patterns begin like. It is refused if that goes on for a second.
- A loop over 1,000 keys takes about three rounds of fetching, whether the keys are declared or not.
- `SCRIPT LOAD` and `SCRIPT FLUSH` take effect at once even in a block, unless a command about the node, such as `INFO`, comes before them there. A script whose SHA-1 collides with another's gets an error.
- Up to 64 scripts of one connection share a round. Up to 256 do if they are in blocks or among other commands. Rounds that contend on several shards may take turns, or be split if they have under 16 scripts.
- A node runs two to eight scripts of over 20 ms at a time, one for each 128 MiB of `memory`. As many wait, and it refuses more. Scripts and connections whose last such run passed the limit on steps go last, and leave one thread to the others.
- `cjson.encode` rejects a table of positive integer keys as too sparse if one is 2^31 or more, where Redis overflows. Use strings as keys.
- `pairs` sees `_G` and the libraries as empty, `xpcall` runs its handler after unwinding, and strings compare by their bytes.

## The protocol

- A leader whose counter is being read votes last, so that it can still abandon the transaction if another leader fails.
- A shard may give up a logged read even after voting on it. So its delegate waits a fourth message delay to hear that none has.
- For a second after a planned change of leader, a shard does not abandon a short queue whose transactions all need the same shards. They wait for the same election, so none would gain.
- After replacing a busy leader, followers quadruple their timeout for the successor's first 10 s, because it must take over all open transactions.
- Leadership returns to a shard's first replica once that has kept up for 30 s, or after 10 minutes if no nodes share a host. Transfers back off if they recur.
- A node in a better zone gets the leadership once it has been well, and in touch with the other replicas, for 2 s. Each time that it fails again within 30 s, that wait grows by half, up to 51 s.
- Requests and answers over 8 KiB travel between nodes on a second connection, so that they do not delay small ones.

## Operating

### Nodes that are not ready

- A node that is not ready first answers any write without a token, which a library would otherwise resend. In an outage of only some shards, it keeps the clients that wait on a numbered database.
- A stalled store makes its node not ready once it has finished nothing for 10 s, under a leader that has taken a write. Until then it may only lag, and no other node would answer sooner.
- A node that stops, is being replaced or leaves with its shard closes its client ports, and then each connection once it has answered what it has read. If its promoted successor dies, it still votes, but takes no clients.
- A server that cannot be told in time ends as in a crash. That is one which is out of reach, one which comes back just as it is replaced, or one whose shard cannot agree to a forced replacement.
- Behind the shipped HAProxy config, redis-py got a pipeline of 100,000 `SET`s through, but not one of 1.5 million. A subscriber that falls behind is dropped too.
- A follower that can open no connection at all is isolated too. If a whole shard is cut off from the others, its nodes stay ready, since the others may be down.
- A removed shard's nodes fail `/health`, close their client ports 2 s later, and end. One that is cut off throughout disconnects any client whose write was in doubt there, and a resend with the token finds the outcome.

### Upgrades, replacements and moves

- `skein restart` begins with one node, and goes on with as many shards at once as the machines have cores for. Each start pauses its shard for an election, so a cluster that is overloaded already refuses more meanwhile.
- A node that exits because a peer runs below level 3 leaves its folder fit for its former version.
- After a finalize, an older program refuses its folder. On an empty or restored one, its peers turn it away. A node on an empty disk learns the level from the oldest shard, and until then refuses what needs a later one.
- If a spare dies before it has started, the old server is back, and no other spare can step in, the healer withdraws the replacement. So does `skein replace NODE --cancel`. That spare's node then never joins.
  To use the spare again, disable that node, and delete its data folder and `spare-PORT.id`.
- The healer fails if it reaches no node at its start, and waits out any later outage. It refuses a new zone whose name looks like a misspelling of a known one, as `skein replace` does.
- A live server that is replaced closes its client ports as soon as its shard has agreed to the successor. That is at the promotion, or at once with `--now` or if it has stalled. `--force` skips that.
- If the cluster's folder has missed a replacement or an added shard, `skein replace` is refused in a locked cluster, since the folder lacks the new keys. In an unlocked one the folder is brought up to date, and the command stops once if the news is of the node's own shard.
- If `cluster.toml` has no zones, `skein replace --zone` needs a `zone` for each node. A new node can fetch its config with `skein node --join`.
- A move needs a majority of both shards, and room at the target. It slows down while the target is slow, and waits for any of its followers that is catching up. After a failure, the shards finish or cancel the piece by themselves.
- Of two operators who add shards at once, one gets an error. A removed shard's number is never used again.
- A slot with TTLs that takes over 5 s to copy is copied twice. Its pause and its TTLs grow by 2 ms for each second of a copy.

### Copying a replica

- The sender keeps the log that follows a copy in a file without a name, which `du` does not show. It takes at most a quarter of the free space, and at most the larger of 1 GiB and the store's size. Beyond that, or if the sender restarts after the copy, the changed tables are copied again.
- Under writes, a copy may also go at ten times the store's intake, if that is more than 60 MB/s. A broken transfer resumes with the same peer, for up to an eighth of the time that it has taken.
- The files `store/filter-a*` are copies of Bloom filters, which speed up a start. They take up to a quarter of `memory`, and go when the disk is short.

### Forced recoveries

- A forced shard takes its slots from what the other shards know of moves. If nobody remembers where a removed shard's slots went, the first remaining shard gets them, empty.
- A learner may have the last copy of a commit, so the folder in `--dir` must list it.
- `skein status --dir` warns if a shard serves from unused formatted folders.

### Settings and logs

- With `one_machine`, leaders do not move off a slow machine, and busy ones send their followers alternate rounds.
- On one machine, with 9 to 100 shards and more shards than cores, nodes run in Linux's `SCHED_BATCH` and take no huge pages.
- `skein_sealed` is 1 while a node has a seal. Seals need Linux, and `--seals off` does without.
- At 1 Gbit/s, the largest transaction holds up its shard for about 0.14 s.
- Each node traces one request in 64, and `/traces` has the latest.
- If standard error blocks, a node drops log lines, and later says how many.

### Files in the wrong place

| The node finds | What it does |
| --- | --- |
| Another node's folder, a damaged `identity` file, or unknown files in a new folder | It refuses to start, and touches nothing. |
| Another node's log or store files | It moves its log and store to `quarantine/N.foreign`, and rebuilds. |
| A volume that was mounted while it ran | It keeps using the old folder until you restart it. |
| A table or log segment that it does not list | It moves the file to `quarantine/N.foreign` at its next start. It deletes only what a crash may have left: its own files, and segments without a label. At its first start on a folder from before level 3, it also takes a peer's table or an unfinished one for its own. |

### Who gets in

- An unlocked node asks Linux who owns the other end of each connection. The kernel soon forgets whose a closed socket was, so a client that closes before it has been accepted may be ignored. Only keys let a client check who listens.
- To keep web pages out, an HTTP request to an unlocked node must name it as `localhost` or by an IP address.
- A connection on the peer port has 0.6 s for its handshake. A client that has not logged in may send 16 KiB of an unfinished command. An HTTP connection without a request is closed after 10 s.
- An unlocked node without `--insecure` refuses to start on any address but loopback. A locked cluster never starts without its keys.
- The systemd unit's user is `skein-ID`, which limits a node's id to 25 characters.
- `skein replace --cancel` revokes its learner's key on every running server, and names any that it could not tell. `skein issue-cert --spare` revokes that host's earlier key for spares.
- The limits of 1,024 connections that have not logged in and of 10,000 clients need 21,536 open files. Under a lower limit both shrink, and the log says so.
- The audit trail has at most 20 lines of refusals a second. The next line counts the rest.

### Feeds, backups and imports

- The feed names the last fields of a hash in an `hdel` before its `del`, up to about half a million in one line. A hash that is overwritten just after its end gets only the `del`.
- A line of the feed that copies a stream adds and removes a stand-in for each deleted pending entry.
- No Redis command makes a deleted entry pending. So an `XGROUP RESTORE` that does, as in an import, appears in the feed as a `del` and a copy of the whole stream.
  If that is more than one transaction may read, or no entry can have had the id, the `op` is `xgroup restore`.
- For a shard without slots that is down, the feed waits 5 s. It waits until that shard is back if a transaction names it, as `FLUSHALL` does.
- An import gives the pending entries that `XNACK` has released to a consumer named `(released by XNACK)`, from which any worker can claim them at once.
- An import by TLS sends no password to a port without TLS. So if a replica's master has only such a port and needs a password, import from the master.
- An import cuts a stream's `entries_added` off at 2^63 − 1, the most that `XSETID` takes.
- A backup copies 32 shards at a time. After 10 s without a save, `--follow` says how far it is behind, and why. A listing of S3 that lacks names hides no finished backup, since an index names them all.
- A restore can also fill a running cluster that has no keys or tokens. But until then that is an ordinary empty database, which runs whatever its clients send.
- A restore estimates how far clients' clocks are ahead from the backup's tokens, and waits if that is under a minute. The estimate is too low by the age of the client's last token. A client whose clock is behind gets `EXPIRED` for that long after the restore.
- Pruning spares a stalled or killed `backup --follow` for twice `keep_changes`, whatever `--keep` says.
- A `backup --follow` that runs during a restore saves nothing meanwhile, and then takes a new base.
- A request to S3 is repeated once it has stood still for a minute. A slow one may take any time. Requests may arrive late or twice.

### Data of 0.2.0

- A feed cursor of 0.2.0 can miss the rollback of a whole shard, because it [does not say](bugs/cursor-misses-another-shards-rollback.md) which history it has seen. Changes that were recorded below level 3 lack the check for half transactions.
- In the first 2 ms of a backup that 0.2.0 has begun, `restore --until` can have writes that were sent up to 2 ms later.
- An export of 0.2.0 has no field `export`, so an import cannot check that it is whole.
- If the source of an import is below level 3, and a stream there has more groups or consumers than one reply can list, import the output of `skein export` instead.
- The scrub adds parity to the tables that 0.2.0 has written.
- A CRL needs a `ca.pem` that is newer than 0.2.0, which `skein issue-cert --all` writes.

## The modelling guide's trial

A model ran each pair of scripts in [the guide](../docs/modelling.md#slow-scripts-and-their-cures) once, for a few seconds and without tokens. The cluster had 3 × 3 nodes and 1 ms links, on four cores of a busy machine.
So only the ratios mean anything.

| Script | Clients | Slow, a second | Cured, a second |
| --- | --- | --- | --- |
| A hot value names a key | 50 | 141 | 7,220 with the train's tag; 3,781 when named after the order |
| Four trains share an outbox | 50 | 401 | 4,425 |
| A sale reads a `TTL` | 50 | 42, and 81 refusals in 3 s | 3,063 to 3,138 |
| A rate limiter reads `PTTL` | One pipeline of 100 | 206 | 2,967 |

One more run of the third cure began right after the slow script's clients had been refused and had hung up. It stopped at a refusal of its own. After a pause of 2.5 s there was none.

Scripts in line then began to share turns, and the trial was repeated at 2391a718, on a busier machine. Slow and cured, the four pairs gave 1,113 and 2,623; 219 and 2,399; 22 with refusals and 1,591; and 171 and 2,016.

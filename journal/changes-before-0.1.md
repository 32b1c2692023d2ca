# What changed before 0.1.0

Status: a record of the builds before 0.1.0.

These are the changes that users would notice in the builds up to 4ed77cb2. [The changelog](../CHANGELOG.md) has the upgrade steps, and later releases.

## Added

- Two more files in a data folder, `time.note` and `order.note`.
- `skein sim --lifetimes` plays seeds in which most keys have lifetimes.
- `skein sim --load --expect FILE` fails unless exactly the listed seeds miss a bound, and `--update` rewrites the list.
- `GET /health?drain`, which answers 404 on a node that is alive but not ready, and the metric `skein_waits_for_replica`.
- Alerts for rollbacks: `SkeinDiskRolledBack`, `SkeinDiskWasEmpty` and `SkeinShardLostCommits`.
- `deploy/haproxy.cfg`, a tested configuration for a load balancer.
- `KEYS`, `RANDOMKEY`, `TOUCH`, `EXPIRETIME`, `PEXPIRETIME`, `GETEX`, `GETRANGE`, `SUBSTR`, `SETRANGE`, `INCRBYFLOAT`, `GETBIT`, `SETBIT`, `BITCOUNT`, `BITPOS`, `BITOP`, `BITFIELD` and `BITFIELD_RO`.
- A fourth port on each node, `cluster_port`, which the slot map now names. There `SCAN`, `KEYS` and `DBSIZE` cover the node's own shard, as [cluster-mode clients](../docs/libraries.md#cluster-mode) expect.
- Examples: a small railway service, and a booking with Rust's `redis` crate that gets `DECLINED` as such.
- `GET /live` says that the process is alive. It and `/health` need no password on a locked cluster.
- Replicas measure their clock skew. One that disagrees with its peers warns (`SkeinClockSkew`) and gives up leadership.
- Lists, sets and sorted sets, with all of Redis 7.0's commands for them except the blocking ones, across shards too.
- `COPY`, `RENAME`, `RENAMENX`, `HRANDFIELD`, `HSTRLEN`, and `REQUIRE key FIELD field …`.

## Changed

- **Breaking:** every refusal is `REFUSED` in place of `TRYAGAIN`, which libraries resent by themselves, with whole pipelines and without their `WATCH`. Applications must now resend.
- **Breaking:** `ONCE` and `OUTCOME` require `SENT`. Without it a forgotten token ran again, or was reported as `ABORTED`.
- After `REFUSED` or `NOSCRIPT`, the watches still guard a resend of the same block. After a refused `WATCH`, the resend is aborted.
- After `ONCE` or `REQUIRE` outside `MULTI`, nothing runs until `EXEC`, `DISCARD` or `RESET`.
- `TIME`, `INFO` and the like abort a block with `ONCE`. Tokens compare blocks by SHA-256, and are kept for the longest `keep_tokens` among a shard's replicas.
- `KEYS`, `DBSIZE` and `RANDOMKEY` may be refused during a change of leader or while a write is in doubt, and a long one also if a key expires just as it begins.
- **Keys with lifetimes cost more,** since [their time now agrees with the order](dating.md#cost). A transaction of several shards that meets a deadline takes 6 to 9 message delays instead of 3, and the snapshot of `KEYS` and `DBSIZE` takes 6.
  `KEYS` and `DBSIZE` of several shards are [refused while many keys expire](bugs/keys-is-refused-while-many-keys-expire.md), mostly so at 1,000 a second on 1 ms links. For `KEYS` only keys that match its pattern count. In one run with many keys near their deadlines, on a busy machine with 3 ms links, blocks of several shards took about 100 ms instead of 25, and throughput halved.
- With one distant shard, reads of `PTTL`s on all shards are [often refused](bugs/ttls-of-two-shards-count-from-two-instants.md#cost).
- `FLUSHALL` fails the watches on missing keys too, and a watch of over five minutes on a missing key may abort its block, or under `ONCE` make it answer null.
- In a script, `pcall` no longer catches the error of a result of over 8 MiB.
- The manual says [which resends of client libraries are unsafe](../docs/libraries.md), and how to turn them off. There is an example for Lettuce.
- The commands of a pipeline that wait for a failed shard share one deadline.
- The Rust client never says `Refused` or `Rejected` of a write that another copy may apply. Before it says `Rejected` of such a write, it closes the token with `OUTCOME`. An oversized command or a slow upload no longer stops its other requests.
- A replica that has long been silent is no longer excluded, and one whose disk cannot save no longer answers a recovery: both could lose commits. A restart beside such a peer, or beside an empty disk, now waits for it or for `skein confirm-not-restored`. The alert `SkeinShardWaitsForReplica` names both, and `skein up` leaves its nodes running. In `status --json`, `excluded` and `non_voters` are gone, and `confirmable` and `cannot_save` are new.
- Promoting a learner needs the HTTP ports of a majority of its shard, or `--force`.
- The default `rollback_tolerance` of five replicas is 2, not 1. So after a power cut they wait for all five, or for a confirmation.
- A volume that is mounted after its node has begun to fill an empty folder counts as a lost disk.
- `skein replace` of a dead node refuses while a peer is recovering or cannot save. So does that of a node which runs on an empty disk.
- A node that is not ready disconnects a client after refusing it, or after keeping it waiting for a second. It first answers any write without a token.
- `deploy/haproxy.cfg` checks `/health?drain`, and no longer closes the connections of a node that is alive but not ready.
- `cluster.toml` records that a cluster is locked (`locked = true`), and it no longer starts unlocked when its keys are missing.
- Other accounts can no longer read a data folder. The systemd unit runs each node as its own user, so an id has at most 25 characters.
- An unlocked node on loopback answers HTTP only as `localhost` or by an IP address. A web page could administer it on its visitor's machine.
- `skein up` refuses the folder of a real deployment, and a node refuses a config in which other nodes have changed places.
- A node refuses a new data folder that holds anything but `lost+found`, or its own notes and reserve. It deleted files there that had the names of its own.
- `skein bootstrap` from a copy of the folder that `skein init` wrote needs `--accept-data-loss`. It could start a cluster again whose volumes were not mounted.
- A write without a token is refused if it cannot reach its leader within about a second, or if its connection was abandoned. It used to overwrite later writes when its node came back.
- A node that is cut off closes its `cluster_port`, so that cluster-mode clients leave it. While a shard is down they get a connection error for its keys.
- A command of over a million words, or with a word of over 512 MiB, gets an error that names the limit, and its connection stays open.
- A node has a fixed number of threads for clients: `io_threads` in `cluster.toml` (default 2), or `skein up --io-threads`. It no longer guesses its timers from host names and core counts, and every follower gets every round. The metrics `skein_frontends` and `skein_clients_moved` are gone, and `skein_busy_client_turns` is new.
- Pipelined `MULTI` blocks share rounds, each with its own outcome, and long pipelines of commands take far fewer rounds.
- `SCAN` returns about four times `COUNT` keys, and a pattern that begins with a `{tag}` reads only that slot.
- `skein replace` of a node that is up copies first, to a non-voting learner, and promotes that afterwards. `--cancel` undoes it until then, and `--now` skips the copy.
- `/health` means ready for clients: it is 503 on a node that is cut off, whose own shard is down, or whose data has another origin.
- The dashboard lists causes and hides their symptoms, and shows long node ids in full. In `status --json`, each warning has a `kind` and a `text`.
- Busy leaders send each other a third fewer packets, and fewer optimistic transactions are declined over a value that was about to change.
- An idle shard sends a tenth of the heartbeats, and an empty node reserves 3 MiB of disk instead of 80.
- `rollback_tolerance` says how many of a shard's disks may be restored from old copies. At 0, any majority of intact disks serves.
- `skein confirm-not-restored` lets a waiting majority serve without risk to the data. `skein status` names the replica that a shard waits for, and why.
- A node reports a disk that was rolled back or emptied, and another shard whose log has gone back.
- Logs, metrics, commands of the CLI and documents use the field's standard terms. [The journal's index](README.md) lists the old and new names.
- The compiler is pinned to Rust 1.95.0, which rustup installs by itself.

## Fixed

- A power cut within half a minute of a restore could lose the writes since. A node now syncs its files when it starts.
- After several failovers with skewed clocks and a lost vote, a key could stay locked until its shard changed its leader.
- After a failed sync, a start could count log blocks that were only in the page cache. It now reads its log from the disk, and stops if it cannot sync it.
- If a start could not sync a restored file, the next one served from the page cache, and a power cut then took the writes since. The next start now finds the damage.
- A planned restart could delay a read or a script for 70 ms, if its node had no other request for that shard.
- A shard whose disks take seconds to save keeps its leader and serves slowly, and a stall of all its disks of under 10 s closes no connection. Five replicas still have [exceptions](bugs/five-replicas-with-a-broken-link-can-have-no-leader.md).
- On disks that take about a second or more to save, several writers of one key could all be refused. Those that [span shards](bugs/cross-shard-writers-starve-on-slow-disks.md) still can.
- A shard with full disks answers a `MULTI` of reads that has a script, with [two exceptions](bugs/full-shard-refuses-a-reading-script.md).
- `WATCH` notices an `LTRIM` that removes nothing, as in Redis.
- A script's `TTL` and `PTTL` counted from its run, and not from its commit. One that reads them, and spans shards or is slow, now takes longer and may be refused on a hot key.
- A transaction that had waited could find a key alive after a key with a later deadline had been seen gone, and its `TTL` and `PTTL` could be too high. The cost is under [Changed](#changed).
- The `TTL`s and `PTTL`s that a block or a pipeline read on several shards could count from different instants, as could `KEYS` and `DBSIZE`. Other `TTL`s and expiry on their shards now wait briefly for these.
- `KEYS` and `DBSIZE` could count a key and leave out one of another shard that ended later.
- A pause, a late message or a distant shard could put one answer's `PTTL`s of two shards in the wrong order. That now [also takes a wrong wall clock](bugs/one-answer-shows-two-times.md#what-is-left). Such transactions often take one more message delay.
- A lifetime could begin a few milliseconds after the time that a later transaction showed. A write that gives one now waits as a `TTL` does.
- A delayed copy of a block could commit after its token had got `EXPIRED`. That answer now closes the token.
- If a node ran twice during an unsafe recovery, and other shards reached both processes, a write at the newer one could stay unanswered.
- A node that restarted by itself could create or delete one of its files, such as `reserve`, in the folder that it had been started in.
- After an unsafe recovery, a watch of over five minutes could miss a key that came and went.
- A `FLUSHALL` that had raced with a deletion could abort a watch on that key five minutes later.
- A large write without a token could overwrite a later one, if its leader was paused just as a peer restarted.
- A write without a token could overwrite later ones after its client had closed the connection, if that close waited behind a long pipeline or a large value.
- So could one that waited at a paused node, or behind a stuck request, if the network lost the close, or the route to the client. A write without a token that has waited unread for about two seconds is now refused, also on an open connection. So is the write of a script without a token that has taken that long: use `ONCE` for such scripts.
- A score bound may begin with white space, as in Redis.
- A script that renamed a key and read its `PEXPIRETIME` could end its lifetime early, if its node was paused or its wall clock was set back meanwhile.
- `skein status --connect` and the other commands wait 10 s for an overloaded node. `skein replace` notices an outdated folder also when all nodes are overloaded.
- A write could be lost if a node was cut off when `skein confirm-not-restored` reached it, and a copy of its disk was started later. A node now takes the statement only while it is in touch with a majority of intact disks, and the command names those that have not.
- `skein confirm-not-restored` exited with 0 although some nodes had not taken the statement, and the shard still waited. It now fails then.
- Writes could be lost if interrupted bootstraps had enrolled two folders of one node, as when its volume was mounted late. Only the folders of the attempt that went ahead are now initialized, and each node checks that itself.
- An interrupted bootstrap is not resumed while a node has a log that may be from a later one. It could start a live shard again, empty.
- `skein unsafe-recover` could keep less than it said: if an empty learner took the place of the node that it named, if that node restarted on another folder just then, or if a learner had more recent data.
- A resumed `skein replace` could shut out the last copy of a write. It now checks the peers again.
- A write could be lost if a node was cut off before it had finished an unsafe recovery, and was then started a second time elsewhere.
- Such a loss, after a confirmation or an unsafe recovery, could also happen if the cut-off node's wall clock was ahead, and a peer's disk was emptied or exchanged meanwhile.
- Under strictly periodic load, a leader with a wrong wall clock could keep its place.
- "saw shard N lose commits" could go unreported if that shard changed its leader again at once, or a message was lost, and the shard was then left alone.
- A leader rests after expensive work for as long as that took. A flood of large replies delays other clients less, and large requests get somewhat less throughput.
- Replicas that each meet other damage while they replay their logs after a power cut repair each other, unless all are damaged in the same key or range. A range may be put together from several damaged peers. A peer helps also just after a `FLUSHALL`.
- Tables heal by themselves after read errors that pass. A sole replica no longer quarantines its data for a damaged block, nor any replica for a read error at its start.
- A store with a damaged range that is too large for a patch is replaced even if nothing reads that range.
- A node no longer overwrites the log of a backup that was made with hard links while it was stopped.
- A node restarts by itself even if its program has been replaced meanwhile.
- A node that crashes during `skein bootstrap`, or misses one that is interrupted, no longer ends up with another origin than its peers.
- A node's first read of a shard without a majority is refused within half a second, except in the second after a leader has lost its followers.
- With `delivery = "total-order"`, a small cluster keeps its goodput under overload. So does one of dozens of nodes, which pause between requests.
- A steady stream of small reads or writes no longer gets all large requests to its shard refused.
- A shard with a disk of less than 1 GiB refuses a transaction that needs more than a sixteenth of it. Such writes could use up the reserve, and the shard then refused deletes for good. A token's saved answer is given whatever its size.
- A node that stops or is replaced no longer resets a connection whose client has yet to read the replies to its writes.
- A script that was made to share its SHA-1 with another is rejected by every node. The Rust client completes uploads slower than 100 kB/s.
- A leader whose disk hung in a read for `SCAN`, `KEYS`, `DBSIZE` or expiry kept its place, and those commands never ended. It now hands over.
- `KEYS`, `DBSIZE` and `RANDOMKEY` no longer show half of a transaction, also at a key's deadline.
- A `FLUSHALL` that meets a failed shard is refused and does not stop the others. A `SCAN` waits only for transactions in doubt in its own slots.
- When a shard failed, writes that had been acknowledged just before could stay locked on their healthy shards. Busy leaders now send more packets.
- A read of expired keys on several shards could lock them for as long as one of those shards was down.
- A refused read or script of a counter in doubt no longer stops the wide transactions and scripts that only add to it.
- The refusal "shard N is unreachable" no longer blames a shard for certain, since the node may be cut off, or the leader only busy.
- A repeated `skein replace` no longer says that there is no such node, if it had `--host` or replaced a successor.
- Promotions from different copies of the folder could retire all servers of a shard at once. The servers now grant one command at a time its turn.
- A cancelled learner that started again took the link of the next learner, which then never caught up.
- A leader with one block that hung when it was read kept its place, and held up every large request of its shard.
- A node whose file system hung in every call answered neither its peers nor `/live`. It now does, and warns (`folder_hangs`).
- A snapshot began again whenever its receiver's disk paused for 2 s, so a node with such a disk never caught up.
- A locked node whose clock was at 1970, or beyond its certificate's end, could not rejoin. Nodes now ignore the dates of certificates.
- A node hung when its standard error was blocked, and so could keep its shard from electing a leader. It now drops lines instead, and says how many.
- Slow name lookups kept restarted nodes from rejoining, and those of a dead host could stop a sound leader from reading its disk.
- A shard with many huge open transactions no longer elects leader after leader, and a new leader whose store is far behind gives way after a second.
- Followers no longer wait up to 77 s for a leader that has stepped down with a hung log.
- A leader that other shards cannot reach now gives way also after earlier such faults, and when most leaders are out of reach.
- A node that cannot open connections answers over those that its peers open. If its leader does not hear it, `/health` says so.
- `skein user` commands that ran at once could undo each other, and so leave a removed user in place.
- A replica whose disk is too full for its log catches up once its peers have deleted data. It stayed stuck for good.
- A recovering replica copies a large block over a slow link. It used to start over every two seconds.
- The margin of a node's reserve is 64 MiB whatever its memory. With little memory, a few large writes could use up the reserve, and the shard then refused deletes too.
- On a disk of less than 1 GiB, the replies of a transaction's other shards count against the margin. They could use up the reserve too.
- On such a disk, large replies pass only as earlier ones are forgotten. A stream of them could leave a shard refusing even deletes. Large transactions that a new leader inherits still can.
- A write that does not fit on the disk gives its space back, the log's segments are smaller when little is free, and a replica whose disk is full of its log can discard its store.
- The store drops entries of the expiry index whose keys no longer have those deadlines. One key that was overwritten again and again could fill the disks.
- A node no longer overwrites a log or a store that is moved in while it runs, nor deletes a quarantined copy of another origin.
- Zeros at the end of the log, and a grown log segment that is cut short, are noticed as damage. They were taken for a torn write, which could lose commits.
- A script whose first call is too expensive gets an error. It was acknowledged, and wrote nothing.
- A script's large reads are certified by SHA-256, so a chosen value cannot make it overwrite an acknowledged write. A script cannot run in place of another with the same SHA-1.
- Scripts no longer see a key past its deadline, a time to live that their block did not give, or an `EXPIRETIME` earlier than the one that they set.
- A script's wrong guess no longer gives `script reads too much`, nor makes it wait for a failed shard that it does not need. Batches over many shards commit.
- Concurrent scripts draw different random numbers and see different times, and their draws do not depend on the node.
- A read of collections that keep changing, such as `SINTERCARD`, is answered by the leader or refused in time.
- A block with a script and far too many reads no longer stalls its shard, and runaway scripts no longer get other clients' short ones refused.
- `WATCH` notices a key that is created and deleted again, and a write that replaces one which an unsafe recovery has lost.
- A script that reads a key's deadline can no longer lengthen its lifetime with `LT`.
- A node that has stopped to discard its store no longer deletes a log and a store that are moved in before its next start.
- A set, hash or sorted set that a scan has drained takes new members, and draws its random members evenly.
- A clock that NTP slews ends no lifetime early, and lifetimes run on while all replicas are down, unless their machines reboot.
- A restarted node's large messages no longer keep the keys of its former process's transactions locked.
- A burst of large writes or reads could fill a link with copies and late replies for good, and queued replies could outgrow a node's memory.
- On a slow link, a large write deposed one leader after another, and a large request was refused however often it was sent.
- Several `skein replace` commands for one shard take turns; promoting all its learners at once stopped the shard. The command can be repeated after the promotion, never promotes a cancelled learner, and refuses to cancel one that has taken over.
- A learner hears of the servers that are replaced while it copies, and so finds its peers when it takes over.
- `skein status --dir` treats the folder of a real deployment as such, and `skein fault` and `skein down` refuse it.
- A client that sends one small script at a time is no longer refused along with another client's flood.
- A fixed number of clients on a hot key is served in order of arrival across all nodes, and no longer refused by chance.
- Scripts that read and overwrite hot keys on several shards are run a few at a time, so a backlog of them drains.
- Connections can no longer use up a node's open files: their limits follow the limit on those.
- The spare room in clients' buffers counts against their memory budget.
- An overloaded node takes new connections only as fast as it answers them, so that clients that time out and reconnect no longer keep it from answering anybody. Connecting to it may take a second or more.
- A shard of one replica answers a lone read at once, instead of after 3 ms.
- `cargo run --release -- demo` works as the README gives it. Cargo could not tell which binary to run.
- `skein fault pause` returns only once the node has stopped.
- A shard with one dead replica no longer stops when a second one has a damaged store and also needs a snapshot.
- After `bootstrap --lost-shard` or `unsafe-recover`, the nodes of that shard can write to other shards whatever their clocks have been.
- After `bootstrap --lost-shard`, a write can no longer be acknowledged on the strength of the lost shard's acks.
- A data folder from before a restore no longer undoes later writes or repairs a peer's tables with its own data. Its node reports two histories, and waits.
- Nor does such a folder make its peers exit with "another process has started" or "this server has been replaced", unless one of them lags behind the restore, or the folder has no commit since the backup.
- A node that is recovering passes on no replacement that only its data folder knows of. So an old server that returns exits only once it reaches its successor, a node that has recovered, or one with the new `cluster.toml`.
- Such a folder no longer moves the shard's time, which made keys expire early. A quarantined copy is kept if it has a commit that the shard lacks.
- Once such a folder is emptied, a replica that lags no longer believes it that its own disk is out of date, unless it has restarted before it heard a sound peer.
- A replica with a commit that its shard has lost keeps its data, in place or in quarantine. It used to panic, and then overwrite it.
- A shard that has lost commits is reported also if its log has grown past them, and it has changed its leader since.
- Transactions no longer stay stuck after `bootstrap --lost-shard` when the lost shard had ballots ahead of the clock.
- The log of a replica whose store hangs no longer grows with each election.
- A node whose disk hangs no longer stops answering its peers and `skein status` when any server of the cluster is replaced.

# The list of promises

Status: a record of what the checks were made against. [The manual](../docs/promises.md) has today's promises.

This is what Skein's requirements and documents promised at commit 499dc03, listed by a model that wrote none of the code. The numbers stay fixed, so
that every [check](promise-check.md) is made against the same list. Where the documents promised less than the requirements, the stronger promise is given,
and the last column has the exception that the documents made then. An exception does not excuse a wrong answer or a lost commit. Benchmark figures are left out.

The refusal was called `TRYAGAIN` then, and is `REFUSED` now. For P44 to P46, P51 and P53, a shard now [waits in more cases](counting-every-replica.md), so as not to lose a commit.
For P56, a node now answers a write without a token before it hangs up.
For P10 and P11, [founders](founders.md) have replaced the plain `bootstrap`. For P25, `REQUIRE` is now tested where it stands. [P74 to P87](#added-at-70117475), [P88 to P101](#added-with-seals-deciders-and-moves), [P102 to P125](#added-with-resizing-backups-feeds-and-queues) and [P126 to P141](#added-with-levels-healing-groups-and-witnesses) came later.
For P44 and P45, only a reboot now waits beside a dead peer (P88). For P6, a disk that starts while its seal survives elsewhere counts as old, and so does an unused formatted folder after a forced start.
For P33 and P35, a suspended machine must measure its sleep truly. For P78, a close that waits behind over 32 MiB of input is excepted.

## Saved data

| # | Promise | Exception at the time |
| --- | --- | --- |
| P1 | No kill, pause, cut or restart loses a write whose client got the reply. | The limits of P6 to P11. |
| P2 | When the reply is sent, a majority of the disks of each shard that the write touches have synced it. | One page said: each shard that it writes. |
| P3 | Once a replica has acted on a final timestamp or an outcome, no new leader picks another. All of a transaction's shards apply it, or none. | `unsafe-recover`, `bootstrap --lost-shard`, `force-apply`, too many rollbacks. |
| P4 | If all processes are killed together, nothing is lost or applied twice. | |
| P5 | A node with an empty disk neither votes nor answers until it has caught up. However many disks are empty, damaged or foreign, the shard waits rather than serve without a commit. | |
| P6 | A node with an old disk neither votes nor answers until it has caught up. | At most `rollback_tolerance` old disks at once. |
| P7 | Starting a node twice loses no commit. The later process takes the place, and the earlier exits once it reaches a peer. | It counts as a bad disk. Not beside an excluded peer, nor with one replica. |
| P8 | `skein replace` loses no commit, planned or not. If the old server returns it is ignored and exits. The command may be interrupted, repeated, or run by two people. | One learner of a shard at a time, one copy of the folder, no `--force`. |
| P9 | With a true statement `confirm-not-restored` breaks no promise. It refuses if absent replicas may have the only copy, and may be repeated. | A displaced server beside a hung disk; a lost disk after a readmission. |
| P10 | A shard never starts from empty disks. `bootstrap` works once, and real folders that return are not overwritten. | All folders empty, and the file `uninitialized` present. |
| P11 | No command but `unsafe-recover` and `bootstrap --lost-shard` loses data by itself. Both warn, need `--accept-data-loss`, overwrite no missing copy and stop no replica. | `force-apply`. |
| P12 | Damage is never served. Peers repair a damaged table, even if each replica is damaged somewhere else, and it is kept until its replacement is durable and verified. | A stall if all peers are damaged in that range. |
| P13 | Foreign folders and files are noticed, and neither copied nor deleted. A copy in quarantine is never deleted for space, and can be put back. | Files moved in under a running node; unlisted files. |
| P14 | A replica that computes another verdict than the logged one stops before it applies the transaction. | Only transactions that its shard voted for. |
| P15 | Nothing is lost to a full disk. A replica discards its store only if a majority without it has saved something newer. | |
| P16 | A config with changed shards or replicas is refused. Nodes may differ in `rollback_tolerance` safely. | |
| P17 | Copying all folders while all nodes are stopped gives a consistent backup. | |
| P18 | Old and emptied disks are reported, and so is a shard that has lost commits. | Only if a peer remembers. |

## Right answers

| # | Promise | Exception at the time |
| --- | --- | --- |
| P19 | Through any node, each command, script and block happens on all its shards at one instant between request and reply. | `SCAN`, `KEYS`, `RANDOMKEY`, `DBSIZE`. |
| P20 | Failed nodes and networks cause delays and refusals, and never a wrong answer. | Malicious nodes, faulty memory. |
| P21 | A read is refused, or sees all writes acknowledged before it was sent: at any node, on either port, and at a leader that was paused or cut off. | |
| P22 | One connection's commands and blocks take effect in order. Nobody sees a later one without an earlier one. | `ASYNC`. Those after a refused one still run. |
| P23 | Pipelining changes no reply. Each command, block and token has its own outcome, and `REQUIRE` sees earlier blocks. | |
| P24 | A block is applied whole or not at all, also if a command fails as it runs. | |
| P25 | A decline or conflict means that the condition was false at some instant of the request. `DECLINED` names the first false `REQUIRE`, tested on the state before the transaction. | |
| P26 | Although `ADD`s pass each other, they are serializable with `GE` and `LE` tests, and cross no bound. | |
| P27 | `WATCH` notices any write to the key or its elements, even of the same value. No `EXEC` runs unguarded after a refused `WATCH`. | A key that comes and goes; a counter that is rebuilt alike. |
| P28 | Moves, renames, copies, pops of several keys and set algebra are atomic across shards. | 8 MiB read; refusals on busy keys. |
| P29 | A script is one transaction across shards. Nothing from a run on stale data reaches the client. Raising an error undoes the script and its block. | |
| P30 | Supported commands answer like Redis 7. | The listed differences. |
| P31 | `SCAN`, `KEYS`, `RANDOMKEY` and `DBSIZE` are refused or show all earlier acknowledged commits. A full scan gives each lasting key once, across nodes and failovers. | One shard on the cluster-mode port. |
| P32 | `FLUSHALL` removes every key of every shard at one instant, and leaves tokens. | |
| P33 | Counted from the command's sending, no key expires early. `COPY` and `RENAME` shorten no lifetime. | |
| P34 | A command that starts after a key's deadline does not see it, and a key seen gone stays gone. | A message delay for each failover; the outage and 2 s if all replicas were down. |
| P35 | A wrong wall clock changes no commit, no lifetime and no token's lifetime. | `EXPIREAT`, `SENT`, a script's `TIME`. |

## Definite outcomes

| # | Promise | Exception at the time |
| --- | --- | --- |
| P36 | No reply says "maybe". A refusal, or any reply to `EXEC` but the array, means that the attempt is never applied. | A lost reply without a token; a node that is not ready hangs up. |
| P37 | A block with a `ONCE` token runs at most once. Any node gives a resend the first answer, whatever that was. | An hour, unless it has `SENT`. |
| P38 | Other commands under a used token get `ERR` and do not run. `EVAL` and `EVALSHA` are the same, even where the script is not cached. | |
| P39 | `OUTCOME` is true and final, and nothing commits after `ABORTED`. | An hour, unless it has `SENT`. |
| P40 | However late, a resend with `SENT` gets the saved answer or `EXPIRED`. Tokens are not forgotten early. | |
| P41 | Each `ASYNC` unit gets one reply, with its id. | |
| P42 | A client that has closed its sending side gets its replies. | A node that is half a second behind with accepting. |
| P43 | SIGTERM makes a node hand over, answer what it has read, and exit. It ignores SIGUSR1 and SIGUSR2, and SIGHUP only reloads users and keys. | |

## Availability

| # | Promise | Exception at the time |
| --- | --- | --- |
| P44 | While a majority of its replicas are up and in touch, a shard serves. A failed minority costs a failover. | They must be caught up, and a restarted one may wait for its peers. |
| P45 | The manual's table of waits is right in each cell: what serves, what a confirmation ends, and what it refuses to end. | |
| P46 | Once a cause is gone, everything heals unaided. | No room for a snapshot; most disks lost. |
| P47 | Each request is answered or refused in the end. Transactions that wait for a shard finish when it returns. | |
| P48 | Without a majority a shard's requests are refused in half a second, and later in about 150 ms. Any request with no attempt under way is refused after 0.7 s and twelve round trips. | Writes of the first 3 s; 1 s for scripts in conflict; 5 s for damaged keys. |
| P49 | Requests that do not touch a dead shard, or one with a paused leader, are not held up by it. | Keys of transactions in doubt and of their pipelines; `FLUSHALL`; `total-order`. |
| P50 | A transaction is ordered only by the shards that it touches. | And by its client's node. |
| P51 | A leader with a hung, full or damaged disk hands over in 1 to 3 s and reports it after 3 s. A sound majority serves. | A peer that hangs at its start or in its event loop counts as down. |
| P52 | A leader that only its followers can hear hands over. | |
| P53 | With one of three replicas dead and one store beyond repair, the shard mends itself from the third. | Unless the third lags by more than the kept log. |
| P54 | With full disks a shard reads, deletes and answers for known tokens, refuses all else, and resumes writing when there is room. | Another program takes the reserve; a compressing file system. |
| P55 | A planned replacement or a rolling restart pauses a shard for only about 20 ms. | |
| P56 | `/health` is 200 only while the node is ready. Otherwise it disconnects waiting clients within a second. `/live`, `INFO` and `skein status` always work. | A node that reaches only its own shard is ready. |
| P57 | A leader whose clock is more than 0.5 s from the majority's warns, and hands over within seconds. | |
| P58 | Overload and hot keys cause refusals and no backlog in the cluster. In a flood, clients with one small request at a time are answered. | They may wait 0.7 s; retries can prolong an overload. |

## Not crashing

| # | Promise | Exception at the time |
| --- | --- | --- |
| P59 | Failures of other nodes or of the network make no node exit. | Replaced, started twice, a verdict mismatch, most I/O errors, a clock set back. |
| P60 | With the memory that the manual asks for, no legal command of any size or frequency stops a node. | |
| P61 | No one transaction causes an election, or delays other keys by 250 ms. | Needs a free core and a disk that keeps up. `FLUSHALL`. |
| P62 | What is too large gets an error that names the limit and is the same on all replicas. It changes nothing, and the connection stays open. | Broken framing, overlong inline commands. |
| P63 | Clients hold bounded memory in connections, input, open blocks, watches and unread replies. | |
| P64 | Scripts have limits on steps, time and memory. Passing one changes nothing, and gives an error that `pcall` cannot catch. | |

## Security

| # | Promise | Exception at the time |
| --- | --- | --- |
| P65 | A node with neither `--keys` nor `--insecure` listens on loopback only, and no mode falls back to another. | |
| P66 | A locked node speaks only TLS 1.3, and without a password gives only the status codes of `/health` and `/live`. | |
| P67 | A role can do only what is listed for it, in commands, scripts and HTTP. `monitor` sees no values. | No rights by key; monitors see some names. |
| P68 | Nodes prove their identity to each other. No key votes as two replicas, no user passes as a node, and a replaced server's key is refused. | Once the replacement is known; a cancelled learner's key; clients. |
| P69 | Only the owner can read secrets, and world-readable ones are refused. None shows in a command line, log, error or HTTP response. Passwords have 256 random bits. | |
| P70 | After the nodes restart, a removed user or an old password no longer works. | |
| P71 | Connections that have not logged in are limited in time, number and memory, and cannot keep users out. | Not in CPU. |
| P72 | A script cannot leave its sandbox, or leave anything behind. | |
| P73 | A RESP port closes on an HTTP request, and runs nothing of it. | |

## Added at 70117475

| # | Promise | Exception at the time |
| --- | --- | --- |
| P74 | `REQUIRE` sees the earlier writes of its own transaction, `ADD`s included. | |
| P75 | After a failed `SELECT`, no command runs until `SELECT 0` or `RESET`. | |
| P76 | All lifetimes in one answer, those that it gave included, are true at the instant when it takes effect. | `PTTL` of two shards is an error. Many `TTL`s may be refused. |
| P77 | A script takes effect within a second of its `TIME`. | Plus 12 round trips, its running time up to 2 s, and 4 s for each MB. |
| P78 | A write without a token lands within about 2 s of its connection's close, or never. | 4 s for each MB; a network that holds back both write and close; an unknown proxy. |
| P79 | Only a script that itself needs over 2 s is told to get a token. One that meets a fault gets `REFUSED`. | |
| P80 | A shard starts empty only once, on the formatted folders that its config names. Unused ones cannot replace a shard that was forced to start. | A copy of a formatted folder is an old disk. |
| P81 | Stream commands are transactions like any other. An id from `XADD *` exceeds the last one and never changes, whatever fails over. | None. |
| P82 | `DUMP` and `RESTORE` are atomic, and their payloads pass to and from Redis and Valkey. | 8 MiB. |
| P83 | `MSETNX` sets all its keys or none, across shards, also in a block or script. | 3,300 keys in a block; refusals on busy keys. |
| P84 | `skein import` copies every key with its deadline, and goes on through failovers. | Not one transaction. No tokens, and no later writes. |
| P85 | An import writes nothing if its source is damaged, unsupported or at odds with existing keys. An interrupted one can be repeated. | The options that skip or replace; JSON that is cut between lines. |
| P86 | Data folders of 4ed77cb2 open whole, with their tokens and open transactions. | Every node is stopped first. |
| P87 | A program that follows the manual of 4ed77cb2 keeps working. | The changelog's steps. |

## Added with seals, deciders and moves

The work on pacing, read indexes, caches, the leader's loop and the log promises nothing new. It must keep P1 to P4 and P19 to P21.

| # | Promise | Exception at the time |
| --- | --- | --- |
| P88 | A process that restarts on its seal needs no operator, also beside dead peers. | Reboots; a node that had not yet served; a discarded store; `--seals off`. |
| P89 | A seal vouches for no old, empty or copied disk. A clone still shuts out a process that has resumed. | A machine that is reverted with its memory. |
| P90 | A script that its hot shard decides last is one strictly serializable transaction, and its reply is that of the run that counted. | |
| P91 | Such scripts commit by the thousand each second, in about their order of arrival. | Two hot shards; a hot value that changes another shard's part; lifetimes; over a millisecond. |
| P92 | A dead wallet shard leaves no hot key in doubt. | Only for scripts with a decider. |
| P93 | Other contended scripts wait in line, oldest first. One is refused after at most 4 s there, or 1.5 s without a token. | Only 40 to 110 commit a second at a key. |
| P94 | A move changes no answer. Each slot always has one owner, and its keys, tokens and watches lose nothing, whatever fails. | `KEYS` and `DBSIZE` can be refused. |
| P95 | `skein move` can be interrupted and repeated. After any failure the shards finish or cancel a piece by themselves. | The piece can be unavailable while either shard lacks a majority. |
| P96 | Clients need no change for a move. Requests for a piece wait for a few commits. | Skein's client needs nodes of its version. Cluster-mode clients must fetch the map if the target had no slots. |
| P97 | A moved key never expires early, and a `SCAN` during moves gives each lasting key once. | A lifetime can grow by a few milliseconds, or by 2 ms for each second of a slow copy. Scans on a cluster port. |
| P98 | A shard that is recovered by force takes its slots from what the others know of moves. | They must be up. |
| P99 | Expired keys do not pile up. Writers that give lifetimes too fast are slowed. | |
| P100 | One `SCAN` examines at most 8,000 keys, deleted ones included, and so does not stall after many deletions. | It may return none. |
| P101 | A script that loops over 1,000 keys takes about three rounds, and shows nothing that it guessed. Many similar strings do not make a script quadratic. | A round for each pointer that it follows. |

## Added with resizing, backups, feeds and queues

The work on encodings, batches, threads and packets promises nothing new. For P81, `XREAD` can now wait (P120).

| # | Promise | Exception at the time |
| --- | --- | --- |
| P102 | A transfer of leadership loses no commit and allows no stale read, whatever fails meanwhile. | |
| P103 | Among three replicas it takes one message delay and one sync, and drops no request. | |
| P104 | `add-shard`, `rebalance` and `remove-shard` change no answer, and lose no key, token or watch. | A cut-off node disconnects clients whose writes were in doubt at a removed shard. |
| P105 | They can be interrupted and repeated. Other servers need no new config or restart, even if they were down. A removed shard's nodes end. | Every shard must serve. |
| P106 | Of two operators who add shards at once, one gets an error. | |
| P107 | `rebalance` brings each shard's data and load within about 10% of the mean. | A `{tag}` with more load than that, which it names. |
| P108 | A backup is of one moment, and has every write acknowledged before it began, through failovers and moves. So has one that copies only changes. | |
| P109 | With `backup --follow`, losing the cluster loses about a second. | |
| P110 | A restore gives any number of shards the backup's keys, tokens and deadlines. | |
| P111 | A restore checks the whole backup first, serves nothing until it has everything, and can be repeated. Pruning keeps every moment that it is told to. | |
| P112 | `restore --until` gives whole transactions in a serial order, and none that was sent later. | It can lack the last few milliseconds, or 100 ms after a failover. Errors of the leaders' clocks. |
| P113 | `export` prints all keys of one moment. | |
| P114 | The feed has each transaction that changes anything, whole, once and in a serial order. A cursor resumes it without a gap or a repeat. | Real-time order only between conflicting ones. It waits for every shard with slots. |
| P115 | A cursor is an error if later changes are gone, or after a forced recovery, a restore or a rollback. Kept changes take at most a fifth of the free disk. | |
| P116 | A blocking pop is an ordinary transaction: no element is taken twice, or lost. | A lost reply, except of `BLMOVE`. |
| P117 | A blocked client waits through failovers and moves, and is woken when its key gets an element. | A node that stops or is cut off disconnects it. |
| P118 | The longest waiter is woken first. | Another client can take the element. Those woken together pop in any order. |
| P119 | A blocked client that has closed takes nothing. If the shard is down for the whole timeout, the reply is `REFUSED`. | A client that vanishes silently. |
| P120 | `XREAD BLOCK` misses no entry, and repeats none. | |
| P121 | A message goes out only if its block or script commits. | |
| P122 | Through any node, a subscriber gets each channel's messages once and in order, or is disconnected. | Channels of different shards can overtake each other. It waits while its node cannot reach the channel's shard. |
| P123 | On the cluster ports, a scan by any old slot map finds each key once. | Repeats in a scan that spans a `remove-shard`. |
| P124 | Only the roles `backup` and `admin` can use the feed, backups and exports. `CLIENT KILL`, `CLIENT UNBLOCK` and `SLOWLOG RESET` need an admin. | |
| P125 | Alerts report a named feed that is a minute behind, and a backup that is 26 hours old. | |

## Added with levels, healing, groups and witnesses

The link thread, the pacing and the cures for needless refusals promise nothing new. They must keep P1 to P4 and P19 to P21. For P70, a reload is now enough (P131).

| # | Promise | Exception at the time |
| --- | --- | --- |
| P126 | Until `skein upgrade --finalize`, a new program keeps to the cluster's level. It refuses newer commands, runs beside the previous release, and can be rolled back. | Not with 0.1.0. |
| P127 | Finalizing needs every node, and can be repeated. Afterwards every node has the new level, also one that joins later. | |
| P128 | After that, an older program refuses its folder, and its peers turn it away. | |
| P129 | `skein restart` changes no answer. It takes one replica of a shard at a time, skips a shard that has none to spare, and can be repeated. | `--force`. |
| P130 | `/safe-to-stop` is 200 only if the other replicas would serve without the node. | It reserves nothing. |
| P131 | SIGHUP reloads users and keys, and closes connections whose password, role or certificate no longer holds. If a file is unfit, nothing changes. | |
| P132 | Passwords, nodes' keys and the authority can be changed while the cluster serves. A revoked key is refused. | |
| P133 | `skein heal` replaces a server that stays dead, and loses no commit. Healers can be stopped or run twice. An old server that returns exits. | Until the copy ends, the shard can lose no other disk. |
| P134 | A healer never confirms or forces. It waits while it can reach the server, another replica is unsound, a zone is mostly down, or a limit is reached. | |
| P135 | A machine that is shut down cleanly beside a dead peer needs no operator after its reboot. The seal that it leaves with a peer vouches for no old disk. | That peer's machine must be up, and not have rebooted. |
| P136 | A consumer group gives each new entry to one consumer, through failovers and moves. If that reply is lost, the entry stays pending. | |
| P137 | `XACK` commits together with the other writes of its block or script. Backups keep groups and their pending entries. | |
| P138 | A `WITNESSED` read is fresh once its leader and the witnesses of its term are a majority. | The witnesses must be asked no earlier than the read. |
| P139 | Skein's Rust client uses no answer that is not confirmed, so its reads keep P21. | |
| P140 | The `TTL`s of several shards in one answer are of one instant, or are refused. | As for P76. |
| P141 | A subscriber whose node cannot reach a channel's shard is disconnected after about 5 s. | It stays if that node's peers cannot either, and it has channels on other shards. |

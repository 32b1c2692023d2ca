# Thresholds and special cases at 0.1.0

Status: a record of 0.1.0. Many of these rules have changed since.

The manual gives the limits that users must plan for. These are the finer thresholds and special cases behind them, as they stood at 4ed77cb2.

## Rounds, reads and snapshots

- A transaction of one shard, from the leader's own client and without conflicts, is proposed, certified and delivered in one step, and
  answered when a majority holds it.
- A busy leader sums up its followers' acks for the other shards, and its votes travel with that summary. This costs a fourth δ, and
  takes one packet where the acks took three. If the measured round trip is 5 ms or more it does not, because the delay then costs more.
- A leader sends every round to every follower, so the fastest make up the majority. Unless all nodes share one machine, it transfers its leadership to one whose machine
  is much faster ([journal](starved-leaders.md)).

[`rounds.rs`](../crates/protocol/src/group/lead/rounds.rs) has the details in two tables. A commit also takes a fourth δ if the leaders' clocks differ by more than those 100 ms, for followers must then save a later clock.

**Reads** of one shard write nothing. The leader evaluates one at an instant when no writer of its keys has a vote out, for such a
writer's client may have its answer already. After that, the leader has a majority confirm that it still leads (Raft's **read index**), which takes a round
trip and no disk ([journal](polls.md)). A hot counter always has such writers, so while it is being read they vote only once their timestamp is final,
which keeps each vote out for a message delay and not for a sync ([journal](reads.md#late-votes)). A read of several shards goes
through the log like a transaction. But it can be given up even after a vote, so its delegate waits a fourth δ for each shard to confirm that it was not.
The confirmation brings the values. Votes and logs carry only their sizes, unless they are tiny ([journal](replies.md)).

**All keys.** `KEYS` and `DBSIZE` begin with such a read, whose lock covers all keys of their slots. Where it is delivered, the leader's store takes a snapshot of
the keys' names, and the command then reads those snapshots at leisure ([`key_snapshots.rs`](../crates/protocol/src/delivery/key_snapshots.rs)).
They show the moment at which the last shard granted its lock. A leader leaves out the keys that were due at its own grant, and lists those that are alive at its date (see below). Any other key starts the command again, unless it does not match the pattern.

## Queues at delegates

- **Queues form at delegates.** A leader limits how long a key's queue takes, and names the key when it warns or refuses. The delegate
  then gives that key a congestion window, as it does each shard. A request that waits there holds no locks ([journal](backlogs.md)), and has one deadline
  whatever it waits for ([`waiting.rs`](../crates/protocol/src/delegate/waiting.rs), [journal](deadlines.md)). When many are refused, the refusals are delayed, because those clients
  retry at once ([journal](retry-storms.md)). A request that has waited long for a hot key becomes *urgent* and bypasses the window, which keeps nodes fair to each other. Scripts
  that keep making each other stale share one window, and what a failover has held goes out gradually ([journal](crowds-and-conflicts.md)).

## Timers and leadership

No timer is configured, and no rule's safety depends on one. Each replica measures round trips, with a ping up to ten times a second, and its own syncs. The timeouts for resending, suspecting
and abandoning follow those ([`measurements.rs`](../crates/protocol/src/measurements.rs)).

A follower that misses a heartbeat asks whether the leader's process still runs, which another thread answers. A leader that is only busy then gets 300 ms. One
that does not answer gets about 60 ms, and up to 150 ms where answers have lately been late ([`detector.rs`](../crates/protocol/src/group/detector.rs), [journal](timers.md)).
A new leader takes over all open transactions in one turn. So one that replaces a busy leader gets four times as long as that did, while its process keeps answering and until it has served for 10 s.

A link can have any speed, so no timer says how long a large message may take. Instead the replica is told whenever part of one arrives. A follower counts that as
a heartbeat, a leader does not abandon a transaction whose part may be on its way, and a delegate waits for the reply that it is receiving ([`arrivals.rs`](../crates/protocol/src/arrivals.rs)).

A shard that nobody has needed for 2 s is **idle**: its leader announces that, and sends a heartbeat every 250 ms instead of every 25. A follower that sees anybody look for the leader
asks for a heartbeat at once, so the first write after a silent failure waits no longer than on a busy shard ([`idle.rs`](../crates/protocol/src/group/idle.rs), [journal](idle-shards.md)).

A replica whose disk fails goes on sending heartbeats, so only it can notice. It times its own saves and its store, and tells its leader in every ack whether it is fit to lead. A
leader that makes no progress transfers its leadership to a follower that does ([`health.rs`](../crates/protocol/src/group/health.rs), [journal](progress.md)).
A follower whose ack waits for its disk says so at once. If every majority needs such a disk, the leader stays. Among five, it has its followers check that they cannot reach the silent replicas either. After a second it is **muted**: it tells whoever asks that it does not lead, so that no more writes
get stuck with it, and the next acks end that without an election ([`slow_disks.rs`](../crates/protocol/src/group/slow_disks.rs)).

A delegate cannot refuse a write that may have reached a leader. So if it has not heard a shard's leader for 2 s, it first asks
who leads ([journal](verifying-leaders.md)).

Clients that ask for the slot map need the leaders of all shards. For as long as any node is being asked, nodes gossip them among a
few fixed neighbours ([journal](slot-map-gossip.md)). Transactions do not use that, and it stops when nobody asks.

Nothing depends on the delegate. A leader whose transaction makes no progress sends the others a *status query*, and one that is asked about a part
that never came abandons it, unless a large message is still arriving from the delegate, and that has not released the transaction.

A shard pauses for about 20 ms whenever its leader changes, and whenever one of its nodes starts. Afterwards leadership
returns to each shard's first node (its *preferred leader*), once that has kept up for 30 s, so that leaders end up spread as `skein init` placed
them. A leader doubles that wait each time it has to transfer leadership back again, up to about an hour.

Leadership also moves off a machine that is consistently slow, such as a VM on an oversubscribed host: one whose log syncs have taken
twice as long as a follower's, and a millisecond more, for a third of a second. It does not return while that lasts.

A leader is replaced after 60 to 150 ms of silence, the longer the noisier its machine has been (`skein_election_timeout_seconds`), or after 300 ms if its process still answers. Each time that happens in a row, the next leader gets four times as long for its first 10 s, up to 77 s. Just after a request of several megabytes it gets up to 300 ms more. It transfers leadership by itself if it keeps stalling, or if other shards reach
its followers but not it (`GaveWayToComplaint` among the metrics; look for a firewall or a broken route). Look in the shard's logs for
a node that keeps starting, and otherwise for lost packets, throttled CPU or a disk that hangs. If the metrics count
`Starved`, leadership is moving off slow machines, which helps clients: look for steal time, and for a better host.

## Slow and failing disks

**A replica counts only while its disk work makes progress.** One whose disk is full, hangs or is damaged, so that it cannot save, apply or read, is not offered the leadership
after 1 s of that, and [says so](../docs/operations.md#skeindiskstalled) after 3 s. An idle replica probes its disk every second, unless that is full. If it leads, it transfers the leadership to a follower that does make
progress and has caught up: after 1 s if it cannot save or cannot serve, and otherwise after 3 s. If there is none it stays, and serves what it can.

**Where no majority can save within a second,** an election would not help. So a leader whose majority is in touch and waits for its disks stays for up to 10 s, and the shard serves slowly with saves of up to about 5 s.
A slow disk may turn out to hang, so from a second into each wait until its end the shard refuses new requests, reads too, as if it had no leader.
Meanwhile its nodes do not count as [cut off](../docs/deploying.md#load-balancers). A leader that cannot save transfers to a follower whose own saves take over half a second only after twice their time.
With saves of over half a second, transactions that span shards and write one key [commit once in two saves](bugs/cross-shard-writers-starve-on-slow-disks.md).
Five replicas can be without a leader if two or more are down or that slow and a link is broken too, or if two are down and saves take over 3 s, which is an [open bug](bugs/five-replicas-with-a-broken-link-can-have-no-leader.md).

So with a sound majority, a shard waits only:

- for a failover, or for such a transfer. That takes a second longer if the election is won by a replica that cannot apply, or is far behind in that. A new leader also takes over
  the open transactions, which for hundreds of huge ones takes seconds, and up to three elections more;
- while a replica starts and the rest are no majority, until that has caught up. It may [wait for a peer](../docs/promises.md#what-they-rest-on) that is down, cannot save or has lost its disk, until that is back or an operator
  confirms, as [this table](../docs/operations.md#when-a-majority-is-up-and-the-shard-waits) shows. For one that saves slowly, it waits for several of its saves;
- for keys that are damaged at its leader, until they are [repaired](../docs/disasters.md#damaged-data).

One dead replica of three and one whose store is beyond repair leave no sound majority. The shard mends itself once the dead one is back or replaced,
since a new store takes a restart. At a tolerance of 0 it does so at once, from the third replica. That needs every commit to be readable on a live disk. If the third replica lags by more than the log that is
[kept for it](known-stalls.md#the-last-live-copy-is-damaged), and the damaged store is the only live copy of what it lacks, the shard waits until the dead replica is back.

## Restarts beside an absent peer

- **A restarted replica waits for enough peers** that the silent replicas, the lost disks and the disks that may be old are a minority together. At the default, that is both peers of three; of five, it is three that run, or all four.
  At a tolerance of 0 a majority of intact disks is enough. Every replica counts, however long it has been away, because [no exception is safe](counting-every-replica.md). With three replicas at the default, this is the price:

  | Situation | The shard |
  | --- | --- |
  | A power cut after which all return; a dead node is replaced or wiped; a peer dies during a handover; a replica that was cut off stands in for a dead one | serves |
  | A restart beside a peer that is dead, or whose disk hangs or cannot save | needs a confirmation |
  | A restart or a power cut while a peer's disk is empty, in quarantine or foreign | needs a confirmation |
  | A restart while a successor or an empty disk is copying | needs a confirmation, or serves once the copy has ended |
  | `skein replace` of a dead node while a peer is recovering | needs a confirmation first |
  | An empty disk or a successor beside a peer that is dead or cannot save | waits for that peer |
  | A store that is beyond repair, beside a dead peer | mends once the peer is back or replaced |
  | An old disk beside an empty one, or two that are known to be old | waits for a newer disk |

  Five replicas bear a restart beside one dead peer. After a power cut they need a confirmation if one stays down or is empty, and a node on an old disk must be stopped for it.

**Rollbacks are reported.** A node whose peers remember that it had saved more than its disk holds logs "started with a disk that was rolled back", or "with an empty disk", which is
expected after `skein replace`. `skein status` shows that until the node next restarts. The node then catches up, and nothing is lost. But find out who restored the disk. Peers cannot always tell,
so silence proves nothing.

If more disks of a shard are rolled back than it tolerates, it may serve without its last commits. A node that had counted that shard's acks, and has not restarted since, then logs "saw shard 3 lose commits" when it next
uses the shard, and warns for an hour. Transactions with other shards may be half applied. Stop the shard's nodes and put the newer disks back if they exist, and otherwise reconcile your data.
A replica that knows one of the lost blocks to be committed never lets it be overwritten. If it has kept running, it logs "its shard serves without block N", moves its data to `quarantine/N.foreign`, which is
never deleted, and is rebuilt. If it has restarted, it [waits](../docs/operations.md#when-a-shard-is-unavailable) with its data in place.

## Writes without a token

**A write without a token takes effect soon or never.** Its client may give up, and go on to later writes, which it must not overwrite. So a leader accepts it only within about a second of its
node taking it up, and 4 s more for each megabyte. Later the node only finds out whether it was committed or refused. A node takes up no such write from a connection that is closed and has been silent for a second.
If the close may be waiting behind unread input, the node first sends a reply, and waits 250 ms for a reset.
A client that it has not heard for a second must acknowledge a reply before its next request starts, and a write that has waited unread for about two seconds is refused.
An acknowledgment is also needed after the node, or an earlier request, has been stuck for two seconds. A script must reach its write within about two seconds of its first run.
And a node that is not ready answers such a write before it hangs up, because libraries resend what a lost connection has left unanswered.

*Limits:* it can still land for about two seconds after its client has closed the connection, and later if the network has kept both the write and the close from the node.
That a lost close alone can still be enough, in rare cases, is a [known issue](bugs/lost-close-lets-a-write-land-late.md).
A write of several shards takes its place in the order from the fastest of their clocks. Only a token is proof against all this.

## Overload and connections

A hot key is overload too, even on a healthy cluster. Writes of one key that span shards take turns, a message delay each, so a fixed
number of clients is slowed, and is refused only if a turn for each takes most of 0.7 s. `ADD` avoids that.

A request has one deadline: 0.7 s after it reached its node, plus twelve round trips between nodes. Until then it may wait and be tried again; after that it is refused, unless an
attempt is under way. For 2 s after a node has seen a client hang up on a slow request, clients with one request at a time get 150 ms instead. So a client's timeout should be a second or more.
A request holds its connection meanwhile. To keep a failed shard or a hot key from using up a pool, give that 0.7 s of their requests, or give them a pool of their own.

An overload makes no backlog inside the cluster. But clients that retry keep their own, and where that takes the servers' processors, or the keys are few, it can outlast
its cause by many seconds. An overloaded node [takes new connections only as fast as it answers them](../docs/commands.md#limits), so connecting may take a second or more. Clients should back off, and give up in time ([figures](past-runs.md#backlogs)).

A flood of requests is overload. It is queued and refused at the node that it enters, apart from the clients that send one small request at a
time, and those go on being answered. Their wait is not held to 250 ms: in two runs of 30 minutes it passed that in 16 rounds of 857, and reached 0.7 s. Those runs had no
election, but where a flood leaves the event loop short of a core, the leader can change; the [journal](cost-limits.md) has the figures. That is an [open bug](bugs/floods-delay-other-clients.md). A client that
pipelines shares the flood's queue, and may get `REFUSED`. `FLUSHALL` writes every key, so everybody waits for it.

A client that closes its side of a connection still gets its replies. But once such a connection has been silent both ways for a second, its remaining writes without a token get
`REFUSED`, because [its client may have gone on elsewhere](../docs/promises.md#4-outcomes-are-definite). So may the next such write of an open connection, if 8 KiB of its input have waited for that second, or if any of it may have waited for two, as after a pause of the node. And a node that is more than half a second behind with accepting connections
drops those that are already closed, unread, for their clients have most likely timed out.

For 2 s after that, or after it has refused a request for overload, a node lets new connections wait, for up to two seconds, while 64 others have yet to get their first answer. Only a few dozen can wait. Further attempts to
connect are ignored, so they take a second or more, or time out. Requests for a failed shard, and slow scripts that find no thread, count for none of this. So keep your connections open.

A node stops reading from a connection that has 16,384 `ASYNC` units running, 1,024 ordinary commands waiting (up to 16,384 on four of its connections),
8 requests for the slot map, 32 MiB of any of these, or 32 MiB of unread replies. So if your client writes a whole pipeline before it reads, keep
the replies to each pipeline under 32 MiB. A connection that lets 128 MiB of `ASYNC` replies pile up is dropped.
So are the connections that hold the most, if all together hold more than 256 MiB or a quarter of `memory`, whichever is more.

## Expiry

A key expires once, for all clients. No command that starts after the deadline sees the key, and once anybody has seen
it gone, no failover or wrong clock brings it back, because it has been deleted through the log like any other key.
A leader looks for due keys twice a second. A command that finds an expired key first has it deleted, which takes that
command about three rounds instead of one. That goes for `SCAN` and `DBSIZE` too.

Lifetimes are counted in the **shard's time**: elapsed time on its replicas' monotonic clocks, which no wall clock can move.
Nor can NTP speed it up. While NTP slows a clock down, it may be slow by 0.05%.

- **A lifetime counts from when the leader takes the command in, not from its reply.** It never ends early by that count, and is normally
  exact to the millisecond. Each change of leader adds about one message delay. A transaction that waits, as for a shard that is down, uses
  up the lifetime meanwhile, and its key may be gone by the time you get `OK`. For a lock or a lease, count from when you sent the command.
  If the transaction meets a key with a deadline, the lifetime may instead count from when it takes effect, which is later.
- Whether a key is alive, and its `TTL` and `PTTL`, are judged when the transaction takes effect, however long it has waited. So a transaction of several shards that meets a deadline takes three more message delays.
  If it reads or gives a lifetime on one shard and meets a deadline on another, it takes [up to three more again](bugs/ttls-of-two-shards-count-from-two-instants.md#cost).
  One that reads or gives lifetimes on several shards shows them [at one instant](bugs/one-answer-shows-two-times.md#what-is-left), to about a millisecond if the wall clocks have agreed for over a minute. That often takes one more delay. It may be refused after a change of leader, or if a shard is slow or distant.
- The time runs on through restarts, pauses and the loss of a majority, as long as a replica that kept running takes part in the next
  election. It may then be slow by 0.1% of the time without a leader.
- It runs on in the same way while all replicas are down, as long as one in the next election comes back on a machine that has not rebooted.
  Otherwise the time goes on from the log, since an outage cannot be told from a wall clock that is ahead. Every key that had a deadline then ends later by the length of
  the outage and up to 2 s more, and its `TTL` may rise by those 2 s.
- A Unix time (`EXPIREAT`, `EXAT`) is turned into a lifetime by the leader's wall clock as the command arrives, to within 2 ms. So it
  is as wrong as that clock is then, and does not follow a later correction. `EXPIRETIME` converts back by the leader's clock at that time.

## Commands on all keys, and the slot map

`KEYS` and `DBSIZE` answer for one instant on all shards, and so does a `RANDOMKEY` that finds nothing. For that they take a snapshot of the keys' names,
which writers wait for about as long as for two commits. A shard keeps eight such snapshots at a time, and those of a node that has died for about five seconds. The command is refused if there is no room for another,
or while a write to one of its slots is in doubt. It starts again if a leader changes before the command is done with its shard, or if it covers several shards and a key's lifetime ends just as the snapshot is taken. For `KEYS` only keys that match its pattern count.
It is refused instead once it has run for 0.7 s, or has gathered 16,384 names or 1 MiB of them.
So `KEYS` and `DBSIZE` of several shards are [refused while many keys expire](bugs/keys-is-refused-while-many-keys-expire.md), mostly so at 1,000 a second on 1 ms links. The reply is then
`REFUSED keys expired just as their snapshot was taken, or a shard has lost it; SCAN needs no snapshot`. They are also sometimes refused over very slow links. Instead:

Keys are placed as in Redis Cluster: CRC16 into 16,384 slots, counting only the `{tag}` if there is one. Keys
with the same tag share a shard, which makes their transactions cheaper. `CLUSTER SLOTS`, `SHARDS` and `NODES`
name each shard's leader as its master, and a [client](../docs/commands.md#cluster-mode-clients) that goes there saves a hop. They show who is thought
to lead, not who is healthy; for that, use `skein status`. If no node has been asked for three seconds, the reply
waits up to 0.2 s for the leaders to be gathered. Otherwise it comes at once, and names a new leader within
milliseconds of its election. Asking every node costs the cluster no more than asking one. `INFO skein` gives the node's own name, role,
ballot and HTTP address, and at a leader how many blocks its slowest follower lags.

## Pipelines

A connection has one transaction in flight. The commands and blocks that are waiting when it ends share the next one, so a long
pipeline takes a round for every few hundred blocks or few thousand commands ([measurements](pipelined-blocks.md)). This needs no setting, and changes no outcome:

- Each command and each block has its own outcome, and each token its own saved answer. A `REQUIRE` sees the writes of the blocks before it.
- No other client sees the effect of a later one without that of an earlier one, whatever fails meanwhile.
- If a shared transaction is refused, its commands and blocks are tried again, at first one by one. Only those that are refused
  alone get `REFUSED`. As after any other error, the later ones still run.
- If one is refused only at its deadline, so are those that have waited behind it for the same shards, without being tried. After two such
  waits, so are those that need any one of these shards.

## Cost

| Operation | What it reads and writes |
| --- | --- |
| `DEL`, expiry, or overwriting the key | One record, whatever the size |
| One field of a hash, one member of a set, `ZSCORE`, a random field or member | One page of about 1 KiB, or a few |
| One element of a list or a sorted set by index, rank or score; a push or a pop; `ZCOUNT` | One page for each level of a tree. Ten million elements have five or six levels |
| A range | The same, plus what it returns or removes. A `LIMIT` offset is free |
| `LTRIM`, `ZREMRANGEBY…` | What it removes, or what it keeps if that is much less |
| `LINSERT`, `LREM`, `LPOS` | Every element up to the last match, as in Redis. The [cost limit](../docs/commands.md#cost) ends a search after about 400,000 short ones |

A short command can do a lot: `EXISTS` reads its key's whole value, and `EXPIRE` writes it again. A transaction's **cost** on a shard
is the size of the records that it reads there, plus that of those it writes, plus 256 bytes for each.

- A record is a key with its string; a hash of up to 1 KiB; a page of a larger hash, which has about 1 KiB of fields; or a field of
  more than 512 bytes, which is kept by itself. So a small field costs the same whatever else its hash holds.
- A set is stored like a hash. A list is a tree of records of up to 1.25 KiB, in which an element of more than 128 bytes is kept by itself.
  A sorted set is both. Each element that is passed or returned costs its size once more, each use of a page about 100 bytes and half
  the key's length, and each member that is added or removed a few hundred bytes. One transaction can change a few thousand scattered
  members of a huge sorted set, and about 25,000 of a smaller set. Split a larger `ZREMRANGEBYSCORE` by using `ZREMRANGEBYRANK`.
- Adding or removing a field or member also costs a byte for each one behind it in its page. That matters only in a page that has grown large (see below),
  where a transaction can still change about a thousand.
- A large record counts once when it is read and once when it is written, however many commands use it. Ten thousand `APPEND`s to one
  key of 1 MiB cost 2 MiB.
- `BITCOUNT` and `BITPOS` add the size of their range, each time. `SETBIT`, `SETRANGE` and `BITFIELD` add the bytes that they append.
  `INCRBYFLOAT` adds about 4 KiB, and up to 1.3 MiB for numbers of thousands of digits.
- A plain `SET` or `MSET` does not read the old value. Every other command does, `DEL` included: one transaction can delete 31 keys of
  1 MiB. `DEL` of a collection, of any size, reads only its first record.

The command that takes the cost past 32 MiB fails with `ERR transaction is too expensive`, which inside `MULTI` undoes the block. That
is decided once, by the leader, and logged, and `ONCE` saves it like any other answer. Split the transaction.

A request is **expensive** if it costs or returns more than 16 KiB, if it is itself longer than about 4 KiB, or if it writes and returns more than about 5 KiB.
A value counts as often as it is returned, and so do the fields that `HSCAN` examines, whether they match or not. A leader does at most 512 MiB of
expensive work a second, rests after it for as long as it took, and does none while its log or its store is behind. Cheap requests pass those that wait, unless they need the same
keys. An expensive request that has waited for 0.7 s gets `REFUSED`.

## Stopping and replacing a node

**Clients of a node that is not ready** are disconnected, so that they reconnect to another: right after a `REFUSED`, or once a request has waited a second. That request may still commit, as after any lost
connection, so resend it with its `ONCE` token. A connection that has sent a write without a token gets its answers first, however long that takes, because a library would send that write again.
While a whole shard waits for its disks, its nodes disconnect nobody for the first 10 s, since no other node would answer sooner. For that long they still have a leader, so only those whose own disk has stalled answer 503.
Idle connections stay open, and `INFO` and `skein status` always work. A node that is paused or hangs cannot disconnect anybody, so have the load balancer close its
connections, as that configuration does. **Do not let it close those of a node that is merely not ready.** `scripts/load-balancer` cuts off, pauses, restarts and replaces nodes behind it, and fails if a client waits more than 2 s.

On SIGTERM a node transfers leadership. After 100 ms it stops accepting clients, and closes each connection as soon as it has no request in
flight and no open `MULTI` or `WATCH`. After a second it stops reading from the remaining connections, answers what it has read, and exits. A socket on which it has
just answered a write without a token stays half open for half a second, so that the client can read that. Skein's
client moves on without an error. A Redis library sees a closed connection, and reconnects or reports it as it is set to.

| Step | What happens | To stop there |
| --- | --- | --- |
| Copy | The learner copies a snapshot and follows the log of the old server. No other node knows of it. `skein status --dir prod` shows it. | `--no-promote` returns once it has caught up. `--cancel` removes it; then disable its service. |
| Drain | The learner has been promoted. For 2 s the old server transfers leadership, fails `/health`, and closes its clients' connections between requests. | It is too late. To go back to the old machine, replace the successor in turn. |
| Take over | The old server stops voting, hands over the end of its log, and exits. The shard pauses for about 20 ms, as at any restart. | |

The command can be interrupted and run again. If the old server stays down for 10 s, the command goes on as for a dead one, and the learner keeps what it has copied. If the old server is
up and cannot be copied from, as with damaged tables, add `--now` for the same effect. A learner whose own disk is full or hangs is not promoted, unless you add `--now`.

Several learners of a shard may copy at once, but they must take over one at a time: if all the old servers leave together, the shard stops until an [unsafe recovery](../docs/operations.md#when-a-shard-is-unavailable). So a command first gets
its turn from a majority of the shard's servers, and waits while another has it. The turn of a command that was killed lapses after 15 s. A copy of `prod/` that has missed a replacement
is refused, so **replace a shard's servers from one copy**. `--force` skips that check, and the need for a majority.

If the node does not answer or is recovering, there is no learner and no way to cancel. The command checks that the shard's other nodes answer, can save and have caught up since they started. It does so even if the old server runs on an empty disk, whose volume may only be unmounted. If one waits for the dead server, [confirm](../docs/operations.md#when-a-majority-is-up-and-the-shard-waits) first. It changes only the files in `prod/`. The change takes effect when the
successor starts: it tells every node, however long some are down or cut off, and copies from its peers. The shard serves meanwhile, with one replica fewer. Wait for the copy to finish before you replace or restart another node of the
shard.

### Afterwards

The old server may come back at any time. Nodes that know of its successor ignore it, and it exits with "this server has been replaced" once it reaches one that has caught up since its start. Disable its service, and delete its data once the successor is a follower.

If two people replace the same node, no harm comes of it. The command refuses if the shard already knows a server that the
folder does not. If both get that far, the later successor keeps the place, and the other ends as an old server would,
naming the winner. Keep the winner's folder.

## Damaged data

**A scrub** reads the store's tables from the disk in the background: all of them after a start, at 16 MiB/s, and from then on at 1 MiB/s on
average. That is each table every nine hours at 33 GB, and every 20 s in a small store. Clients, compactions and snapshots find damage too.

**A damaged table is repaired**, and so is one with a sector that cannot be read. The node fetches the keys that the bad blocks held from its peers, and serves
all other keys meanwhile. Requests for those keys wait, usually for well under a second. After 5 s they get `REFUSED`, except
for a write that has come through another node, which waits on. It then rewrites the table, reads it back, and
only then removes the old one. Every replica may be damaged at once, so long as each range is intact on one that is up to date, or that can work it out from its log. `skein status` and the metrics
`skein_damaged_tables`, `skein_tables_repaired_total` and `skein_scrubbed_bytes_total` show all this.

**A repair can stall.** A peer leaves out the part of a range in which a table that it must read is damaged, even if the damage is in other keys. If the peers together have not
supplied a range for five seconds, the status and the log say that the node "cannot repair" its tables. It keeps asking, and serves the other keys. It cannot
send a damaged table in a snapshot either, so a replica that needs one asks its other peers in turn. Bring back any peer that is
down. If all are up and damaged, the stall [may last](bugs/overlapping-holes-after-crash.md): wipe none of them, and keep a copy of every data folder. The node also keeps reading the bad blocks, and
needs no peer if they were unreadable only for a while. A shard's sole replica waits for that however long it takes, and keeps its data in place.

**A store that cannot be repaired is replaced.** A replica that waits for a range falls behind, and its peers may no longer have the range as it was. Or the range
exceeds 64 MiB. After 5 s of that, or 10 s if nothing reads the range, the node copies a snapshot from such a peer, reads it back, and restarts by itself. It keeps its log, so it does not count as a lost disk, and several
replicas may do this at once. It needs room for both stores. If it could not restart without a peer that is down or cannot save, it waits until that is back or replaced.

**Files in the wrong place.** Every file says which cluster, shard and node wrote it, and the log, the store and each snapshot also say which initialization
of the shard (its *origin*) they belong to.

| What is in the wrong place | What the node does |
| --- | --- |
| A whole data folder, or its `identity` file is damaged | It does not start, and touches nothing, because the folder may be another node's. Mount the right one, or start it empty. |
| Anything but `lost+found` or the node's own notes and reserve, in a folder that is no node's yet | It does not start, and touches nothing. Give it an empty folder. |
| `log/` or `store/`, or one of their files, from any other node, or from an earlier copy of this one | At its start it logs whose the file is, moves its log and its store to `quarantine/N.foreign`, and is rebuilt as below. That copy is never deleted, and `skein status` shows it. If their owner needs them, put its `log` and `store` together in its `restore` folder, as below. Then delete the copy. |
| Its own log and store, from another origin | It [waits for you](../docs/operations.md#when-a-shard-is-unavailable). |
| A volume that is mounted, or a folder that is moved or deleted, while the node runs | It stays on the folder that it started with, and `skein status` says so. Restart it to use the one that is there now. |
| `log/` or `store/`, moved in while the node runs | It changes no file there, and stops when it needs to. Restart it to use them. |
| A table, put there while the node runs | It fails its checksums, and is repaired. |
| A `.note` file | It logs that, and ignores it. |
| An extra table or segment, which the store or the log does not list | It deletes the file as an orphan from a crash. |

So do not seed a node with a copy of its peer's files. Start it empty. And **stop a node before you move or copy anything into its `log/` or `store/`, or
into their place**, because it notices other files only once `log/segments` or `store/manifest` is replaced. Paths in its log that begin with `./` are in its data folder.

**For any other damage the node is rebuilt.** That is damage to the log, which is read at each start, or to the store's manifest; a file that is
missing or cut short at a start; and a range that a read still waits for and that no peer can supply, if a peer's snapshot is older than the node's
last checkpoint. The node moves its log and its store to `quarantine/1` in its data folder (the next time to `quarantine/2`, and so on), restarts
empty, and copies everything from its peers. Until it has caught up it counts as a lost disk. An I/O error that is not in reading the blocks of one of the store's tables is not
taken for damage, nor is a new table that cannot be opened: the node stops, and leaves its files alone.

`skein status`, the log and the metric `skein_quarantined_copies` show what is in quarantine. The node deletes it once it has caught up,
has saved a checkpoint, and has read its whole new store back against the checksums. A copy whose name ends in `.keep`
is left to you, because the shard may lack commits that it has. That happens when an operator has stepped in, by an unsafe recovery, by
reinitializing the shard or by putting another copy back, and to any copy of another origin or shard, or with a commit that the shard lacks.

## The reserve

Every node keeps a **reserve**, the file `reserve` in its data folder (`du` shows its size, and `ls` does not). It holds what the node needs
to delete data: room to flush its memtables, to save a checkpoint and to rewrite its largest table, plus a margin of 64 MiB for the transactions that are under way. When less than another such
margin is free, the node gives the reserve up and counts as full. An empty node has little to delete, so its file starts at 3 MiB, and reaches the full size at about 5 MiB of data.

- While a majority of a shard is up and has room, nothing else changes. The full replica acks until its reserve is used up, and is then
  left behind and loses nothing. Give it room, and it catches up.
- A replica that needs a snapshot and has no room for two stores **discards its own**, restarts by itself, and copies again. It does so after a few failed copies, and only while
  a majority of the shard, without it, is up and has saved stores that are more recent than its whole log. It keeps its promises, so it does not count as a lost disk. While a peer is
  down it waits, for it may be one of the last two copies: bring the peer back, or give it room. A replica that is still being rebuilt needs only one such peer. The snapshot itself must fit.
  A replica whose log has had no room for 5 s does the same, if the stores of that majority are smaller than its own, together with an unusually large log. So deleting keys helps it too.
- Otherwise the shard answers `REFUSED the disks of shard N are full` to [nearly all but reads, `DEL` and `FLUSHALL`](../docs/commands.md#full-disks).
  Delete keys (not with `EXPIRE`, and not under `ONCE`) or add space. The nodes rewrite their tables without the deleted rows, and take writes again by themselves once they can afford
  the reserve and two margins. That takes about as long as copying the store.

A program that goes on filling the disk takes the released reserve too, so stop that first. Where the file system cannot allocate ahead, the node
says so in its log and only leaves the space free. Where it compresses or copies on write, the reserve may not hold.
On a disk of less than 1 GiB the margin is a sixteenth of the disk, as measured when the node starts. The shard then refuses any transaction that logs and writes more than its replicas' smallest margin,
with `REFUSED a disk of shard N is too small for this transaction`, and takes other large writes more slowly. A new value counts twice, for the log and for the store, and so does a write's reply.
So does what a write reads on other shards, and what a script fetches from several shards at once, because each of their shards logs it. Above 16 KiB such a request takes a second attempt.
A resend or an `OUTCOME` still gets a token's saved answer. If an earlier attempt got no reply, ask `OUTCOME` before you split the transaction.
Replies of megabytes pass one at a time, because each stays in the checkpoints until it is released.
What a new leader inherits cannot be refused, and [can use up such a reserve](bugs/inherited-replies-use-up-the-reserve.md), above all while the node that took it from its clients is down.
The shard then refuses even deletes. Add space, and it heals without a restart.

## Scripts

`SCRIPT LOAD` does not check the syntax of a script over about 200 KiB, whose errors show when it is called. A `DECLINED` counts a script's calls up to 16,381. No two scripts on one node get the same microsecond from `TIME`.
Each connection has one slow run at a time. Such a run first gets about 20 ms, for which it may wait 0.7 s, on one of two threads. One that needs more starts again as a long run.
A script that is sent alone, without a token, and only reads less than 8 MiB, need not guess the time of its `TTL`s.

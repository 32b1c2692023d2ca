# The journal

One entry for each decision: the problem, the options with their numbers, the choice, and what went wrong on the way. An entry describes things as they stood when it
was written, and [the manual](../README.md#manual) describes them as they are. [The bugs](bugs/README.md) have a file each, and an index by harm.

AI models wrote Skein and this journal. "I" and "we" are those models, and every review and check recorded here was made by a model.

Start with the twenty decisions below. After [a short guide to the entries](#reading-an-entry), all are listed by subject: [the protocol](#the-protocol), [speed](#speed), [benchmark runs](#benchmark-runs),
[the code](#the-code), [storage](#storage), [commands and clients](#commands-and-clients), [testing](#testing) and [operating](#operating).

## Twenty decisions that matter

Each conclusion describes Skein as it is now. Where a later entry changed the decision, the conclusion links to it.

### Committing and reading

1. **[Skeen's algorithm is woven into Paxos](weaving.md).** A shard's proposed timestamp is also its Paxos entry, and the acks carry its clock. So a commit across shards takes three message delays and one sync, where stacking the two would take six and two.
2. **[Shards vote while their followers sync](votes-beside-acks.md).** A leader checks its part and votes as soon as it has all the proposals, so the votes add no delay. Even a write without conditions needs votes, because timestamps alone can contradict real time.
3. **[Only conflicting transactions wait for each other](convoys.md).** Under total order, one paused leader stopped the whole cluster. Now a transaction passes those that it does not conflict with, and a shard gives up a stuck one that blocks others, unless it has voted on it.
4. **[A read of one shard needs no disk and no lease](polls.md).** The leader asks its followers whether it still leads, and they answer from memory.
5. **[Skein's own client reads in two delays](witnesses.md).** It asks a follower itself while its read is on the way to the leader. That was removed for overloading a crowded machine, and [came back](two-delay-reads.md) for hosts with cores to spare.
6. **[Shards forget transactions without trusting a clock](forgetting.md).** Each node says which of its transactions it still awaits. A shard forgets the others once no other shard can ask about them.
7. **[A logged verdict stands](logged-verdicts.md).** Replicas take a rejection from the log, and replay a commit with no limit on its cost. When each judged the cost again, two legal commands could stop a whole shard.
8. **[A queued request has one deadline](deadlines.md).** It waits at its client's node, where it holds no locks, and is refused after about 0.7 s, or sooner if clients are hanging up. On [databases 1 to 15](databases.md), each of which lives on one shard, a request without a token [goes on waiting](waiting-in-outages.md).

### Restarting safely

9. **[A starting replica counts every peer](counting-every-replica.md),** however long that has been away. The silent replicas, the lost disks and the disks that may be old copies must together be a minority. Each shortcut around this rule lost commits or stopped a shard.
10. **[A seal tells a restart from a restored disk](seals.md).** A note in the machine's memory names the node's last save. If the disk ends in that save, the node can rejoin beside a dead peer without an operator.
11. **[A new process shuts out the former one](epochs.md).** Each start without a seal takes a higher epoch, and peers ignore lower ones. So a node that runs twice loses no commit.

### Time

12. **[A TTL is judged once the transaction holds all its locks](dating.md).** The leader logs that time before it votes, so expiry agrees with the order of transactions. A new TTL [starts between the request and the reply](promises-instead-of-cures.md), so count it from the request.
13. **[A write without a token needs a sign that its client is still there](stamps.md).** It starts only within 2 s of the client's last input or acknowledged reply, so that an abandoned write does not land long afterwards. [A long pipeline goes on](progress-not-age.md) as long as its client keeps taking the replies.

### Redis's workloads

14. **[A pipeline shares one transaction](pipelined-blocks.md),** which keeps its order, and each `MULTI` block keeps its own outcome. If a shard fails, the other leaders [withdraw](withdrawals.md) the commands that do not need it. To allow that, a round across shards takes five message delays and one sync.
15. **[The shard with the hot key decides last](contended-scripts.md).** It runs a contended script again once the other shards have voted, which took one event from about 150 sales a second to thousands. Its outcome [carries other shards' new steps](hot-sales.md), and a second hot shard lends it its keys.

### Storing, changing and testing a cluster

16. **[Slots move by ordinary transactions](moving-slots.md).** Each shard's log says which slots it owns, and one transaction of both shards changes the owner. So a move needs no coordinator, and no node's map has to be right.
17. **[Skein has its own storage engine](storage-engine.md).** Lookups were bound by cache misses, so each table finds a key's block from one cache line. That halved the storage CPU of a booking, against the best existing tables that we tried.
18. **[One number, the level, says which formats a cluster may use](levels.md).** Nodes are upgraded one at a time, and new features stay off until the operator finalizes. [Levels 1 and 2 no longer run](retiring-levels.md), but their folders still open.
19. **[A node batches by what it measures](one-way-to-run.md),** and does not guess what kind of machine it is on. Its waits [follow the time of a save and how late its threads wake](pacing.md), and its clients [get more threads](shared-frontend-threads.md) as the load grows.
20. **[The simulator runs the real protocol from one seed](simulator.md).** It plays many short runs, and aims faults at chosen steps, because faults at random times missed planted bugs.

## Reading an entry

The `Status:` line under each title says whether the entry still applies.

| Status | Meaning |
| --- | --- |
| current | The choice stands. Its figures, constants and names are those of its day. |
| partly replaced, replaced | A later entry, which the line links to, changed some or all of the choice. |
| rejected | The design was tried, and is not in Skein. |
| proposed | The design is not built yet. |
| a record; measured; done | The entry reports measurements or a review of the commit that it names, or describes an earlier release. |

[A table](#old-and-new-names) translates the older entries' words. These come up everywhere:

- A **booking** is the transaction of [the benchmark](../docs/benchmark.md). A rate **holds** if 99% of bookings are answered within 50 ms
  (their **p99**) and the **audit** of all answers is clean. **Bystanders** are the bookings with no key on the shard that a fault strikes.
- **8 × 3** is eight shards of three replicas. **δ** is one one-way message delay.
- The **delegate** is the node that a client is connected to. A node's **door** is the part that talks to clients, and its **event
  loop** the thread that runs the protocol.
- A **planted bug** is a mistake that can be switched on, to prove that a test finds it. A **seed** decides one run of the simulator, and a
  **transcript** is a narrated run that a test compares word for word.
- Many figures are from a shared machine. Its **load** is Linux's load average, to be held against its 32 cores.

## The protocol

- [One rule for replacing a script's run](replacing-a-run.md)
- [Weave Skeen's algorithm into Paxos, or stack it on top?](weaving.md)
- [When does a shard vote?](votes-beside-acks.md)
- [Reads that neither starve nor throttle](reads.md)
- [Reads that wait for no disk](polls.md)
- [A read in two delays, and why no rate holds at 5 ms](witnesses.md)
- [Reads of several shards without the log](optimistic-reads.md)
- [Convoys](convoys.md)
- [Bystanders of bulk work, and of accounts in doubt](bystanders.md)
- [Which messages should cross between shards, and who should carry them?](carrying-packets.md)
- [Followers that carry what no client waits for](carriers.md)
- [A shard whose machines are all starved](starved-shards.md)
- [Fewer bare acks](bare-acks.md)
- [Forgetting, without trusting a clock](forgetting.md)
- [Overload](overload.md)
- [Surges at a busy leader](surges.md)
- [A backlog must drain](backlogs.md)
- [Retry storms](retry-storms.md)
- [One age and one deadline](deadlines.md)
- [Crowds, conflicting scripts, and the burst after a failover](crowds-and-conflicts.md)
- [What a transaction may cost](cost-limits.md)
- [Short commands with long replies](replies.md)
- [A logged verdict stands](logged-verdicts.md)
- [A token's lifetime counts from its outcome](token-lifetimes.md)
- [Verifying a leader before a write](verifying-leaders.md)
- [Replacing a server](replacing-a-server.md)
- [Healing without an operator](healing.md)
- [Balancing without an operator](balancing-unattended.md)
- [A warm standby at a second site](standby.md)
- [Moving slots](moving-slots.md)
- [A map of many ranges](many-ranges.md)
- [Rival operators, and changes that win by a higher number](rival-operators.md)
- [Keeping an old write ahead of new ones](overdue-writes.md)
- [One deadline for each write without a token](one-deadline.md)
- [The change feed](change-feed.md)
- [Adding and removing shards](roster.md)
- [Rebalancing](rebalancing.md)
- [Stalls while a cluster is resized or backed up](resizing-stalls.md)
- [Replacing a server that is alive](learners.md)
- [A node that runs twice](epochs.md)
- [Restarting one of five while another is down](five-replicas.md)
- [Restarting while a peer is dead](exclusion.md), a design that was removed
- [Serving with a majority](rollback-tolerance.md)
- [Parity in each table](parity.md)
- [Counting every replica](counting-every-replica.md)
- [Restarting on a seal in the machine's memory](seals.md)
- [Planned reboots: a peer keeps the seal](planned-reboots.md)
- [A machine that is reverted with its memory](reverted-machines.md)
- [Starting a shard once](origins.md), whose first bootstrap was removed
- [The config names each shard's founders](founders.md)
- [Zones in the config](zones.md)
- [Two histories of one shard](two-histories.md)
- [A leader that only other shards cannot reach](complaints.md)
- [Timers from measurement](timers.md)

## Speed

- [The busiest leader's one thread](hot-leader.md)
- [The leaders' loops: fewer moves, one run, and warm caches](leaders-loops.md)
- [A link thread for the busiest leader](link-thread.md)
- [Pinning each shard to a core](pinned-shards.md)
- [Bookkeeping by the batch](batched-bookkeeping.md)
- [From the parser to the log](flat-path.md)
- [A part as one flat buffer](flat-parts.md)
- [How many threads serve clients](shared-frontend-threads.md)
- [Fewer hand-overs between threads, and what else did not make a turn cheaper](cheaper-turns.md)
- [Several doors, and clients with many connections](doors.md)
- [Bursts on the busiest shard, and the core that takes the interrupts](interrupts.md)
- [Packets, wake-ups and syncs](packets.md)
- [Pacing](pacing.md)
- [Pacing by the machine's load](pacing-by-load.md)
- [Naps that end when their work has come](stacked-waits.md)
- [The bursts that lose runs of 60 s](bursts.md)
- [Working through a stall](working-through-stalls.md)
- [Whose the disk's stalls are](disk-stalls.md)
- [The opening: from idle to the full rate](opening.md)
- [200,000 a second on one machine](full-machines.md)
- [Stock clients on a full machine](stock-clients-at-full-load.md)
- [Sixty shards on one machine](sixty-shards-on-one-machine.md)
- [A sale's first seconds, and 185,000 a second](first-seconds.md)
- [Huge pages, made ahead of the heap](huge-pages.md)
- [Reads in two delays, again](two-delay-reads.md)
- [The fixed cost of a shard](cheap-rounds.md)
- [Where a slow request waited](traces.md)
- [Leaders on starved machines](starved-leaders.md)
- [One policy for leadership transfers](leadership-policy.md)
- [Leaders and timers that know sites](leaders-that-know-sites.md)
- [Choosing leaders by what their hosts withhold](leaders-by-steal.md)
- [A transfer of leadership in one message delay](succession.md)
- [Where a transfer's time goes](quick-transfers.md)
- [Idle shards](idle-shards.md)
- [The slot map without a full mesh](slot-map-gossip.md)
- [What is the least wait that these machines allow?](null-relay.md)
- [Setting up the peers](peers.md)
- [A profile-guided build](optimized-build.md)

## Benchmark runs

Each is of the commit that it names. [The manual](../docs/performance.md) has the figures to quote.

- [The baseline](baseline.md)
- [Runs of the benchmark before 0.1.0](past-runs.md)
- [What the fixes cost the main job](cost-of-the-fixes.md)
- [What the root cures and the new crates cost the main job](cost-of-the-cures.md)
- [The figures on one machine, beside their goals](one-machine-figures.md)
- [The release build beside 0.1.0, and while it resizes or is backed up](release-build-figures.md)
- [The figures of 0.2.0 on one machine](final-figures.md)
- [What the fixes after 0.2.0 cost a booking](cost-of-the-later-fixes.md)
- [What a booking costs with the cures of level 4](cost-of-level-4.md)
- [The figures at level 4 on one machine](figures-at-level-4.md)
- [The figures of 0.4.0 on one machine, and beside other databases](figures-of-0.4.0.md)
- [On separate machines](separate-machines.md)
- [The frozen job on 180 machines: passive leaders, and fewer restarts](passive-leaders.md)
- [A noisy fleet on one machine](noisy-fleet.md)
- [Hops, batches and leaders on 180 servers](hops-on-180-servers.md)
- [The target's size: 180 servers, and 2 TB](full-scale.md)
- [Where does a booking's time go on 180 servers?](where-the-time-goes.md)
- [The main job on 2 TB of real rows](two-terabytes.md)
- [The target again, on chosen machines](the-target-again.md)
- [Sixty shards, from the first second](sixty-shards.md)
- [The work on the tail, in sum](the-tail.md)
- [More data than memory](more-data-than-memory.md)
- [A thousand nodes](a-thousand-nodes.md)
- [Two hours with restarts](soak.md)
- [Our engine against RocksDB and fjall, at 200 million keys](engine-comparison.md)

## The code

- [An operation's properties come from one function](op-traits.md)
- [Which threads a node has](threads.md)
- [One way to run: fixed threads, and batching that clocks itself](one-way-to-run.md)
- [Model reviews of the code](reading-the-code.md)
- [Splitting the scheduler](splitting-the-scheduler.md)
- [Plain names, with no change of behaviour](plain-names.md)
- [Pinning the formats](golden-formats.md)
- [The multicast in a crate of its own](multicast-crate.md)
- [Thresholds and special cases at 0.1.0](thresholds.md)
- [What changed before 0.1.0](changes-before-0.1.md)

## Storage

- [The storage engine](storage-engine.md)
- [Space, and bytes written](space.md)
- [Halving the bytes written](bytes-written.md)
- [A smaller log](smaller-log.md)
- [Repairing a range from a peer](repair.md)
- [The real log and store on a faulty disk](faulty-disk.md)
- [Full disks](full-disks.md)
- [Cheaper lookups](lookups.md)
- [A row cache that takes written rows](warm-row-cache.md)
- [Memory for the tables of a large store](table-memory.md)
- [Rebooting and rebuilding a full shard](rebooting-and-rebuilding.md)
- [What a booking costs below the replica](below-the-replica.md)
- [Cheaper appliers, which still reach their own verdicts](cheaper-appliers.md)
- [The log on disk, and sharing a disk](log-on-disk.md)
- [Stalls of the disk in long runs](long-runs.md)
- [Keeping a damaged copy](quarantine.md)
- [Judging health by progress](progress.md)
- [A review: failing disks during elections](disk-check.md)
- [A replica with no room for a snapshot](discarding.md)
- [Every file says whose it is](file-labels.md)

## Commands and clients

- [Corner cases that the manual leaves out](corner-cases.md)
- [Large scripts](large-scripts.md)
- [Secret seeds for hash tables](secret-seeds.md)
- [RESP as the door](resp-as-the-door.md)
- [Parsing requests: a crate, or our own](resp-parser.md)
- [Pipelined commands](pipelined-commands.md)
- [Pipelined blocks, and long pipelines](pipelined-blocks.md)
- [Scripts in batches](script-batches.md)
- [Pipelines: only the proposer withdraws](withdrawals.md)
- [Two promises in place of two partial cures](promises-instead-of-cures.md): when a TTL starts, and trimmed stream entries
- [Ranges, bits and floats](strings-and-floats.md)
- [Hashes](hashes.md)
- [Lists, sets and sorted sets](collections.md)
- [Commands over large collections](large-collections.md)
- [Loading a large collection](sorted-set-loads.md)
- [Streams](streams.md)
- [Consumer groups](consumer-groups.md)
- [Packaging](packaging.md)
- [Levels and rolling restarts](levels.md)
- [Retiring levels 1 and 2](retiring-levels.md)
- [Blocking commands](blocking.md)
- [Figures for Redis's tools](redis-tools.md)
- [Pub/sub](channels.md)
- [Counting the subscribers of all nodes](counting-subscribers.md)
- [Reading RDB, and `RESTORE`](rdb-reader.md)
- [Expiry](expiry.md)
- [Lifetimes for a hash's fields](field-lifetimes.md)
- [Keyspace events](keyspace-events.md)
- [HyperLogLogs](hyperloglog.md)
- [A shard's time without the wall clock](shard-time.md)
- [Deadlines through an outage](outages.md)
- [A time that agrees with the order](dating.md)
- [One moment for each answer](one-moment.md), and [`PTTL`s of several shards in one round](between-two-ticks.md)
- [Commands on all keys](all-keys.md)
- [Numbered databases](databases.md)
- [How the client follows a failover](client-failover.md)
- [A proven age for every command](stamps.md)
- [A write is judged by its connection's progress, not by its age](progress-not-age.md)
- [On databases 1 to 15, requests wait and are not refused](waiting-in-outages.md)
- [Proving that stock clients book exactly once](stock-clients.md)
- [Saved replies, and declines with names](saved-replies.md)
- [Scripts](scripts.md)
- [Contended scripts: deciders and turns](contended-scripts.md)
- [Hot sales as applications write them](hot-sales.md), [batches in line](batches-in-line.md), and [scripts of many connections in one turn](joint-batches.md)
- [Needless refusals: offers, dropped replies and voting last](needless-refusals.md)
- [Loops over unknown keys](reading-loops.md)
- [The Lua sandbox](lua-sandbox.md)
- [Testing scripts from the client's side](script-clients.md)

## Testing

- [Fixing the worst bugs of 0.4.0](fixing-0.4.0.md)
- [The simulator](simulator.md)
- [One turn for the server and the simulator](one-turn.md)
- [The test equipment in detail](test-equipment.md)
- [Pinning a disk format with real folders](upgrade-fixtures.md)
- [The benchmark's exact definitions](benchmark-definitions.md)
- [Letting the benchmark see a full store](a-full-store.md)
- [Writing a history straight into the tables](growing-a-store.md)
- [The real log and store inside the simulator](joint-simulation.md)
- [The seeds that still failed, and other known stalls](known-stalls.md)
- [Taking the planted bugs out of the rules](mutants.md)
- [CI in under twenty minutes, and quicker builds](quicker-ci.md)
- [What each release added and fixed](earlier-releases.md)
- [Overload in the simulator](simulated-load.md)
- [Frontends in the simulator](simulated-sessions.md)
- [Crossing every command with every path](mixed-runs.md)
- [Testing scripts](testing-scripts.md)
- [Racing commands at the limits](races.md)
- [Checking real processes under faults](fault-check.md)
- [An independent check by models](independent-check.md)
- [The list of promises](promise-list.md)
- [The check of the promises](promise-check.md), and [the earlier ones](promise-check-earlier.md)
- [A check of the cures after 0.3.0](checking-the-cures.md), [of the hot sales](checking-the-hot-sales.md), and [of reads, sites and rights](checking-reads-and-sites.md)
- [A check of 0.4.0](checking-0.4.0.md)
- [Checks that had been loosened](stricter-checks.md)
- [Are the checks as strict as in 0.3.0?](review-of-changed-checks.md)
- [A hostile client](client-check.md)
- [A review from the operator's chair](operator-check.md)
- [Auditing millions of bookings](booking-audit.md)
- [A load generator that shares the machine](load-generator.md)
- [Workloads that find convoys](transfer-workloads.md)

## Operating

- [What security still lacks](limits-of-security.md)
- [Running a cluster on one machine](local-cluster.md)
- [`skein import`](import.md)
- [Backups, restores and exports](backups.md)
- [Backing up beside a shard that is down](tails.md)
- [Placing replicas on hosts](placement.md)
- [One budget for clients' memory](client-memory.md)
- [Who gets in](who-gets-in.md)
- [The audit trail](audit-trail.md)
- [Changing users and keys while nodes run](reloading.md)
- [Rights by key, channel and database](rights-by-key.md)
- [TLS on threads that have no runtime](tls.md)
- [Seeing what a cluster does](seeing-it.md)
- [Ready, alive, and on time](readiness.md)
- [Restarting without being noticed](restarting.md)

## Old and new names

Older entries use words that have since been [replaced by plainer ones](plain-names.md). Some live on in the code with other meanings.

| In the journal | Now |
| --- | --- |
| `TRYAGAIN` | `REFUSED` |
| `skein sim`, `fuzz` and `check` | `skein-lab sim`, `fuzz` and `check` |
| exclusion, electorate, answers from memory | [removed](counting-every-replica.md) |
| passive leader | [removed](bugs/acknowledged-write-stays-locked-on-a-healthy-shard.md) |
| hold (of a clock), common time | [removed](one-moment.md) |
| probe (of a client) | [stamp](stamps.md) |
| first bootstrap, enrollment | [founders](founders.md) |
| door | frontend |
| lobby | pre-auth queue; in a replica, the leader queue |
| parcel | frame |
| errand | link task |
| nap | batching delay |
| saver, warmer | log writer, prefetcher |
| layout, catalog, facts | manifest, version set, table metadata |
| merge, `ABSENT`, frozen rows (storage) | compaction, tombstone, immutable memtable |
| crowding, swamped | compaction backlog, write stall or full log |
| sound, stray (file) | intact, orphan |
| timetable, reaper | expiry index, active expiry |
| canvass | pre-vote |
| poll (of followers) | read index |
| loyal (follower) | sticky |
| abdication, hand over | leadership transfer |
| homing | preferred leader |
| shunned | in cooldown |
| succession (of one replica's processes), life | epochs, boot id |
| kin | peer of the same origin |
| whole (disk) | complete |
| lend, lender | serve a snapshot, snapshot peer |
| doubt (a leader) | suspect |
| vouch, `skein vouch` | unsafe recovery, `skein unsafe-recover` |
| `skein certify` | `skein issue-cert` |
| chase | status query |
| ledger | transaction table |
| place, holder, line (of a key) | lock, owner, lock list |
| swing, reach | escrow bounds, escrow totals |
| exposed writer | voted writer |
| party (of reads) | read batch |
| sequel | continuation |
| hitch, hindrance, obstacle | retry reason, wait reason, backpressure |
| complaint (of a hot key) | congestion warning |
| room, ration | quotas, output quota |
| insight, concern | monitoring, warning |
| seclude | `cut-cross-shard` |
| storm, calm | nemesis, liveness phase |
| plot, cue, strike | fault sequence, trigger, inject |
| joint run | storage run (`skein-lab sim --storage`) |
| the one machine | the reference model |
| planted bug | mutant |
| lifetime (of a key) | TTL |
| judge, record | checker, history |
| lane, books, doubts (benchmark) | driver, final state, unanswered requests |

These words are in use, but an older entry may mean something else by them.

| Word | Today | In older entries |
| --- | --- | --- |
| heir | The follower that takes over in a leadership transfer, also called the transferee. Also the shard that a removed shard hands over to. | The first of these |
| patience | How long something waits before it gives up. A *patient* request is [sent again after a refusal](waiting-in-outages.md). | A timeout |
| roster | [The list of shards](roster.md) | The servers that are a shard's replicas, now its membership |
| stamp | A time at which a command's client [had not yet closed](stamps.md). Also what names a save in a [seal](seals.md). | A transaction's timestamp |
| witness | A follower that [confirms a read](two-delay-reads.md) | Also a peer that answers a recovery, now a respondent |

# The test equipment in detail

Status: a record of 0.1.0. [The manual](../docs/testing.md) has today's tests.

This describes the simulator, the fault check and the fuzzer as they were at 4ed77cb2. [The manual](../docs/testing.md) says how to run them now.

The commit protocol has no sockets, files, threads, clocks or randomness of its own. So `testing/sim` can run the same
replicas that serve clients on a network, disks and clocks that are only a queue of events, and break them at the worst
moments. Everything follows from one seed.

```sh
skein sim --seeds 0..100000        # on all cores, or --jobs N; prints what was reached
skein sim --seed 42 --trace        # one run, message by message
skein sim --storage --seed 42      # with the real log and store, on disks that go wrong
skein sim --lifetimes --seeds 0..20000  # most keys have lifetimes; also with --storage
skein sim --load --seeds 0..200    # steady traffic and one fault; the backlog must drain (a few are known to fail)
skein sim --load crowd --seeds 0..18  # another family: large, hot-key, crowd or scripts
skein sim --load --seed 7          # one of those, with its figures for every half second
cargo test -p skein-sim            # seeds, directed tests, transcripts, the exhaustive check
cargo run -p skein-mutants         # every known bug is caught
```

A seed takes about 3 ms, and a load seed about 5 s. It replays exactly, but only at the same commit: any change to the protocol reshuffles the
seeds. A release build stops at a panic, so it names the seed but prints no trace; use a debug build for that.

## A run

1. **The seed draws a cluster**: 1 to 4 shards of 1, 3 or 5 replicas, either order of delivery, a clock reservation and a processor speed.
   Timers are a few message delays long, plus what the replicas measure. Limits are so small that checkpoints, snapshots and overload
   come within a few dozen transactions.
2. **The nemesis** sends requests and injects faults. Messages are delayed, lost, duplicated and returned unsent. Links are cut one way or both, and flap.
   Nodes pause, crash and lose what they had not synced; shards and clusters lose power. Disks come back empty or old,
   hang or fill up, and a shard loses most or all of them for a while. Each seed has its own rollback tolerance, and as many old disks as that allows. An operator changes it, and truthfully confirms disks. Replicas stay down for long. Volumes are mounted late, and old disks meet empty ones. Servers are replaced and keep running or boot again, and nodes are started twice, also from clones. Clocks jump by an hour.
   Each seed uses only some of these, and triggers many at the instant of a proposal, a vote, a save or a rare branch.
3. **The liveness phase** stops all faults. The cluster must then finish everything by itself. Only where a replica asks for a confirmation beside a disk that really is lost does an operator make a true one.

`cargo test` also runs seeds in which some disks have small margins, and replies of a few bytes count as large (`run_small_disks`).

With `--lifetimes` most keys have a deadline, and blocks, batches and scripts give and read lifetimes. Leaders fail between a lock, its [date](dating.md) and its vote.
Every fourth of these seeds has small disks. `cargo test` runs 1,000 of them.

## Scripts

About one seed in five sends Lua scripts ([`nemesis/scripts.rs`](../testing/sim/src/nemesis/scripts.rs)): bare, under tokens, and in blocks, on the same
few keys as all other requests. Their node drives the server's own `Execution` with the real interpreter. Its first guess is its own store, however far
that lags. Each attempt is a transaction of its own to the checkers below, and in a trace it has its own number.

Two seeds in 23 work on lists, sets and sorted sets, and half of those also send procedures such as `RPOPLPUSH`, `SINTERSTORE` and `RENAME`
([`nemesis/collections.rs`](../testing/sim/src/nemesis/collections.rs)). Those are checked as scripts are.

The request as a whole is checked end to end. The reference model for strict serializability runs the script itself, each command at once on the true
state, and knows nothing of recorded steps or expectations ([`check/scripts.rs`](../testing/sim/src/check/scripts.rs)). At some instant between the
request and its answer, it must get the client's reply or error, and the same data as the logged steps leave. Of all a request's attempts at most one may
end it, and none if it was refused. The transcripts `scripts_in_turn` and `stale_scripts` show the main cases.

Not simulated: how a session combines a pipeline (batches themselves are), `TIME`, the exact value of a time to live, and a script's limits other than those on memory and cost. The tests of `skein-commands` have those.

## Work takes time

Each node has an event loop. In one **turn** it takes the input that has gathered, up to the server's own limits on requests and on
bytes from each peer, and lets the replica work. The turn's effects come at its end. Until then new input waits, and timers and
heartbeats are late. Clients' requests wait in the server's own admission queues, and may be refused there.

[`world/cpu.rs`](../testing/sim/src/world/cpu.rs) prices a turn by its packets, messages, requests, parts and bytes of log, and by the
**steps** that the protocol counts. The prices are rough, but a leader handles some tens of thousands of transactions a second, as a real one
does. **When you add a loop whose length depends on the backlog, count it with `Context::count_steps`**, or the simulator takes it to be free. In
half of the ordinary seeds, and in the transcripts, work takes no time.

## A load run

`--load` looks for convoys, and for overload that outlasts its cause ([journal](simulated-load.md)).

1. **The seed draws** 2 to 4 shards of three replicas, and a member of the [transfer workloads](../docs/benchmark.md#transfer-workloads). Of every
   twenty seeds the first four are fixed: `tight-accounts`, `cross-shard-reads`, and cold keys on busy leaders that are paused or overloaded. Timers are those of a real
   cluster, and messages take 1 ms. Processors are 2 to 16 times slower, and rates and limits smaller by the same factor.
2. **Trials find the capacity**, the highest rate at which p99 is within 50 ms. Open-loop clients then offer 70% of it. After a refusal or a
   timeout they send the same token to another node. A node that answers a client who has timed out assumes that its clients have short timeouts, as a server does.
3. **One fault** lasts for 0.2 to 8 s: a shard is down or paused, a leader is cut off, every node is paused, the rate is three or ten times
   as high, or a backlog builds and then every node is restarted.

That is the family `transfers`. `--load FAMILY` plays one of the others:

| Family | Runs |
| --- | --- |
| `large` | The same on 60 shards, with 60 or 120 accounts that are near their bounds. The search for the capacity stops at 2,000 a second. |
| `hot-key` | 1,000 cold transfers a second on 2, 8 or 60 shards. For 2 s there are also 3,000 `MSET`s a second of one pair of keys on two shards, or 25,000 transactions with an `INCR` of one key and a cold wallet. |
| `crowd` | The same cold transfers. For 3 s, 256, 64 or 400 clients each keep one such `MSET` under way. |
| `scripts` | 500 scripts a second on 8 shards, each of which reads and overwrites two of 40 accounts. Every node is paused, a shard is down, or the rate is tripled. |

| Invariant | Meaning |
| --- | --- |
| Goodput | Under overload, answers reach waiting clients at 80% of the capacity, where trials have found one. A hot pair answers 500 a second, and a hot `INCR` 16,000. A crowd gets no refusal. |
| Bystanders | Of the requests that were sent during the fault and need no failed shard or node, no account in doubt and no hot key, 99% are answered in 50 ms. |
| Recovery | p99 is back within 50 ms 2 s after the fault (5 s after a restart of all nodes). |
| Liveness | It is back within 10 s. A second after the last arrival, nothing is open or unanswered. |
| Stable leaders | Nobody is elected under overload. |
| Bounded work | No turn takes over 100 ms. In no half second does a request cost over ten times what it did before the fault. |

Clients that persist have a backlog of their own, which at 70% load takes 2.33 times their patience to clear. A run that misses the bound on recovery goes on until it has recovered, and says whether it
missed that too. CI plays the seeds 0 to 199, and some hot keys, crowds and scripts. About one in twenty [still misses a bound](bugs/load-seeds-miss-their-bounds.md) on goodput, bystanders or recovery.
Those are listed in [`load-failures.txt`](../testing/sim/load-failures.txt), and CI, which gives that file to `--expect`, fails unless exactly they do. A change to the protocol reshuffles them, and the list says how to refresh it.

The checkers below watch a load run too, except that it does not wait for everything to be forgotten. Its history is too long to search, so
it must be explained by the order in which the replicas decided the writes.

In the table that `--load --seed` prints, `backlog` is the requests that clients work on, `open` the most open transactions on a node, and
`unread` the most messages that a turn left waiting. `busy` is that of the busiest event loop, and the work for a request is that of all of them at full speed.

## A storage run

With `--storage` every node runs the real log, the real store and the [threads around them](../crates/disk/src): saving, applying, compacting, the reserve,
scrubs, repairs, snapshots and quarantine ([journal](joint-simulation.md)). That code takes its threads, locks, time, randomness and files from
[`skein-env`](../crates/env/src). In a simulation the threads are coroutines and the files are in memory, so these seeds replay exactly too.

```sh
cargo build --profile sim                                # as fast as a release build, but it can unwind
target/sim/skein sim --storage --seeds 0..200000 --reach-all
target/sim/skein sim --storage --seed 42 --trace         # includes what the storage code logs
```

A seed takes about 80 ms, so 200,000 take four to five core-hours. A debug build will do as well. A release build plays only single seeds, because it cannot
free the threads of a process that it kills.

1. **The nemesis** runs as usual, and also injects faults into the file system. A power cut keeps any part of what was not synced. Another program fills the disk, and may
   take the reserve too. Writes hang, or reads as well. Writes and syncs fail. Writes to tables are lost or misdirected, bits flip, and sectors cannot be read. A process that
   stops is started again, and one that cannot start from a damaged disk three times is given an empty one. One seed in five has the timers of a real cluster.
2. **A liveness phase** follows.
3. **A persistent fault** hits a minority of one shard's disks: they are full, hung or damaged, perhaps after a crash or with a healthy peer dead. Clients write, read or do nothing. Then
   leadership is transferred, or some replicas are restarted, and clients write again.
4. The disks are freed, and there is **a second liveness phase**.
5. One seed in four ends with **a power cut that leaves damage on every replica** of a shard. It need not serve, but must answer and repair nothing wrongly. The remaining damage is then undone, and a third liveness phase follows. One in five ends likewise with damage that is placed so that the replicas' holes overlap.

| Invariant | Meaning |
| --- | --- |
| Storage | Every start finds the log as it was last saved, and every checkpoint that was reported. Only a damaged disk is given up. After a liveness phase every store equals a model, and no damage is left, nor a quarantined copy that the node should delete. |
| Availability | While the fault lasts, every request at a healthy node commits within ten times `quorum_us` and 10 s, which is 20 s with real timers. Damage adds 10 s. A replica whose disk hangs reports a stall. |

The shard may wait only where [the promises](../docs/promises.md#5-unavailable-means-delay-or-refusal) say so. [`allowed_waits.rs`](../testing/sim/src/persistent/allowed_waits.rs) has the two cases, and a sweep
counts them. An operator then makes a true statement, or brings the dead peer back, and the shard must serve. All the checkers below watch too. `--reach-all` asks for every fault, and for every way in which a node deals with one.

**In `storage` and `disk`, take threads, locks, channels, `Instant`, random numbers and files from `skein_env`.** One from `std` would block the simulation or spoil its replay.

## What is checked

| Invariant | Meaning |
| --- | --- |
| Agreement | All who know a transaction's final timestamp or outcome know the same. |
| Stable verdicts | Certified again in the order of the log, every part gets the verdict that was voted. One seed in ten has a low cost limit, and adds that pass parts near it. |
| Order | Conflicting transactions take effect in the order of their final timestamps. |
| Durability | No replica that lacks a committed block could be elected, and no new leader proposes below a final timestamp. |
| Replication | A ballot has one leader. Replicas apply the same deliveries, and end with the same data. |
| Definite outcomes | A request is answered once, takes effect at most once, and never if it was refused. |
| Strict serializability | A single node could have given every reply, running each request at some instant between its submission and its reply. It may forget a deletion, or find a watch too old, only after five minutes. |
| Watches | No guard passes if its key was written after the `WATCH` was answered. This goes by the times of requests, and not by versions. |
| Tokens | A token always gets the same answer, and does not expire early, counted from its outcome. |
| Lifetimes | Keys expire when they should, and their space comes back. |
| Abandoned writes | A small write of one shard without a token does not overwrite one that was taken up 1.75 s or more after it. |
| Genuineness | Only a transaction's destinations and its delegate hear of it. |
| Liveness | In the liveness phase every request is answered, every shard has a leader, and nothing stays open. |
| Bounded memory | Logs keep to their limits throughout, and in the liveness phase all that has ended is forgotten. |

A failed assertion in the protocol fails the seed too.

## Who checks the checkers

- **Mutants.** Each rule has a known bug in [a catalogue](../testing/mutants), which is applied to a copy of the source. CI fails unless
  a checker or a test catches every one. Neither a timeout nor a panic in the product counts. When you add a rule, add its mutant.
- **Marks.** The protocol counts its rare branches. The tests, and `--reach-all`, fail if one is never reached.
- **Transcripts** in `testing/sim/tests/transcripts` play chosen cases in a perfect network, and are the best way to
  watch the protocol work. Start with `commit`. `UPDATE_GOLDENFILES=1 cargo test -p skein-sim` writes them anew.
- **An exhaustive check** with stateright covers two shards, two conflicting transactions and a change of leader at
  every point, with and without lifetimes. `testing/sim/tests/exhaustive/main.rs` states its bounds.

## What it does not cover

The node around the protocol and its disk: sockets, the server's own event loop, and RESP. `skein check` and the fuzzers
test those. A storage run switches threads only where one waits, its stores hold a few dozen keys, and until its last step it damages only a minority of a shard's disks. In the seeds only event loops have a
limited speed; links and stores carry any load. Slow links have [directed tests](../testing/sim/tests/sim/slow_links.rs). And the reference model that
clients' answers are compared with runs `skein-data`'s own operations, so what each operation means is tested there.

```sh
skein check --duration 60s         # starts its own cluster, and draws the run in skein-check.html
```

That kills, pauses, cuts off and replaces real nodes, and wipes, ages and damages their disks, while clients write down all
that they send and get. Then it holds that record to [the promises](../docs/promises.md). About a quarter of the operations are scripts: bookings, and
scripts that read and rewrite the same lists as the other clients, on one shard or several. Some raise what they read as an error, which is checked
like any read, and whatever they wrote before must never show. A script without a token is the one operation whose outcome may stay unknown.

One operation in eleven works on a queue: a push to a list, a set and a sorted set at once, an `LMOVE` to a second list, or a read of all four. They
mostly lie on different shards, and must show every acknowledged element once and in order.

The random faults leave each shard at most one bad disk, so it must heal by itself, or after a true confirmation if a node has restarted beside a lost disk. Halfway through each round they pause for two scenarios:

- **Several bad disks.** From two up to all disks of a shard are wiped, moved aside, or damaged in the log or the store. The shard may be
  unavailable, but never wrong. The check then puts folders and quarantined copies back, one at a time, and every commit must be there.
- **A long outage.** A replica, or two of five, is gone for 10 s. Then the others crash, singly or together, and must serve again: by themselves where the rule of recovery
  allows that, and otherwise after a true `confirm-not-restored`. At last one may come back on an old copy of its disk, and the shard may then wait until the outage ends.

```sh
skein fuzz --duration 60s          # starts its own cluster; takes about 10 cores and 3 GB of disk
```

That breaks nothing, but floods the nodes with legal commands of extreme sizes: as blocks, pipelines and `ASYNC` units, on up to 2,000
connections, some of which never read. After its floods, each round does one of these, which `--only` can select:

- **Replies.** Short commands read a few hot keys up to 5,000 times each, on one shard or all, or match patterns against long names.
- **Races.** A block is padded, by bisection, until it is exactly at a limit: its cost, its size, its operations, its reply, a key, a value, or the range
  of an integer. Another client then changes its key at the same time. The replies and the final value must be those of running the two one after the other, in
  either order. One race in ten has resends and `OUTCOME`s chase tokens until they are too old, and each must count once at most.

An unrelated client on every node writes and reads keys of its own meanwhile. The run fails if a node
ends or passes `--memory-limit`, if a reply is malformed or a race has a wrong result, if a shard holds an election, or if an unrelated client waits past
`--longest-wait`. CI runs it `--untimed`, which leaves out the last two; [`floods.rs`](../testing/sim/tests/sim/floods.rs) checks those for a few floods in simulated time. Each round prints its seed, with which `--seed` repeats its commands,
and how long the machine itself took to wake a thread and to sync.

Every other round also floods them with one [hostile script](../testing/check/src/fuzz/scripts.rs), and `--only scripts` does nothing else. Those run away, use up
their memory, return huge replies, abuse the libraries, make thousands of calls, follow a chain of keys from shard to shard, or take just under or just over
what an event loop or a leader spends on one script, on a hot key. They come as merged pipelines, as `ASYNC` units, under tokens, or each with a source of its own.

## A faulty disk

The log and the store also have a test of their own on the same simulated file system, with real threads, more keys and tiny tables:

```sh
SEEDS=0..100000 cargo test -p skein-storage --lib faults -- --nocapture    # 300 seeds without SEEDS
```

Any write, sync, rename or removal may be the last before a kill or a power cut, which keeps any part of what was not synced, sector by sector. Syncs fail and the
disk fills up. On two disks in three, writes are also lost or land in the wrong place, bits flip, and reads fail. A replica applies a history there, restarts, repairs itself
from a peer that is now ahead and now behind, and is rebuilt if it must. Every start must find every acknowledged save and checkpoint, and every read must be right or fail.
The one exception is a disk that drops the log's last writes after confirming them, which [no log can notice](../docs/promises.md). The store's threads are not
scheduled by the seed, so a failing seed may have to be run several times.

## Which tests check which promise

**Saved means acknowledged.** *Checked by* the simulator's `durability` and `replication` checkers, with lost unsynced writes, wiped disks and old ones;
`killing_every_process_under_load_loses_and_doubles_nothing`; `a_wiped_replica_and_a_sleeper_wait_for_the_leader` and its
twin with an old disk; the tests in `majority.rs` and `tolerance.rs`, for each rollback tolerance; `a_process_that_wakes_after_its_twin_has_acked_a_write_stops_and_loses_nothing`; the real log and store on [a faulty disk](test-equipment.md#a-faulty-disk), and [inside the simulator](test-equipment.md#a-storage-run);
`the_scrub_finds_a_flipped_bit_on_every_replica_before_any_client_does`, `foreign_files_are_quarantined_and_no_peer_copies_them` and the other tests of [repair and quarantine](../docs/disasters.md#damaged-data); `skein check`, which
damages or takes away up to all disks of a shard; and power cuts, on separate machines
([journal](separate-machines.md)) and on loop devices (`power_cuts_under_load_lose_and_double_nothing`).

**Strict serializability.** *Checked by* the simulator's `serializability`, `agreement` and `order` checkers; an exhaustive search of a small case;
`skein check`, which hands its history to a checker that we did not write; and every replica, which runs each
transaction that its shard voted yes on again, and [stops](../docs/verdict-mismatch.md) if it gets another result.

**Fresh reads.** *Checked by* `a_leader_that_was_paused_gives_no_stale_read`, `a_leader_that_is_cut_off_gives_no_stale_read`, and the checkers of
promise 2.

**Definite outcomes.** *Checked by* the simulator's `history`, `tokens` and `abandoned` checkers; `skein check`, which fails if any outcome stays unknown; and six stock
clients whose reply to `EXEC` is cut off, or whose node is cut off, paused or killed ([examples](../examples)).

**Delay or refusal.** *Checked by* the simulator's `genuineness` and `memory` checkers, its liveness phase in which everything must finish, and its [storage runs](test-equipment.md#a-storage-run), in which a shard must serve while a minority of its disks stay bad;
`losing_a_whole_shard_changes_nothing_for_others`; `the_first_write_to_a_shard_that_has_long_had_no_majority_is_refused`;
the tests in `full_disks.rs`, on real file systems, and in `stalls.rs`; and the fault runs in [performance](past-runs.md).

**No client takes a shard down.** *Checked by* `skein fuzz`; the cluster tests in `limits.rs` and `replies.rs`; the data crate's tests of costs; and the simulator, in half of whose seeds
ordinary transactions count as expensive.

## A second binary

`sim`, `fuzz` and `check` moved to `skein-lab`, so that operators do not install them. Stripped, `skein` took 24.3 MB at 4ed77cb2. At 550187f0, which also adds streams and `import`, it takes 21.1 MB and `skein-lab` 19.6 MB.

The simulated disks and threads of `skein-env` are not behind a feature. `cargo build --release` builds both programs with the same features, so one would remove nothing. That code takes 29 kB of `skein`.

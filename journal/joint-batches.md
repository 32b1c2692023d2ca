# Scripts of many connections in one turn

Status: current.

This continues [Batches in line](batches-in-line.md).

## The problem

A sale that names a key after the seat it drew has a shard that nobody knows until its turn. So no decider can help, and each sale took a turn of its own: under 300 a second, and most of 1,000 buyers were refused.
The same sale in pipelines gave 9,700, because a batch shares its turn.

## The design

A script that would join a line [waits at its node](../crates/commands/src/waiting_scripts.rs) instead. Any frontend makes a [joint batch](../crates/commands/src/script/joint.rs) of all that wait, up to 256, and that takes one turn.
Shards see an ordinary batch, so the protocol is unchanged.

- **A member stays a request in flight** for its connection, and gets the answer that its own attempt could have had.
- **The batch has the time limit of its oldest member,** so no write lands later than it could alone.
- **A refusal is not passed on.** Its members run again, and after two such returns line up alone.
- **The next batch waits for the last,** and then up to 2 ms for the clients that have just been answered. It leaves anyway after 100 ms and 60 round trips, since the last may be in doubt.

| Option | Why not |
| --- | --- |
| One batch for each frontend | A node has four, so 50 buyers would give batches of about six (calculated). |
| Send the coming value with each grant | It cuts a turn from five delays to two, which still misses tenfold. |
| Let the batch [withdraw](withdrawals.md) members | They all share the train, so none behind a stuck one could go on. It would cost two more delays. |

**The price.** Earlier entries rejected this because each sale waits for the others' shards. That is still so, but only for scripts that were in one line anyway. If a whole shard fails while a batch is in doubt,
up to 256 buyers wait and keep their wallets locked, where one did. The train was locked in either case.

## Wrong guesses

- **"Batching is the whole cure."** It gave 8,000 a second in a run of 8 s, but 780 to 2,200 in the first 1.5 s, with refusals. A thousand attempts had gone to the decider before the first came back stale, and each then held the order's key for a round trip.
- **"Then line up at the first conflict that changes a key."** That was too late for the same reason: 470 to 2,900, and up to a third refused. Now a node that sees a crowd [runs the script once more](../crates/commands/src/script/crowds.rs), on the value that it will leave. In a trace, eight attempts then went without a line.
- **"A turn can end as its last attempt is sent."** Many batches were then stale in their turns, presumably because the next small fetch overtook the large commit. Two failures sent 255 members to the line alone, for two seconds. A joint batch now keeps its turn until it is answered, and its members get more chances.
  Pipelines' batches still end theirs early, which may be why [they sometimes fall back](batches-in-line.md#several-trains-at-once).

## Measurements

[`scripts/beside-valkey`](../scripts/beside-valkey/main.go) on a quiet machine of 32 cores, with `quick` builds of add55072 and 2391a718 in turn, without a profile. There were three runs of 1.5 s, and 1,000 buyers found their train cold.
The steps above were timed alone only on a busy machine.

| Connections × depth | Before, a second | After | Valkey is faster by |
| --- | --- | --- | --- |
| Named key, 1,000 × 1 | 23 to 221, and 37 to 96% refused | 10,217 to 12,045 | 1.8 to 2.7 |
| The same on 1 ms links | 64 to 109, and 71 to 85% refused | 8,080 to 8,829 | 3.3 to 3.8 |
| Named key, 50 × 1 | 248 to 291 | 2,535 to 2,963 | **5.5 to 6.0** |
| Named key, 4 × 100 | 7,248 to 9,319 | 7,759 to 8,528 | 4.8 to **5.8** |
| One train, 50 × 1 | 3,711 to 4,133 | 3,824 to 4,207 | 4.1 to 4.6 |
| Any train, 50 × 1 | 8,924 to 9,177 | 9,134 to 9,402 | 1.7 to 1.9 |
| One train, 1 × 100, on 1 ms links | 3,871 to 4,490 | **4,329 to 4,436** | 6.0 to 6.3 |
| Any train, the same | 3,253 to 3,505 | **3,365 to 3,666** | 7.3 to 8.5 |

Nobody was refused afterwards. The bold figures miss their aims of 5 times and of 5,000 a second. With 50 buyers a batch still takes two rounds, one to fetch and one to commit.

## Unchecked

No seed has a crowd that forms joint batches on purpose, so they rest on [directed tests](../testing/sim/tests/sim/joint_batches.rs). The simulator has one frontend for each node, so only real processes pass answers between frontends.
No test loses a batch's outcome, which must close all its members' connections. Buyers on several nodes, and several trains at once, were not timed on real processes.

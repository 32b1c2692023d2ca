# Hot sales as applications write them

Status: current, and continued by [batches in line](batches-in-line.md).

This continues [Contended scripts](contended-scripts.md). The plan's third step became [Scripts in batches](script-batches.md).

## The problem

A model wrote a booking service on stock libraries, and timed it on 0.3.0 beside one Valkey that syncs every write. A sale that drew a seat and paid with `REQUIRE` and `ADD` was within 3 or 4 times Valkey's rate.
One that read its wallet, wrote its seat on another shard or had two popular legs was 45 to 106 times slower, and with 1,000 buyers 8 to 28% were refused.

A **decider** is the hot shard, which runs a script again once the others have voted. It gave up unless their parts stayed the same byte for byte. The request then waited in **line**, at 5 to 15 δ for each sale.

The cure may change no script, and may involve only a sale's own shards. The aim was 5 times Valkey's rate on one train, and 12 on two, with no refusal.

## The figures

That service's timings ran on one quiet machine of 32 cores, with 3 × 3 nodes, no link delay, and 0.5 ms added to each sync. Both commits were release builds without a profile.
Each run lasts 1.5 s from a cold start, all buyers use one node, and each sale has a token. These are sales a second, as medians of three alternating runs.

| The sale | Buyers | d9c097c2 | With loans | Valkey is faster by, in each run |
| --- | --- | --- | --- | --- |
| Pays with `REQUIRE` and `ADD` | 50 | 5,995 | 6,302 | 2.8, 3.0, 2.8 |
| | 1,000 | 11,210 | 11,179 | 3.2, 3.1, 3.0 |
| Reads the wallet with `GET` | 50 | 4,697 | 6,209 | 2.8, 2.9, 2.6 |
| | 1,000 | 702 | 10,058 | 3.2, 4.3, 2.8 |
| Writes the seat to the rider's list | 50 | 380 | 5,750 | 3.0, 2.8, 3.6 |
| | 1,000 | 428 | 11,677 | 3.0, 3.4, 2.8 |
| Writes the seat to one outbox | 50 | 298 | 5,419 | 3.2, 3.5, 3.2 |
| | 1,000 | 295 | 4,892 | 4.1, **6.9, 7.8** |
| Draws seats on two trains | 50 | 303 | 5,577 | 3.1, 3.2, 3.2 |
| | 1,000 | 293 | 8,624 | 2.3, 3.7, 3.5 |
| `RPUSH`, `BLMOVE` and `LREM` on two shards | 50 | 250 | 2,502 | 3.1, 3.2, 3.2 |

Before, 4 to 17% of the 1,000 buyers' sales were refused in four rows. With loans only the two bold runs had refusals, of 5 and 4%.
Those runs came before one more change: a node now names a decider as soon as it sees [a crowd](../crates/commands/src/heat.rs) for a sale that reads one shard and appends on another. Until then its first thousand attempts each took a vote at the outbox.
In the simulator, 900 such buyers at once are now all served in 218 δ, where 787 were in 600 δ. On real processes [none of 1,000 is refused any more](batches-in-line.md#on-real-processes). Each step alone was not timed.

With 50 buyers a sale takes 8 to 9 ms, and Valkey's about 3. It needs its proposals synced and then its decision, where Valkey syncs once. Where the rest goes was not profiled.

## 1. One conflict does not make a key hot

Among 1,000 buyers, about one sale in a hundred meets another of the same rider. That wallet then counted as a hot key on a second shard, so no shard decided, and the node sent *every* request of the script to the line for a second.

[`heat.rs`](../crates/commands/src/heat.rs) now counts the attempts at each key. Only keys within a factor of 8 of the hottest count. A starved request lines up its node's others only if an eighth of the attempts there starve.
In the simulator, 180 buyers on 1 ms links sold 6,178 seats in 400 δ while two shared a wallet, and nobody waited in line. No outcome depends on any of this, so it needs no level.

## 2. Revised parts

The rider's shard waits for the decider's outcome anyway, so that brings its new steps. [`fitting.rs`](../crates/data/src/script/fitting.rs) says which new steps are sure to get the old verdict, and [`revising.rs`](../crates/protocol/src/delivery/revising.rs) has the protocol.

- **Open values.** A write whose reply is dropped may store something else, if no later step of the part looks at its key.
- **Renumbered and dropped steps.** A search for a seat changes the positions of later calls, and a sold-out train drops them. Both fit a yes without outputs, but not a decline, which names a call.
- **The decision has the parts,** up to 16 KiB in all. A shard's table swaps its part when it absorbs the delivery. So stores, the feed and backups see an ordinary part, tokens save an ordinary answer, and keys keep their databases.
- **The decider's new steps and its delivery are then in one block.** Otherwise a successor could vote on seat 18, beside a vote on seat 17.
- **`LMOVE` no longer reads its destination.** Its push is a dropped write, which also saves a fetch.

The plan had the delegate mark each open value, with a bound on its size, and a wrapper around the verdict. Neither was needed: a replay has no cost limit, and the decider can see from the steps what is open.

**A hash's field can fail where another succeeds,** since at most 8 names may share a hash, and a page holds 1 MB. The plan kept fields closed, which would have left `HSET bookings seat order` in line.
Instead they are open under a loan, in which the leader says that no page is half full, and a replay ignores those two limits as it does the cost limit. So names that were crafted to collide [can pass the limit of 8](bugs/loans-pass-the-limit-on-colliding-names.md).

## 4. Loans

A vote holds its keys until the outcome comes. So an outbox or a second train passed one sale in each round trip, even if its steps never changed.
The hot shard with the lowest number now decides, and the others [lend](../crates/protocol/src/delivery/lending.rs).

- **A loan goes to the decider alone.** It has the records of the keys that the script reads there, and the verdict on the other steps. The decider certifies the new steps on those records.
- **It may pass earlier loans to the same decider,** at keys that both read, or both append to with the same type. It names the one just ahead at each key.
- **The decider [takes it](../crates/protocol/src/delivery/borrowing.rs) only if that is the last which it has itself delivered there.** By induction it knows the records, and all that are ahead have had their moments. So the argument from two-phase locking stands.
- **The lender still votes when the script's turn comes,** and sends a loan that names nobody. This replaced the plan's rules for ending a chain, its ballots and its fallback. A broken chain costs one round trip.
- **A key with a lifetime is lent as an [offer](needless-refusals.md#wallets-with-lifetimes).** A decision with a revision proves that nobody has dated the part. Without that rule, each delivery of the chain waited for a commit.

| Fault | Why the answer stays right |
| --- | --- |
| The lender's leader dies | A loan counts only if a majority holds its proposal under the same ballot. The successor inherits the chain at the same timestamps, and may abandon none of it. |
| The decider's leader dies | Its log has a prefix of the chain. Its successor has no scripts, so the rest get votes. |
| A wallet's shard dies | The decider abandons that sale. The lender lends again for the next, naming the one before. |
| A slot moves, or a database is flushed | That lock is not passed, and a key that has gone is not lent. |
| The decider's whole shard is down | The lent keys stay locked, as a voted key does. |

## Checks

The seeds' scripts now write drawn values elsewhere, and half of the contended seeds have two hot shards. About 20,000 seeds passed with loans, also with moves, resizing, databases, lifetimes and real storage.
The exhaustive search has 12 new cases, with revisions, loans and lifetimes on either shard. They ran without a stall only. With one, each of the three that were tried outgrew 19 GB.
There are 23 new mutants. `skein bench --event` has the sales, and a cluster test runs two of them, with all four copies, through paused and killed leaders on both sides.

Two counters no longer need turns, so the tests of turns run that script at level 3. A queue of jobs no longer fails on 3 ms links, so the test of that open bug has 4 ms.

## Wrong guesses

- **"Other values no longer keep a script in line."** The simulated job queue then had 4 to 9 refusals. Its runs also look each job up in a hot hash, and such scripts now stay in line once they are there.
- **Some nodes in line, and others not, is worse than either.** A turn holds back scripts that have proposed on a second hot shard, and those block its holder there, so a turn took 60 δ.
  The starved requests had only lost before they had a decider. They now get a third attempt, and may guess in it. The queue then took 1,299 δ in place of 3,086, or as long as before if its hash is on a third shard.
- **A new mark reshuffled every seed,** since each drew a number. Marks at the end of the list no longer do.
- **Three mutants survived their first tests,** whose faults came before any chain had formed.

## Rejected

| Option | Why |
| --- | --- |
| `redis.later(seat)`, a hole that the script names | It changes the script, and `'seat ' .. seat` would not work. |
| A second round of votes on the new steps | The train is held for a round trip, which is the line again. |
| Letting votes on appends pass each other | A later one could be answered while an earlier one lacks a lock elsewhere, which is [the anomaly that votes prevent](../docs/multicast.md#why-it-is-strictly-serializable). |
| Batching many clients' sales | Each would wait for all other riders' shards, so the multicast would not be genuine. |
| Moving hot slots to one shard | It takes seconds, and a train that shares journeys with many others pulls them all there. |

## What is still slow, or unchecked

- **Loans to different deciders do not pass each other.** So one outbox for trains on many shards, or journeys on A and B beside B and C, pass about one sale in each round trip. That was not measured.
- **A read or plain write of a lent key** waits for the chain ahead of it, and stops it for a round trip.
- **A hot value that chooses a key** on another shard still waits in line.
- **Batches and shared pipelines get no loans,** and batches no revisions. They [take turns](batches-in-line.md).

Two bugs have their own files: [under total order](bugs/crowd-fills-the-total-order.md), and [after a forced recovery](bugs/lender-stops-after-a-forced-recovery.md).

# Hot sales as applications write them

Status: proposed. Only [the first cliff](bugs/last-write-sends-a-hot-script-to-the-line.md) is cured. All else here comes from reading the code, and nothing was built or measured for it.

This continues [Contended scripts](contended-scripts.md) and [Pipelined blocks](pipelined-blocks.md).

## The problem

A model wrote a booking service on stock libraries, and timed it on 0.3.0 beside one Valkey that syncs every write. Skein had 3 × 3 nodes without link delay, on ten busy cores. These are sales a second on one train.

| The sale | 50 buyers | 1,000 buyers | Valkey is faster by | Aim |
| --- | --- | --- | --- | --- |
| Draws a seat, and pays with `REQUIRE` and `ADD` | 7,137 | 9,947 | 3 to 4 | 5 |
| Reads the wallet with `GET` | 6,668 | 620 | 3 to 45 | 5 |
| Writes the seat to the rider's list | 352 | 413 | 48 to 63 | 5 |
| Writes the seat to one shared outbox | 284 | 270 | 65 to 106 | 5 |
| Draws seats on two hot trains | 253 | 243 | 61 to 85 | 12 |

With 1,000 buyers the last four rows also had 8 to 28% refused. And one connection that sends `MULTI`, `ONCE`, `EVAL` sold 412 a second, or 148 on 1 ms links, where the aim is 5,000.

The cure may change no script, and may involve only a sale's own shards.

A **decider** is the hot shard, which runs a script again once the others have voted. Today it gives up unless their parts stay the same byte for byte (`OtherParts::are`). The request then waits in **line**, at 5 to 15 δ for each sale.
The design has two ideas. The decider's outcome may replace other shards' steps, and a batch's members may be scripts.

## The order of work

| Step | Cures | Needs | Needs a level |
| --- | --- | --- | --- |
| 0. Simulator tests that count paths and sales for each row, expected to fail | | | No |
| 1. [One conflict does not make a key hot](#1-one-conflict-does-not-make-a-key-hot) | `GET` of the wallet | | No |
| 2. [Amended outcomes](#2-amended-outcomes) | The seat in a list or hash; loops that search for a seat | | Yes |
| 3. [Scripts in batches](#3-scripts-in-batches) | One connection | 2, for a seat that is written elsewhere | Yes |
| 4. [Loans](#4-loans) | The outbox, two legs, `BLMOVE` | 2 | Yes |

Loans come last because they alone add a new kind of vote. Each step must pass the seeds before the next begins, and steps 2 and 4 the exhaustive search too (`exhaustive/scripts.rs`).
The seeds' scripts must first learn to write a drawn value elsewhere. Then give `skein bench --event` each kind of sale, and run its audit through a killed and a paused leader.

## 1. One conflict does not make a key hot

The likely cause is in `commands/src/script/contention.rs`. Step 0 must confirm it, with a crowd in which just two buyers share a wallet.

1. Among 1,000 buyers of 100,000 riders, about one sale in a hundred meets another of the same rider. Its wallet is stale, and joins `changed`.
2. `Contention::decider` now sees hot keys on two shards, and names none. So the next attempt takes a vote at the train, and is stale there.
3. `changed` now spans two shards, which counts as starved. `note_turn` sends *every* request of that script on that node to the line, for a second.
4. In line the sales overlap for longer, so the next collision comes before that second ends.

The rules:

- **Heat is a count.** `HotKeys` counts the changes that it has seen at a key, and halves that each second. The decider is the hottest key's shard. Another shard is hot only if it has a comparable count, say an eighth.
- **A stale cold key costs one more attempt,** with the same decider and the new record.
- **One request's bad luck lines up only itself.** A node lines up a script only while most of its recent attempts with a decider have failed. A few requests keep trying the decider, so that the line ends.

No outcome depends on any of this, so failovers need no argument. Files: `hot_keys.rs`, `script/contention.rs`. Mutants: `OneConflictMakesAKeyHot`, `OneLoserLinesUpAll`.
`load::scripts_that_overwrite_hot_keys_recover_from_an_outage` has broken such changes before, so run it first.

Rejected: counting more conflicts before a turn, which only moves the cliff, and failed the tests of turns when it was tried.

## 2. Amended outcomes

The rider's shard already waits for the decider's outcome. So that can bring its final steps, at no further delay.

- **Open values.** When a delegate names a decider, it marks the writes on other shards whose success cannot depend on their values. Those are the elements of `LPUSH` and `RPUSH`, and the values of `SET`, `HSET` and `XADD`.
  The reply must be dropped, and no later step of the part may use the key, except to write it in the same way or set its TTL. The mark is a new `Expected` variant with a bound on the size, so it is logged.
- **A vote covers every value within the bound.** Certifying charges the worst case against the limits on cost and size, and the leader keeps disk room for it.
- **The decider compares shapes.** A new run fits if the other parts have the same keys, operations and expectations, and differ only in open values. Keys, fields, members, scores and amounts are never open.
- **Calls may be renumbered.** A step's position counts the script's calls. So today a script that searches for a free seat *before* it pays changes the wallet's part whenever the search takes another number of calls.
  The new positions fit if that shard has voted yes, each step stays in its command of the block, and neither run has wide positions. A rejection names a call, so it still needs an exact match.
- **The outcome carries the steps.** In the `Decision`, that shard's verdict is wrapped in a new variant with its new part. Its leader drops its kept run, and logs `Amend` and `Deliver` in one block. Followers, the feed and backups then see an ordinary part. Tokens save the unwrapped answer.
- **The decider logs its own `Amend` and `Deliver` in one block too,** by `log_with_next`. Today a successor may find the first alone, and votes on it. That would now commit seat 18 on the train and seat 17 in the list.

| Fault | Why the answer stays right |
| --- | --- |
| The decider dies before its block commits | Nobody has been told. Its successor votes on the old steps, and if those are fresh then so are the old values. |
| It dies afterwards | The decision is in its log, and `forgetting.rs` keeps it until every other destination has committed its end. |
| The rider's leader dies | Its successor repeats the vote on the marked steps, which gives the same verdict. It cannot conclude from votes, since the decider has cast none. So it asks, and gets the amended outcome. |
| A slot moves | The keys are the same, and are locked since the vote. |
| A pipeline's shard withdraws some units | Steps are replaced unit by unit, and only in units that were kept. Until that is built, loose parts have no open values. |

Files: `data/src/{expected,answer}.rs`, `data/src/script/validate.rs`, `format/src/part.rs`, `commands/src/script/contention.rs`, and `delivery/{deciding,delivering,kept_run}.rs`. The comparison goes in a new `data/src/script/fitting.rs`.
The delegate's mark is the gate: without the level there is none, and a decider amends nothing.

Mutants: `OpenValueIsReadLater`, `OpenValuePassesItsBound`, `DeciderChangesAKey`, `AmendedPartKeepsItsOldRun`, `AmendCommitsWithoutItsDelivery`, `RejectionIsRenumbered`.

| Rejected | Why |
| --- | --- |
| `redis.later(seat)`, a hole that the script names | It changes the script, and `'seat ' .. seat` or `cjson.encode` would not work. |
| Tracking in Lua where a value came from | Comparing two runs gives the same for nothing. |
| Writing the seat in a second transaction | A reader could see the sale without it. |
| A second round of votes on the new steps | The train is held for a round trip, which is the line again. |

## 3. Scripts in batches

`Combination::allows` ends a round at a block with a script. A [batch](pipelined-blocks.md) already gives each member its own verdict and token, and takes effect at one instant.

- **Run all, fetch once.** The delegate runs the members in order, each on the writes of those before it, with one cache of records. One fetch brings all that they have missed. Each member has its own limits, random seed and `TIME`.
- **A member keeps its positions.** A batch leaves a member 14 bits, and a script needs 28 or more. Tokens save positions, and a resend may travel alone. So a new step, `Op::Member`, begins each member, in place of those bits.
- **A stale member ends the batch.** It and all later members have no effect, not even on their tokens, so the connection's order holds. The verdict brings records for the later members too. A script's error rejects only its own member.
- **A batch has at most one decider,** and is cut before a member that needs another. The decider runs the members again in order, and by then knows which of them other shards have declined.
  It leaves out those members' writes, so a declined wallet does not end the batch. It ends the batch before a member whose new run does not fit, or that the throttle has no room for.
- **Plain commands are members too,** so a pipeline that mixes them with scripts shares rounds. `PTTL`s of several shards need [one reference clock](dating.md), and stay a separate job.

To the multicast this is one transaction. Every node derives its end from the verdicts, in `Verdict::by_member`, and a successor repeats those. A decider's end is a step of its amended part, so followers replay it.

A fetch and a round take about 9 δ. With 64 members that bounds one connection at about 7,000 a second on 1 ms links, before syncs and CPU. So the limit of 64 must become the connection's adaptive window.

Files: `session/{combine,scripts,sharing}.rs`, `script/{mod,run}.rs`, `data/src/batch.rs`, `data/src/execute/batch.rs`, `name_decider` in `prepared.rs`, and `deciding.rs`. Merged scripts (`is_merged`) become a case of this, and can go when the level before it is retired.

Mutants: `MemberCommitsBehindAStaleOne`, `StaleMemberSavesItsToken`, `DeciderKeepsADeclinedMembersWrites`, `MemberLosesItsPositions`, `MembersShareOneSeed`.

Rejected: running a connection's blocks concurrently, which lets a later one commit first; and merging them, which allows one token and one verdict.

## 4. Loans

Step 2 does not cure the outbox. A vote holds that key until the outcome comes, so a shared outbox passes one sale in about 5 δ even if its value never changes. It is a second hot shard, like a second train.

- **The hot shard with the lowest number decides,** so that nodes agree. The other hot shards are **lenders**.
- **A loan is a grant that only the decider may count,** as an [offer](needless-refusals.md#wallets-with-lifetimes) is. A lender gives it at the final timestamp, with the records that the script has read there, up to 8 KiB.
  For an append with an open value it gives no records, only its word that the append will succeed. After a loan it does not abandon the transaction.
- **Loans to one decider form a chain.** A loan may pass earlier loans to the same decider, and nothing else: no vote, no waiting transaction, and no uncommitted delivery. It names those that it has passed.
  An append's word must hold whichever of them commit.
- **The decider follows the chain.** It counts a loan only after it has itself delivered or abandoned all that the loan names. It keeps the lent records up to date from its own runs, and certifies the lender's new steps on them.
  Those steps may use only keys that the lender has locked. They travel as in step 2, and the lender delivers in the order of the chain.
- **Any doubt ends the chain.** That is a vote by the decider on a member, a new ballot on either side, a page that was not lent, or a lent key whose deadline is nearer than an offer lasts. The lender then lends afresh or votes, once the earlier members have ended.

A sale's moment is the decider's run. Then it holds its own keys by votes, and the lent keys by the chain, whose earlier members have all had their moments. So the argument from two-phase locking stands.
A loan names only lower timestamps, so nothing deadlocks.

| Fault | Why the answer stays right |
| --- | --- |
| The lender's leader dies | A loan counts only if a majority holds its proposal under the same ballot. So the successor inherits the whole chain at the same timestamps, and may abandon none of it. If it votes, that decides nothing without the decider's vote. |
| The decider's leader dies | Its log has a prefix of the chain's deliveries. Its successor has no scripts and counts no loans, so the rest get ordinary votes. |
| A wallet's shard dies | The decider abandons that sale, and the chain goes on without it. Neither hot key is in doubt. |
| The decider's whole shard is down | The lent keys stay locked. This is a new cost, since a turn holds only one sale's keys, so bound a chain's keys. |

The [prototype](patches/deciders-and-loans.patch) sold 4,280 a second with chains and 196 without, and was never run under faults. A read or plain write of a lent key waits for the chain ahead of it, and stops it for a round trip.
So does a change of decider, as when journeys use trains A and B, and B and C. Measure both before trusting the rate. Turns stay, for keys that are named after a counter on another shard, and for slow scripts.

Files: a new `delivery/loans.rs` with a type for each side, `conflicts/scripts.rs`, `multicast/src/learner.rs`, `offers.rs`, `abandoning.rs` and `script/contention.rs`.

Mutants: `LoanCountsAsAVote`, `LoanPassesAnotherDecidersLoan`, `LoanPassesAnUncommittedDelivery`, `LoanCountsBeforeItsPredecessor`, `ChainOutlivesAVote`, `ChainOutlivesABallot`, `LenderAbandons`, `LenderDeliversOutOfOrder`.

| Rejected | Why |
| --- | --- |
| Letting votes on appends pass each other, as adds do | Appends do not commute. A later one could be answered while an earlier one lacks a lock elsewhere, which is [the anomaly that votes prevent](../docs/multicast.md#why-it-is-strictly-serializable). |
| Batching many clients' sales, with one turn for each batch | It needs no new vote. But each sale then waits for all other riders' shards, so the multicast is no longer genuine. Batches of sales with the very same shards are genuine, but shrink as the cluster grows. It is the fallback if chains break too often. |
| Moving hot slots to one shard | It takes seconds, and a train that shares journeys with many others pulls them all there. |

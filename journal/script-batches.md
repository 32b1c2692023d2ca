# Scripts in batches

Status: current, and continued by [batches in line](batches-in-line.md).

This continues [Pipelined blocks](pipelined-blocks.md), and builds step 3 of [Hot sales](hot-sales.md).

## The problem

ioredis and node-redis put a whole process on one connection. The manual's own booking is `MULTI`, `ONCE`, `EVAL`, and each such block took a round of its own. So a process sold 148 seats a second on 1 ms links,
however many requests it had in flight. A script beside a plain command also ended a round, which made such a pipeline 130 times slower than on Valkey.

## The design

A [batch](pipelined-blocks.md) already gives each member its own verdict and token, at one instant. Its members may now be scripts.

1. **Each member is run by the code that runs it alone,** on a source that shows the writes of the members before it. Those writes are replayed only when a key is looked up, so a write that nobody reads needs no fetch.
2. **One fetch serves all members.** It is an ordinary stale transaction. It also brings again whatever the node had only from its own store, since one old record would end the batch.
3. **Shards check each member as they would a script alone.** A stale member ends the batch, by the rule that was there for any member without a final answer. If it is the first, its records go to the next run.
4. **A batch has at most one decider,** which runs all of it again. If it needs several, it has [shares](#shares), or else ends before the member that needs a second.
5. **A batch is only a shortcut.** It ends before a member that is slow, lists keys, counts subscribers, flushes, or reads a second shard's clock. That member then runs alone, and batches back off if this recurs.

So no answer depends on anything that the delegate assumes, and failovers, withdrawals and moves need no new argument. Level 4 is needed for the layout of positions, and for shares.

### Where it differs from the proposal

| Proposed | Built | Why |
| --- | --- | --- |
| A new step, `Op::Member`, so that members keep their positions | One more flag, with 8 bits for the member and 20 for its own position | Withdrawals, the feed and the locks all find a step's member from its position alone. A block with over 64 steps and a script runs alone. |
| A stale verdict brings records for the later members too | The shard stops at a stale member | On a hot key they would be the same page 256 times, and would show writes that were never made. |
| The decider leaves out the members that other shards have declined | The delegate foresees declines | It needs no change to the protocol, and works without a decider too. |
| Merged scripts become a case of this | They stay | Merged reads are answered from one fetch, where a batch takes a second round to check them. |

### Foreseen declines

A wallet's shard declines sale 7, and the train's shard has meanwhile given sale 8 the seat after it. So the batch would end at every decline.

Once a connection has seen a decline, its fetch also reads the keys of requirements. A member that is going to be declined gets a `Fail` step on the other shards that it writes, so they keep none of its writes.
A rejection outranks a failure, so its answer is the one that it would have alone. It also expects the wallet's value, and is stale if that has changed.

## Shares

With that much, one connection was fast, and so were many on one train. But four that sold on the same five trains got 280 sales a second together, no more than before. Each batch ended at its first member on a second hot shard.
Several processes with uneven traffic are the usual case, so that would not do.

| Option | Why, or why not |
| --- | --- |
| Let a batch [wait in line](contended-scripts.md), and fetch in its turn | It needs no change to the protocol. But batches would have to agree on one key's line, and any sale that travels alone would still spoil them. |
| Lend keys to one decider, as for two legs | One leader would run every script, and be sent every train's records. |
| **Each shard runs its own members again, logs the new steps, and votes** | Chosen. The members are independent, so no shard needs another's data. |

A member belongs to one shard's **share**. It takes its new steps only if those on all other shards stay the same, and its own use the same keys. The vote waits until the new steps have committed, so every successor repeats it.
[`refreshing.rs`](../crates/protocol/src/delivery/refreshing.rs) has the rules.

The price is that hot keys are held for about four message delays, where a decider holds them for none. So a batch needs 32 members for this, and a connection uses it only after it has met rivals.

These are message delays in the simulator until 4,000 pipelined sales were answered. It counts no CPU time.

| Connections | Trains | With one decider | With shares |
| --- | --- | --- | --- |
| 4 | 5 | 6,108 | 104 |
| 8 | 5 | 4,264 | 69 |
| 4 | 100 | 1,571 | 102 |
| 4 | 10,000, a few far busier | 1,804 | 102 |
| 8 | The same | 1,889 | 100 |

## Pops and commands about the node

Two patterns had become 30 to 90 times slower when [the code that raced the 2 s](progress-not-age.md#deleting-the-code-that-raced-the-2-s) was deleted.

- **Equal pops share one take.** A blocking pop that has seen something counts the key's elements, and repeats its step for as many of the equal pops behind it as those suffice for. That is one unit, so nothing is withdrawn, and
  no write goes to an empty queue. It took 50 lines, where the deleted code had 175. Pops of different keys, `BLMOVE` and `XREAD` still take their own rounds.
- **A pipeline that is behind passes `CLIENT` and `INFO` again,** as in 0.3.0, but only those subcommands that are known to bear on no data.

## Measurements

These are medians of three short runs of release builds, d9c097c2 and b5e6baa3 in turn, on one quiet machine of 32 cores. The second also holds other changes. Three nodes kept their data in memory, with 0.5 ms added to each sync,
and so did Valkey 9.1, with `appendfsync always`. A client sends 100 at a time and waits for all of them. Runs of one build often differ by a third. The gap is Valkey's rate over Skein's, within a run.

| One connection, no delay | Before, a second | After | Gap | Aim |
| --- | --- | --- | --- | --- |
| Sales with tokens, any train | 472 | 10,699 | 3.0 | 5 |
| Sales with tokens, one train | 419 | 12,087 | 2.6 | 5 |
| `LMOVE` | 12,692 | 16,717 | 6.1 | 15 |
| `GET` | 35,239 | 46,173 | 7.3 | 15 |
| Scripts | 14,535 | 19,138 | 9.3 | 15 |
| A script, then `GET` | 970 | 15,396 | 11 | 15 |
| `TTL` | 13,118 | 14,436 | 30 | 15, missed |
| `PTTL` | 3,337 | 3,382 | 106 | 15, missed |
| A rate limiter | 489 | 690 | 107 | 15, missed |

The aim on 1 ms links was 5,000 sales a second on one connection. It was missed: the runs for any train gave 3,556 to 4,636.

| Sales a second on 1 ms links, before and after | 1 connection | 4 | 16 |
| --- | --- | --- | --- |
| Any train | 135 to 4,324 | | |
| One train | 112 to 4,439 | 366 to 9,381 | 1,139 to 12,618 |
| Five trains | | 440 to 9,824 | |
| Uneven trains | 139 to 3,829 | 498 to 6,703 | 1,368 to 5,393 |
| A tenth declined | 104 to 3,348 | 314 to 6,193 (one run gave 2,756) | |
| Two legs | | 121 to 124 | |

On those links 1,000 pipelined `BLPOP`s take 0.08 s. 1,000 pairs of `SET` and `CLIENT ID` take 0.13 s, where they took 4.1 s. 48 buyers of the railway example on one train went from 401 sales a second to 1,918.
The Node example's `rush.js` reached only 835 orders a second (827 to 1,446), and we have not found out why.

Fifty connections that do not pipeline went from 10,425 sales a second to 9,969, without delay. The ranges overlap, but the new build was the slower in all three pairs, so a cost of a few percent is not ruled out.

## What stands in the way

- **Pipelines that read lifetimes on several shards gain little or nothing.** A connection's reads take effect in order, and two shards' clocks cannot be compared more closely than a message's delay. So each change of shard takes a round.
  That is the `TTL`, `PTTL` and limiter rows. We know no cure that keeps the promise.
- **A batch that only reads takes two rounds,** one to fetch and one to check.
- **Several connections whose sales each need two hot shards fall back to single sales.** That is a journey of two legs, or a drawn seat that is written on another shard. Such a member fits no share, and a batch takes no loans.
- **A batch of under 32 members has no shares.** Many connections with shallow pipelines on several hot trains gain little.

## What went wrong on the way

- **A batch whose last member raised an error started however late.** The frontend spares a write that is bound to fail the check of its age, and looked only at the last step. Four of the first 60 seeds with sales found it.
- **A certain miss made a batch pass for a fetch,** which is not checked for its age either. The members before it do take effect. That was found by reading.
- **A `RESTORE` shared a round with the `XADD` whose entry it replaced,** so a blocked reader missed that. The rule that keeps such units apart saw only plain steps, and now sees those of runs too. An old test caught it.
- **One recorder for all members does not work.** It would tell a member of a lifetime that "its own transaction" has given, and the shard, which runs each member apart, would always find that stale.

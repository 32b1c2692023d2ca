# Contended scripts: deciders and turns

Status: current, and continued by [offers](needless-refusals.md) and [hot sales](hot-sales.md), which has built the loans after all.

## The problem

A booking that drew a ticket from a hot key and charged a wallet on another shard [starved](bugs/popular-event-starves-its-buyers.md): about 150 a second on 1 ms links, against 3,700 without the draw.
Each commit made all other runs stale, and a stale script of several shards lost its place.

## The options

The prototypes were measured with 64 clients on 3 × 3 nodes and 1 ms links.

| Option | Result |
| --- | --- |
| Keep the locks while the node runs the script again, as Calvin would | The hot key is held for a round trip for each script. Not built. |
| Vote on uncommitted writes, as Bamboo does | A successor cannot repeat such a vote, and declines cascade. Not built. |
| **The hot shard decides last,** like Chiller's inner region | Chosen. The prototype took `INCR` from 160 to 2,900 a second. |
| Other hot shards *lend* their records to the decider, which sends back their new steps | 196 a second for two hot counters, and 4,280 if loans to one decider do not wait for each other. [The prototype](patches/deciders-and-loans.patch) was never run under faults. |
| **Turns** | Chosen in place of loans, although they reach only 112 a second. |

Loans would be far quicker for two hot counters. But they cannot help a script that names a key of another shard after a counter, as BullMQ does, or one that is too slow for a leader. So turns were needed anyway.
And a loan changes what a vote means, while no outcome depends on a turn.

## The design

[`deciding.rs`](../crates/protocol/src/delivery/deciding.rs) has the decider's rules, and [`contention.rs`](../crates/commands/src/script/contention.rs) the choices of a request.

- **The decider certifies once.** A fresh script without rivals gets its vote from that run, in three delays as before. The prototype checked twice, and lost 7 to 9% without contention.
- **A key stays contended for half a second.** Otherwise a fresh run in a lull gets a vote, and the death of its wallet's shard then stops the event.
- **A new run may take further keys,** such as `ticket:17`, if nothing is ahead of it there and nothing has had a vote. It may then follow a later timestamp on that key. Two-phase locking allows that, and versions are only compared for equality.
- **Waiting scripts do not count toward a key's longest queue.** They need no message from each other. With that limit, 4,922 of 73,000 attempts were rejected.
- **A node remembers the records of hot keys.** A request then needs no fetch, which took two rounds for a collection. It also shows which shard should decide a script that reads several. The decider is sent the records of the others.
- **A write whose reply is dropped need only succeed again.** Only `XADD` had that before. It removes most of Dramatiq's conflicts.
- **A turn ends when its last attempt is sent,** not when that commits. The next attempt is ordered behind it anyway, so a turn takes five delays and not eight.
- **Turns do not replace the windows for starved scripts;** see [below](#turns-at-many-keys).

## What each step gains

`skein bench --event` on 3 × 3 nodes with 1 ms links, on one quiet machine of 32 cores. These are sales a second, as medians of three runs of 3 s that include the start. The refusals are in brackets.

| Draw | Buyers | The decider alone | With hot keys, turns and no limit on the queue |
| --- | --- | --- | --- |
| `ticket-number` | 600 | 12,600 | 17,000 |
| `outbox` | 600 | 4,100 | 12,100 |
| `best-seat` | 600 | 1,900 | 9,500 |
| `ticket-number --read-wallets` | 600 | 130 (3,452) | 3,000 |
| `two-counters` | 64 | 66 (67) | 111 |
| `ticket-number --lifetimes wallets` | 64 | 8 (305) | 43 (0 or 1) |

Turns give the gain of the last two rows. One run of the last column shared its host, and reached only half of these rates.
The slowest buyer got 96% of the mean with `ticket-number`, 68% with `outbox` and 50% with `best-seat`. With `--read-wallets` it got only 26%, for the last wrong guess below. One run on a busy machine after that fix had 7,100 a second, and 76%.

The main job as a script took 198 and 188 µs a booking, against 209 and 187 with deciders and hot keys switched off. These were two pairs of simultaneous runs on a busy machine, so no cost could be measured.

With 16 producers and 32 workers, untagged Dramatiq went from 26 jobs a second and 51 refusals to 52 and 55 a second, with 0 and 1 refusals in 960 jobs. The machine had three times more work than cores.
Earlier builds had 0, 3 and over 28 refusals. The last of them lined up at the library's heartbeat key, whose changes make no script stale.
With a tag it does about 500 and is never refused. Untagged BullMQ, with 16 producers, went from 64 adds a second and 4 refusals to about 50 and none, and does about 1,000 with a tag.

On the busy machine, with 800 to 1,000 buyers for 5 s, the final code sold 18,400, 15,100 and 10,400 a second in the three styles, without a refusal. The slowest buyer got 43%, 38% and 65% of the mean.
So the aim of 20,000 a second with half the mean is missed. One run with 1,200 buyers reached 20,500 with `ticket-number`, and 37%. The nodes' windows for a saturated shard are the likely cause of those shares, but that was not tested.

Four races of 180 scripts for a stock of 50 on two shards each sold 50, refused none, and took about a second. The exhaustive search with one stall passed 40 million states with a decider on either shard.

## Turns at many keys

Turns first replaced the delegates' common window for starved scripts. Then `load::scripts_that_overwrite_hot_keys_recover_from_an_outage` failed: 500 scripts a second, each on two of 40 accounts,
never recovered from a pause of 1 s. A turn protects one key. With a line at each account, 40 holders ran at once and made each other stale at their second keys, so about 280 committed a second.
Only a limit on how many run at once helps there. Each row is that one seed, whose bound is 2 s.

| Variant | Recovery | The tests of turns |
| --- | --- | --- |
| No window, with turns after 2 to 8 conflicts, or none | never | |
| The window restored, with turns as they were | never | |
| The same with turns only after 8 or 16 conflicts | passes with 16, or with 8 if no request joins a line unasked | 3 or 4 of 15 fail at 8 and 12 |
| No turns once a node's script is *starved* at more than 1 to 3 keys | 2.1 to 2.4 s, since the first half second goes to turns | pass |
| The same, and a request that fails in its turn gives it up | 2.3 s | pass |
| **No turns once it has *lost a conflict* at more than 2 keys (kept)** | passes | pass |

So both mechanisms stay. The price is that one script which serves three or more crowds at once, each with hot keys on two shards, gets the window, and turns only after 16 conflicts.

## What is still slow

- **A collection's leader runs each draw twice,** once for the script and once to certify it, and each run copies a node at every level of the tree. Taking the writes from the script's own run would save one, but would be a second way to certify.
- **A wallet with a lifetime.** Its shard needs word of the decider's lock before it can vote. That word cannot be given behind an uncommitted delivery: a successor might date that one later, and the two moments would be out of order.
  Waiting for the commit would take six delays for each script, which is hardly better than a turn. [Offers](needless-refusals.md#wallets-with-lifetimes) have since cured this.
- **A turn holds back no plain write of several shards,** since that could block it on the other shard. A script can still lose to a steady stream of those, and is then refused.

## Wrong guesses

- A request that had failed in its turn kept it. If the turn had lapsed meanwhile, the request never asked again, and starved beside the line. It now asks after each failure.
- A node in line did not notice that a leader had died until its turn came, so each node cost the line one lapsed turn. Waiting nodes now probe the leaders.
- A turn lapsed after a fixed 50 ms. On an overloaded machine turns then overlapped, and BullMQ was refused again. The limit now follows the measured time of a multicast.
- A turn let through scripts whose decider had other shards' records. A stream of them starved its holder.
- When a stock ran out, each of 130 waiting scripts took a turn to find that out. Now the first sends back the others of its node.
- In a burst, scripts that were already waiting for a congested key's window never reached the line, and up to 41 of 180 were refused. They are now sent back when a line forms.
- A script that names a key after a counter spent its turn on a fetch, and gave the turn up with an attempt on the old counter. BullMQ was refused 16 times in 320. That fetch now comes before the line.
- The simulator found a new run that took a key of a slot which had moved in after the proposal.
- A script whose wallet had been stale forgot which key was hot, and took a vote there. Each such vote stopped the hot key for a round of replication.

## A model review

It found [one wrong answer](bugs/deposed-decider-votes-on-a-lost-write.md), at a deposed leader, which is fixed. These were staged, and held:

- **A successor that has the new steps without the delivery.** A simulator test kills or cuts off the leader at each instant while its blocks cross a slow link, with and without a lifetime on the hot key.
- **Faults on 3 × 3 processes,** in four runs of 45 to 50 s, one of them before there were turns. Leaders were killed, paused, cut off, and cut off from other shards, 20 times or more in each. 24 buyers resent with tokens.
  Their script took further keys that plain writes and `WATCH` also used, and one wallet ran dry. Some runs read the wallet, gave it a lifetime or drew a second counter. All 20,931 sales had their numbers, places and payments, and no read went back.

With two hot counters and a further key, turns sold only about 7 a second, as did the code before them, and some buyers waited over 3 s. That was a debug build on a machine with four times more work than cores.

Only read: flushes, escrowed adds and moving slots against further keys, and a script's `TIME`. A script that takes a key may overwrite a write with a *later* timestamp. `WATCH` only compares versions for equality, so it still notices.

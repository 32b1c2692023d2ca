# One answer can show two shards at different times

Status: fixed.

Shards no longer compare their clocks: [one shows its time, and the others prove that their answers held](../one-moment.md). That entry has the fix, its tests and its cost.
The rest of this page describes the holds that it replaced, and the proof that they could not be completed.

This is about `PTTL`. `KEYS` and `DBSIZE` have [a file of their own](keys-shows-two-times.md).

## How it showed

In [the check of the promises](../promise-check-earlier.md), once in 109,578 transactions, while leaders were paused for up to 30 ms. `KEYS` listed a key of one shard, and left out a key of another whose deadline was at least 5 ms later.

A directed case sets `early` on one shard. After the reply it sets `late` on another, with a lifetime that is 2 ms longer. The links take 5 ms, and the second shard's leader is paused for 30 ms during the read.

| Answer | ec523ab5 | With no pause | 3b40752, before dates |
| --- | --- | --- | --- |
| `KEYS` has `early` and not `late` | 5 of 45 | 0 of 51 | 2 of 52 |
| A block's `PTTL` of `early` is more than that of `late` | 10 of 45 | 0 of 51 | 28 of 52 |
| A block finds `early` alive and `late` gone | 0 of 46 | 0 of 52 | 0 of 52 |

No one instant gives the first two answers, which breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable). No write was lost, no key ended early, and no request that began after a deadline saw the key.

It needed no fault if the shards were far apart. In the simulator, with 20 ms between them, the later key had 18 ms less left in every read from the first shard. Pipelines and scripts had the fault too.

## What a right answer is

A lifetime may count from any moment between its request and its reply, and each shard counts whole milliseconds. So a client knows an interval for the difference between two deadlines, and an answer must lie in it.
A failover or a slow crystal can make a lifetime end late, [as documented](../../docs/commands.md#expiry). That changes the deadline, and is not this bug.

## Cause

Each shard's date was the time at which its own [hold](ttls-of-two-shards-count-from-two-instants.md) began. The holds overlap, so no other request sees a time that contradicts the order.
But they begin as far apart as one leader hears of the locks later than the other, and a client that knows both deadlines can tell.

A transaction could also be dated with a time that was held for another, from long before it had its locks. It then saw a write that was sent 11 ms after the time that it showed.

## Fix

The holds [move to one instant](../../crates/protocol/src/delivery/holding.rs), and nothing is refused for it.

- Leaders name instants in a [common time](../../crates/protocol/src/common_clock.rs). It is the wall clock, unless another leader has shown a later time. So two leaders differ by no more than their wall clocks do, nor by more than their fastest recent message took. A time that was shown is forgotten a minute after it was read from a wall clock.
- When a transaction is locked everywhere, each leader says which time it wants, which is the present, and which it holds. Once it has heard all, it moves its hold to the latest that is wanted, unless it is within 1 ms of that, and says so again.
- A date is logged once all hold such a time. No hold moves on from there, so the last holds overlap, and the order rests on no clock. What is logged and voted is unchanged, as are the rules for abandoning.
- Holds of different times follow each other, a message delay each. So a transaction that finds a hold in progress rounds its time up, by at most 64 ms, and shares the next hold with others.
- A transaction that shows the time of one shard alone waits for a hold that began before it was locked everywhere.
- A script that expects another time than the agreed one is stale, and runs again. Its node [advances the times of all its shards by as much](../../crates/commands/src/script/forecast.rs). That also fixed [their refusals](scripts-with-ttls-of-two-shards-are-refused.md).

On real processes, a leader was paused for 30 ms during each read. A quarter each were blocks, pipelines, scripts that read and scripts that write. An answer is wrong if it is outside the client's interval.

| Links | Wrong at ec523ab5 | Wrong now | Refused now |
| --- | --- | --- | --- |
| 0 ms | 171 of 336 | 0 of 764 | 0 |
| 1 ms | 37 of 228 | 0 of 472 | 0 |
| 5 ms | 13 of 168 | 0 of 344 | 0 |
| 20 ms | 0 of 60 | 0 of 112 | 0 |

The case that first showed it held for 600 tries, where one in five had failed. Under load, the difference between two keys' `PTTL`s varied by up to 68 ms from block to block, and now by 2.

## What is left

Two dates are still apart by about 1 ms, plus the lesser of two things: the difference between the leaders' wall clocks, and the delay of their fastest recent message. A client can tell only if that is more than a write takes.
So a wrong answer needs a wrong wall clock, and also a shard that is further away than its own replicas, or one of the cases on fast links below.

- A wall clock that was ahead counts as wrong for about a minute after it has been corrected. Time in transit does not count, so leaders whose messages take hundreds of milliseconds can pass it on for much longer.
- With such a clock, a read whose leaders hear of the locks at the same moment can now be wrong, and was right before.

These were reproduced in the simulator on links of 1 ms. The client knew that the gap between the two lifetimes was from −1 to 5 ms, and a pause took 30 ms.

| Case | When | Gap shown |
| --- | --- | --- |
| A pause after a lull, with a clock that stays wrong. A count loses 1 ms a second, and the pause makes the next reading late. | The first transaction that the two leaders date after the lull | −2 ms after 3 s, −9 after 10 s, −27 after 30 s or more |
| A pause as a count ends. The instant that was named is now too far ahead, so the holds stay as far apart as they began. | If the count ends during the pause | −27 or 31 ms |
| No pause, as a count ends that is less than 66 ms ahead, so after an error of about 60 to 125 ms. One hold moves ahead by the fall. | If the read begins within about a millisecond of the end | −38 or 41 ms after an error of 100 ms |
| The same, if one leader heard of the count late and has not heard of it since. Its count ends later by as much. | Between the two ends | 44 ms after an error of 130 ms, and a pause a minute before the read |

A count ends a minute after the clock that was ahead was last read for a transaction, whether or not it has been corrected. While its leader takes part in such transactions, the count is renewed, and nothing jumps.
The cases at the end of a count came with [the end of counts](#review). That was kept, since a corrected clock otherwise caused wrong answers for 1,024 times its error.

### No fix is complete unless it refuses distant shards, or slows requests of one shard

Suppose that a shard answers a `SET … PX` within *w*, that messages between shards A and B take *d* > *w* + 2 ms, and that clocks need not agree.
A client beside each shard sets a key at the same moment, with the same lifetime. Much later, a block at A reads both lifetimes.

Now move all that happens at B later by *s*, with its clocks and its client, where *w* + 2 ms < *s* < *d*. Messages take *d* + *s* one way and *d* − *s* the other. In a second run, move it earlier by *s*.
Every node sees the same messages at the same readings of its clocks in both runs, so the block gets the same answer. But A's key must have less left in the first run, and more in the second. One answer is wrong, however long the block waits.

A model review found the argument sound. In its runs the wall clocks differ by *s*, and the links hide that, so no measurement can tell them from a run with right clocks.

The clients need not learn the deadlines from their `SET`s. A lone `PTTL` does as well, and so does a `GET` that finds the key just after its `SET` was sent. So *w* is the narrowest span in which any requests of one shard can place a deadline.
The argument assumes that lifetimes are exact. If a read could lengthen them, that would be a weaker promise.

### Prototypes

Five were built and run in the simulator. None is in the product.

- **Round trips.** A leader probes the other leaders of a transaction, and adds half of the least round trip to the time that it hears.
- **Round trips if a clock is wrong.** The same, but only if it hears a time that is later than its own wall clock.
- **Refusal.** A leader abandons a hold if the least round trip to another of its leaders is over 1 ms longer than that to its own nearest node.
- **Late replies to writes.** The reply to a write of a lifetime waits for 82 ms. That is a constant, since a shard may never have talked to the one that a later block reads.
- **Late replies to all.** The same for every transaction and read.

Two shards had replicas 1 ms apart. One leader's clock was right, or wrong by 3, 15, 30 or 300 ms either way, and a block read both lifetimes from each of four nodes.
An answer is wrong if it is more than 2 ms outside what a client knows from `SET`s, lone `PTTL`s or `GET`s. The uneven links took 1 and 41 ms, 41 and 1, and 11 and 71.

| Prototype | Wrong of 36, links of 1 ms | Of 72, links of 21 or 61 ms | Of 108, uneven links | Of the 24 with right clocks | A `SET … PX` takes | Other tests that fail, of 456 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0 | 48 | 48 | 0 | 2 ms | 0 |
| Round trips | 0 | 0 | 108 | 12 | 2 ms | 3 |
| Round trips if a clock is wrong | 0 | 24 | 80 | 0 | 2 ms | 2 |
| Refusal | 0 | All refused | All refused | 20 refused | 2 ms | 8 |
| Late replies to writes | 0 | 48 | 48 | 0 | 84 ms | 7 |
| Late replies to all | 0 | 0 | 0 | 0 | 84 ms | 111 |

A block took 8 ms on links of 1 ms, and 129 ms on links of 21. Only late replies to all changed that, by their 82 ms.
The three that probe each fail a test of packet counts and one of load. They probe with every proposal, which a finished version would not.

- **Round trips only move the error.** They are exact on even links, and wrong by half the difference on uneven ones, even with right clocks. That fails `slow_or_uneven_links_do_not_put_the_lifetimes_of_two_shards_in_the_wrong_order`.
  The second version passes it, but misses a clock error that is less than the delay. And on uneven links it turns an error of 3 ms into one of 21.
- **Late replies to writes fix nothing,** though this file used to call that a complete fix. The `SET`s no longer show the error, but lone `PTTL`s and `GET`s show it as often. When the `PTTL`s waited too, the `GET`s still did.
- **The refusal gave no wrong answer,** and no answer at all beside a distant shard, however right the clocks. It applies to blocks that give lifetimes on several shards too. On even links of 20 ms it also refused after a pause of 30 ms.
  Six tests that require such answers fail, among them `a_hold_lasts_long_enough_for_a_distant_shard`.
- **Late replies to all gave no wrong answer,** and make a 2 ms request take 84 ms in every cluster of several shards, near or distant.

All but the refusal pass the test with a clock that is 30 ms wrong, so that test alone does not show a fix.

### Whether a fix is left

Take three aims: a healthy cluster answers the block, a request of one shard involves no other, and nothing rests on wall clocks.

- **Beside a distant shard, no fix keeps all three and today's speed.** The argument's runs have no fault, so requests of one shard must hide a deadline for about *d*.
- **No fixed delay keeps all three for links of any length,** as some *d* is too long for it. But a shard could be told *d*, or measure round trips in the background, and delay its replies by that much.
  The argument does not rule that out, and a cluster of near shards would keep most of its speed. It was not built. It would need a rule for links that have become slower since they were measured.
- **The argument says nothing of the cases on fast links.** No fix for them is shown to be impossible, and the prototypes were not run against them.
- **It is not shown that no fix is possible at a price.** Two prototypes are left to finish, and each gave no wrong answer in its row of the table. The refusal gives up the first aim for distant shards, and with it [promise 5](../../docs/promises.md#5-unavailable-means-delay-or-refusal).
  Late replies to all keep the three aims up to their limit, and give up the speed. Neither prototype is proven complete: the first lets a hold pass if no round trip has been measured, and the second lacks a refusal beyond its limit.

Neither was adopted, because both harm clusters whose clocks are always right, where this bug does not occur.

## Test

In `testing/sim/tests/sim/dating.rs`, these fail without the fix:

- `a_pause_or_a_late_message_does_not_put_the_lifetimes_of_two_shards_in_the_wrong_order` delays either leader or link at each step, on links of 1, 5 and 20 ms. The test after it adds wrong clocks.
- `slow_or_uneven_links_do_not_put_the_lifetimes_of_two_shards_in_the_wrong_order`.
- `a_block_does_not_show_a_held_time_from_before_a_write_that_it_sees`.

`a_wrong_clock_on_a_distant_shard_does_not_put_lifetimes_in_the_wrong_order` and `a_wrong_clock_that_the_links_hide_does_not_put_lifetimes_in_the_wrong_order` are expected to fail.
So are the first three cases on fast links, of which the last stands for the fourth too: `a_wrong_clock_and_a_pause_after_a_lull_do_not_put_lifetimes_in_the_wrong_order`, `a_pause_as_the_common_time_falls_back_does_not_put_lifetimes_in_the_wrong_order` and `a_small_fall_of_the_common_time_does_not_put_lifetimes_in_the_wrong_order`.

`one_order_explains_random_requests_while_wall_clocks_jump` and `holds_keep_the_order_when_a_wrong_clock_hides_that_they_began_apart` check that the order rests on no clock. There are four new mutants.

## Cost

Peer protocol 17. A transaction that shows the time of several shards takes one more message delay if its holds began more than 1 ms apart, and more if it waits for others. Whatever waits for a hold waits that much longer.

These are medians in ms of blocks with a `PTTL` on each shard, from runs of 3 s on a machine with three times as much work as cores. Pipelines of `INCR` and `EXPIRE` were alike.

| Shards, links and clients | Holds stay | Holds move |
| --- | --- | --- |
| 4, 0 ms, 8 | 22 | 19 |
| 4, 1 ms, 8 | 43 | 44 |
| 4, 5 ms, 8 | 74 | 81 |
| 4, 20 ms, 8 | 212 | 226 |
| 4, 5 ms, 128 | 110 | 136 |
| 8, 1 ms, 128 | 142 | 175 |
| 16, 1 ms, 32 | 260 | 325 |
| The same on four cores | 172 | 328 and 482 |

None was refused. The rows with 8 clients are from before the rounding.

In the simulator, eight clients read the lifetimes of four shards, of which one was distant. At 60 ms, 24% were refused instead of 13%, and at 100 ms 74% instead of 41%. A lone `PTTL` beside them waited twice as long at worst.

## Attempts that failed

Dates and holds were built against this kind of answer, and did not reach this case.

Then a leader gave up a hold that had lasted longer than a limit when it heard of the others. Each cell is of 120 blocks in the simulator, with pauses of 0 to 30 ms.

| Limit | Links of 1 ms | Links of 5 ms | Links of 20 ms |
| --- | --- | --- | --- |
| None | 16 inverted | 8 inverted | 0 inverted |
| 10 ms | 8 inverted | 0 inverted | All refused |
| 2 ms | 0 inverted | All refused | All refused |

A limit that suits the links removed the inversions with no refusal. No fixed limit suited all three. Nor is the answer then exact: with 5 ms links and a limit of 10 ms, the difference between the two lifetimes still ranged from 7 to 12 ms.

A limit that follows the time of a write was not built. On an even network a hold lasts up to two message delays, and a follower answers a write one delay after its date. So a sound limit would refuse ordinary reads.

Without the rounding, one run on 16 shards of a starved machine had 148 of 210 blocks refused. Later runs did not repeat that, and were about a tenth faster than with it. It was kept because it limits how many holds follow each other.

## Review

A model review found one fault, and fixed it. A clock that had been ahead for a single read kept the common time raised for 1,024 times its error, and leaders passed that on to each other.
So after an error of 30 days, shards 20 ms apart answered every such block wrongly for good, although all clocks were right again: a gap of 22 ms, where the client knew of at most 5.

A reading now says when a count from it ends. As the common time can then fall back, a hold does not move to an instant that is further ahead than any leader can want.
The tests are `a_clock_that_has_been_corrected_is_forgotten` and `no_request_waits_when_the_common_time_falls_back`, each with a mutant. It costs one more number in each `Locked` message.

These found no second outcome, wrong order, early end, panic or lasting refusal, before that fix or after it:

- Thousands of random races in which wall clocks jumped between 1970 and 200 years ahead, as often as in every message delay. After the fix, counts were also made to end within 20 ms.
- Blocks and scripts on 2 to 8 simulated shards, with clocks that were right, wrong or corrected. None was refused.
- Four shards of real processes, with a leader's clock at 1970, then 30 days ahead, then corrected, then with the leader killed, and then with all clocks jumping.
- `skein sim --lifetimes`: 30,000 seeds before the fix, and 10,000 after it.

Two holds wait for each other only if the common time changes between them, and the first is then given up like any other.

A further model review attacked the end of counts, and found that it had caused a wrong answer on fast links with no pause. A leader did not take over a count in its last second, but still moved its hold to an instant that was named by it.
So 59 s after a clock had been 70 to 120 ms ahead, blocks and scripts showed gaps of −9 or −39 ms for most of a second, and one block got no answer with lifetimes. A leader now turns down only a count that has already ended there.
That leaves the moment of the end itself, [as above](#what-is-left). The test is `a_count_that_is_about_to_end_does_not_put_lifetimes_in_the_wrong_order`, with a mutant. It costs nothing.
`no_request_waits_when_the_common_time_falls_back` is unchanged, but no longer catches its mutant. `a_hold_does_not_move_to_an_instant_from_before_a_large_fall_of_the_common_time` does.

- By reading, the last holds still overlap. A leader reports the agreed instant only once its own hold has come, and never moves it afterwards, whether it went to that instant or not.
- A clock that stayed wrong, by 100 ms to 285 years, gave no wrong answer or refusal in 130 s of blocks or scripts on links of 1 ms, with a pause in each.
- Four leaders that pass on counts with different ends still forget them. Time in transit does not count, so a message that is held up prolongs a count by as much.
- "Whether a fix is left" claimed that no fix serves links of any length, and that none could pass the tests of both distant shards and fast writes. Both overlooked a delay that follows the links, and were corrected.

A further model review attacked the rule for a count's last second, and found no panic, hang, wrong order or second outcome. The product was not changed.

- Five million readings with extreme values overflowed nothing. A fresh reading of a wall clock is never turned down. `skein sim --lifetimes` passed 15,000 seeds, and the three mutants about the end of counts are caught.
- The moment of the end is longer if a leader heard of the count late. After a pause of 30 ms, reads that began 10 and 25 ms after the first leader's end were wrong, and right without that pause. This is the fourth case in the table. Pauses of 60 to 800 ms did not show it.
- In a model of `CommonClock` alone, 2 to 16 leaders passed on counts with different ends. With delays of up to 200 ms, all forgot them within a second of the last end. From 600 ms a count could last for minutes, as it could before this rule.
  At 300 ms that is new, and was seen only with several counts and leaders that mostly pass a reading on at once: a leader remembers only one end. Neither was tried with whole shards.

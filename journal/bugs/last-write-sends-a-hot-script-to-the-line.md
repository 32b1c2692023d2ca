# The order of two lines sent a hot sale to the line

Status: fixed. Found by a model that used the cluster as an application would.

## How it showed

A script drew a seat, paid, and appended the order to the rider's list on another shard. With the `RPUSH` first it sold 7,137 a second. With the `RPUSH` last it sold 385, and a crowd of 1,000 got refusals. No answer was wrong.

## Cause

A run put the script's reply on the shard of the last key that had an expectation. A write whose reply is dropped has one too, although it only has to succeed. So the reply went to the rider's shard.

The delegate moved it to the [decider](../contended-scripts.md). The decider's own run did so only if it had been sent records of other shards. The rider's part then seemed to have changed, so the script waited in line.

## Fix

Every run puts the reply with the last key on whose data it depends. A leader that has no records of other shards can depend only on its own, so the reply stays there.

The first patch moved the reply in every run of a decider, and sold 4,238 a second. But a leader also runs its own clients' scripts again before it names their decider, and that run had the same fault.

No level is needed. Only the resulting steps are logged, and any leader certifies a reply on any shard. A decider of 0.3.0 still sends such a script to the line.

One such cliff was left: a script whose number of calls varies from run to run before it writes to another shard. [Revised parts](../hot-sales.md#2-revised-parts) have cured it.

## Test

`a_sale_is_decided_last_in_any_order_of_its_lines` in `testing/sim/tests/sim/contention.rs` sells in all 24 orders of four lines, and counts deciders and turns. Without the fix, the 16 orders with a dropped write after the draw
sold 47 in 100 delays, with no decider. With it, every order sells 442, with no turn. The mutant is `ReplyFollowsADroppedWrite`.

The seeds check answers, and the line gives right ones. The directed tests of deciders paid with `ADD`, which has no expectation, and the one with a dropped reply had that write first.

## Cost

None.

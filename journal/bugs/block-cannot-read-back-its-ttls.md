# A block that reads back two lifetimes of 1.5 s is refused for ever

Status: fixed. Found by the simulator, and reproduced by a model.

## How it showed

`SET … PX 1500` and `TTL` on each of two shards, in one block, get `REFUSED` on a healthy cluster, however often they are sent.

## Cause

Each `TTL` falls from 2 to 1 a millisecond after every attempt, so [no shard can prove its answer](ttls-of-several-shards-can-be-refused.md).

## Fix

A lifetime may count from any time since its request came, and that of a plain `SET … PX` counts from its proposal. So after an outdated attempt, [the delegate](../../crates/protocol/src/delegate/outdated.rs) takes that millisecond off all the block's lifetimes.
It has passed by then, so no key ends early. Both `TTL`s are then 1 for a whole second.

That cannot be done if a lifetime would be over, if `EXPIRE … GT` or `LT` compares it with another, or for a script, which has been shown the first `TTL`. Such a request gets an error after six outdated attempts. So does a block with a procedure, such as `LMOVE` or `MSETNX`. The manual went on promising a refusal, until a model testing lifetimes noticed.

## Test

`a_block_that_gives_two_shards_lifetimes_and_reads_both_ttls_is_never_refused` in `testing/sim/tests/sim/dating_costs.rs`, with the mutant `OutdatedBlockIsSentAsItWas`, and `a_script_that_does_so_gets_an_error`.

## Cost

The block takes two attempts. Redis would answer 2, and Skein answers 1.

# A waiter got `WRONGTYPE` for a key that had not woken it

Status: fixed. Found by a model comparing blocking commands with Redis.

## How it showed

`BLPOP a b 5` blocked. Then `a` became a string, and `b` got an element. Redis gives the element, and Skein gave `WRONGTYPE`. So did `BZPOPMIN` and `XREAD BLOCK`.

## Cause

Every attempt checked all keys' types. Redis does that only before it blocks.

## Fix

Once a command has found nothing, a key of another type counts as having nothing. A pop guards such a key by its existence, and `XREAD` tries again without it.

## Test

`testing/sim/tests/sim/blocking.rs`: `a_waiter_passes_over_a_key_that_has_become_another_type`.

## Cost

`XREAD` makes one more read for each such key.

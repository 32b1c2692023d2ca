# The lifetimes that a block reads on two shards count from two instants

Status: open.

## How it showed

In a directed test. A block had a `PTTL` on each of two shards, and one message between their leaders was held back. Meanwhile a client read the first lifetime, and then the second.
It saw less of the first than the block did, and more of the second. So the block was both before and after it, which breaks [promise 2](../../docs/promises.md#2-committed-history-is-strictly-serializable).

Each answer is true at an instant when the block held all its keys. The two are normally within a message delay. By the code, the same goes for a `PTTL` on one shard beside a key with a deadline on
another, and for `KEYS` and `DBSIZE`. For a script that [waits for its time](script-sees-the-ttl-of-its-run.md) the instants may be up to 50 ms further apart. A block that only needs keys to be alive or gone is not affected, on however many shards.

## Cause

Each shard has its own time, and [reads it](../dating.md) when it learns that the block holds all its locks. Two leaders cannot learn that at the same instant.

## Fix

None. Use `PEXPIRETIME` to compare deadlines.

## Test

`testing/sim/tests/sim/dating.rs`: `a_block_reads_the_lifetimes_of_two_shards_at_one_instant`, which is expected to fail.

## Cost

None.

## Attempts that failed

Dating was built, and does not reach this case. Reading two clocks at one instant takes synchronized clocks, on which no promise may rest.

The gap could be hidden, which was not built: the block would lock the time itself on its shards, against every request that meets a deadline. Such blocks, which include pipelined `TTL`s, would then run one at a time,
and each would stop all use of keys with lifetimes on its shards. A client could still see the difference of the two answers vary.

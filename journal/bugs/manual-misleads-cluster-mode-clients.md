# The manual promised cluster-mode clients more than their libraries do

Status: fixed.

## How it showed

The manual said that a cluster-mode client asks every shard for `SCAN`, `KEYS` and `DBSIZE`, and sees each key once. On 3 × 3, with 300 and with 9,000 keys:

- `KEYS` gave a third of the keys in redis-py, go-redis and ioredis, and so did `DBSIZE` in redis-py and ioredis.
- A loop of ioredis's `scan` ended after 1,024 to 3,004 of 9,000 keys. Jedis's `scanIteration` gave 27,000.
- Lettuce's `msetnx` of four keys, one of which existed, answered false and set the other three. An `MSET` with one value that was too large set its other keys in Lettuce and Jedis.

## Cause

The libraries choose which nodes to ask, and split commands by slot. Each reply of a node was right. Only redis-py, told to ask all leaders, and Lettuce had been tried.

## Fix

[The manual](../../docs/libraries.md#cluster-mode) says what each library does, and to use an ordinary client for these commands. No node can help: it cannot tell whether
the other shards are asked too, nor that a command is a piece of another.

## Test

None for the table, which describes other people's code. `scripts/stock-clients` checks what the nodes answer, through redis-py and Lettuce.

## Cost

None.

## Attempts that failed

None.

## Review

The table was compared with the observations above, and agrees with them. The libraries were not run again.

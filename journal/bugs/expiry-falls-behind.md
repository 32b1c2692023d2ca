# Keys could be written faster than they expired

Status: fixed.

## How it showed

Four connections pipelined `SET key value EX 1` with new names. Expired keys piled up for as long as that lasted.

## Cause

A leader had one transaction of 256 keys in flight, and searched for more only when all had ended. One connection may write 8,192 keys in the same round.

## Fix

While a search finds 8,192 due keys, each new lifetime adds one and a half keys to [a debt](../../crates/protocol/src/delivery/flow/lifetimes.rs), which expired keys pay off.

- The debt puts up to 64 transactions in flight. Without writers it is still one, so a mass of keys with one deadline takes no more of a leader than before.
- At 65,536 keys, parts that give lifetimes are abandoned as overload, and their delegates try again. So the expiry index shrinks under any load while it is behind.
- The next search goes on behind the last, while those keys are expired.

Release builds ran side by side for 16 s, on one shard with 1 ms links and a busy machine. These are single runs. Nothing was refused.

| Writers | Written a second, before and after | Stored after 4, 8, 12 and 16 s, before | After | A bystander's 99th percentile |
| --- | --- | --- | --- | --- |
| 4 | 150,000 and 80,000 | 545, 1,092, 1,640 and 2,135 thousand | 167, 64, 80 and 118 thousand | 25 and 23 ms |
| 24 | 160,000 and 82,000 | 604, 1,207, 1,836 and 2,389 thousand | 125, 36, 176 and 57 thousand | 62 and 59 ms |

## Test

`expiry.rs` in the simulator has a test and a mutant for each of the first two rules.

## Cost

Such a flood is written half as fast, since the leader now also deletes what it writes. A renewed lifetime counts like a new one.

## Attempts that failed

The first tests used the real sizes and 300,000 keys, and took seven minutes. The size of a transaction is now a setting, which they make 2.

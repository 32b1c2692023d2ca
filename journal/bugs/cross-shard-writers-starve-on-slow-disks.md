# Cross-shard writers of one key refuse each other on slow disks

Status: fixed.

## How it showed

In the simulator, while fixing [the same for one shard](writers-of-one-key-starve-on-slow-disks.md). One shard's disks take 0.6 s for each save, and three clients keep setting one of its keys together with a key of a sound shard.
After the first seconds all are refused. With saves of 0.3 s they are served, and with 0.9 to 4 s between none and 15 commit in a minute. 499dc03 has the bug too.

The refusals are definite, and nothing is lost. A single writer is served.

## Cause

A transaction whose timestamp is not final in time counts as stalled, and is abandoned if another waits behind it. It keeps its place until that is saved. By then the next has been abandoned in turn.

## Fix

Abandoning a transaction helps only a waiter that does not need the slow shard. So one is spared if all its shards have proposed and answer, and all others at its keys need those shards too.
At most 16 are looked at, so the long queue of a hot key is treated as before. Like [a write of one shard](writers-of-one-key-starve-on-slow-disks.md), it also keeps its place past its deadline while its proposal is not saved.

With saves of 0.3, 0.6 and 0.9 s, the three writers now commit 67, 34 and 22 times in 40 s, with or without a reader.

## Test

`cross_shard_writers_of_one_key_are_served_on_slow_disks`, in `testing/sim/tests/sim/slow_disks.rs`. The mutant is `SlowWriterYieldsToItsLike`.

## Cost

None.

## Attempts that failed

Extending the fix for one shard to these transactions changed nothing, since they are abandoned as stalled before their deadline.

Sparing them from that too, while the other shards answer and the proposal or the end of the one ahead is not saved, served 9 to 50 a minute. That was not kept. The limit for a stall is some milliseconds,
so the rule would also act on sound disks under load, and let transactions vote that are refused now. Those stay in doubt if a shard then fails. Its effect on healthy shards was not measured.

Refusing newcomers behind an abandoned transaction, as behind one in doubt, still served nobody at 0.6 to 0.9 s.

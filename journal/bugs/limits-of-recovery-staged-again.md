# Six old limits of recovery, checked again

Status: three were not reproduced, and three have no possible fix.

A model read these in the journal and the manual as open losses. Each was held against today's code and its tests.

## Not reproduced

| Claim | What happens now | Staged by |
| --- | --- | --- |
| [Rot in the last save looks like a torn write](../rollback-tolerance.md#what-is-not-covered). | Each sector has a checksum that a torn write leaves right. The log counts as damaged, and its disk as lost. A write that the disk drops whole is a rollback. | The log's `a_flipped_bit_in_the_last_save_…` and `zeros_in_the_last_saves_…` |
| [Three copies of the folder retire all servers of a shard](../learners.md#what-it-does-not-do). | A promotion needs the shard's turn and a committed claim, so one goes ahead. `--force` skips both. | `learners::of_promotions_from_copies_of_the_folder_…` |
| [A forced start draws the old history's ballot](../origins.md#two-histories-in-one-transaction), and transactions are stuck. | A ballot ends in 32 random bits. The test no longer waits for the clock. | `returning::no_replica_stops_…`, and the simulator's `the_acks_of_a_lost_history_…`, which forces the same round |

## No possible fix

**[All nodes go back to their first config and unused founders](former-config-revives-unused-founders.md).** They then have every byte that they had before their first start. Any rule that stops them also stops a new cluster.
Other shards could be witnesses only if there are any, and if no new shard served until they had answered. A step by the operator at each first start was [the former design](../founders.md), and lost writes in other ways. `founding::if_all_go_back_…` shows the limit.

**A replica lets a block be overwritten that it never knew to be committed, if too many disks were old.** It sees exactly what it would see had the other acks never been sent. There the block must give way, or no follower could rejoin after an ordinary failover.
Saving each commit index before the client is answered would only move the limit, since that save can be rolled back too.

**`force-apply` leaves saved replies that do not match the data.** The client has had the logged reply already. A resend must get the same, and the data that gave it is gone. So one of the two has to differ, and the operator is told which keys to correct.

## Staged anew

A second model staged the first three on real processes, and some suspicions about moves. [Repeated ids](ids-repeat-after-a-rollback.md) were real.

| What | How | Result |
| --- | --- | --- |
| Rot in the last save | `rollbacks::rot_in_the_last_save_…` flips a bit of the last write at tolerance 0, while its other copy is down. | The shard waits, and then has the write. |
| Three copies of the folder | 8 runs, with commands up to 1 s apart. In 4 the first was killed. | At most one succeeded, and the shard served. |
| The old history's ballot | 8 forced starts, 0.3 s after the cluster first served, under 48 clients. | All clients went on. The rounds differed, so `ids::no_transaction_is_stuck_…` forces the same one in the simulator. |
| `unsafe-recover` in mid-move | 32 runs, from a replica of the source or the target that died at a random moment. | Each slot had one owner, and moved again. A forced target lost the rows that its replica lacked. So did one source, by 50 keys; none of 20 did once the harness let that replica catch up first. |
| Two rebalances at once | 4 runs, from two shards to four. | Both succeeded, with even shares and all keys. |
| Five replicas from 0.1.0 | Two shards with 3,000 keys, once stopped and once killed. Two replicas were wiped after finalizing. | All keys were there, and the cluster was healthy. |

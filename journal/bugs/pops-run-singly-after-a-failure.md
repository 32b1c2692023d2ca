# A pipeline's blocking pops run one by one after a shard has failed briefly

Status: fixed. Found by a model that gave a test its former wait back. Not shown on real processes.

## How it showed

Sixty `BLPOP`s of full queues take 52 ms on links of 4 ms. After one of their shards had paused for a second, the rest took another 3 s. Every answer was right.

## Cause

A refusal does not say which shard caused it. So every unit of a refused transaction ran alone, up to 256 of them, whatever had become of their shards since. That went for all commands, not only pops.

## Fix

Such a unit [shares a transaction again](../../crates/commands/src/session/probation.rs) once each of its shards has answered one of them alone. The cause may have been a locked key, so after a second refusal in company it runs alone, as before.

## Test

`neighbours::pops_share_transactions_again_once_their_shard_is_back` in the simulator. In `crates/commands/tests/session/pipelines.rs`,
`the_units_of_healthy_shards_share_transactions_again_after_a_refusal` and `no_unit_shares_more_than_two_refused_transactions`.

## Cost

A pipeline that meets a locked key or an overload can wait for one more refusal. So can one with a command whose steps name no keys, such as `LMOVE`, whose answer counts for all shards.

## Attempts that failed

At first a pop's answer counted for all shards too. The next read was then refused again, and the pops still ran singly.

# A hot sale with a `PUBLISH` stopped a shard

Status: fixed. Release 0.4.0 had it.

## How it showed

A model testing hot sales sent blocks with a script that drew a seat, and a `PUBLISH` on the rider's shard. With one subscriber, all replicas of that shard stopped at a verdict mismatch, at every start.

## Cause

The channel's leader writes the count of subscribers into its own copy of the step, and votes with that output. A decider makes its revision from the program, or from the copy that the delegate has sent it, and there the count is 0. Replicas ran the revised part, and got 0 where the verdict had 1.

Three places made revisions: a new run, `drop_lent_reads` and `rule_out_dates`. The last two did so even if the script was not run again.

## Fix

A shard takes its revision in one place, `Proposed::revised_part`, which keeps the counts of the logged proposal. That covers every source of revisions at any level, and the entries that 0.4.0 has logged: a shard that it left stopped serves again. It can still lack a sale, because the leader's stop was a failover, and its successor may have [skipped that](failover-skips-half-a-sale.md). A model testing the rescue saw this in 4 of 38 stops.

Replicas of 0.4.0 would still stop. So below level 5 a request that asks for a count is neither revised nor lent.

## Test

`testing/sim/tests/sim/announced_sales.rs` has a sale for each source, at both levels. The fixture `mismatched` has folders that 0.4.0 left stopped, and `rescues.rs` opens them.

## Cost

Below level 5, a hot sale whose block has a `PUBLISH` takes turns, unless its steps on other shards never change. With 24 buyers, links of 10 ms and a channel each, that is 20 sales a second. Level 5 sold 197 and 219, and release 0.4.0 without a subscriber 229 and 217. The machine was busy, and only 0.4.0 was a release build.

## Options that lost

- Never revising such a part is safe, but stays slow, and rescues no folder.
- Copying the count in `Open::revise` helps only the leader, since followers take the part from the logged decision.
- Taking the count from the verdict in a replay worked, but the delivered part then no longer gave its verdict by itself. The simulator's checker objected, and was right to.

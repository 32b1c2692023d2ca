# `restore --until` lacked seconds of writes after an outage, or long after a wrong clock

Status: fixed. Found by a model testing backups. 0.2.0 has it too.

## How it showed

A restore until the end of one shard's outage had none of the 50 writes that another shard had acknowledged meanwhile. Another had none of 100, because a clock had been ahead before the first backup.

## Cause

The cut ended at the first transaction that was dated after the moment, as if dates followed timestamps. But a transaction that waits for its locks is dated afterwards. And timestamps that are ahead of the clocks only count,
so a quiet shard's late write comes before a busy shard's early ones.

## Fix

A transaction's time is the earlier of its date and its timestamp. The cut ends on each shard by itself, and leaves out whatever has touched a shard after its end there.
For that a change names all shards of its transaction, under a key of no slot, which 0.2.0 passes over. So it needs no level. A change of 0.2.0 counts as touching every shard.

## Test

`replay::cut`, and `backup::clocks::a_restore_until_a_time_has_all_earlier_writes_while_timestamps_are_ahead`.

## Cost

A recorded change grows by three bytes, and two for each shard. An interrupted restore of a cut with gaps must be repeated with its `--until`.
If timestamps are ahead and a transaction across shards is under way at the moment, the writes that follow it there can still be left out.

## Attempts that failed

None was built. Timestamps that go on at half speed while ahead would not help shards that exchange nothing. Cutting each shard without knowing what was read could give a state that no serial order explains.
Refusing a cut with gaps would leave a cluster with skewed clocks no moment at all.

# A request whose transfer took longer than its deadline was always refused

Status: fixed.

## How it showed

It was found by reading, and then staged: on links of 40 Mbit/s, an `MSET` of 7 MiB was refused on an idle cluster. The simulator showed the same for reads.

## Cause

Three timers took 0.7 s without an answer for overload. The delegate gave up a read whose reply was arriving. A leader abandoned a write whose vote waited for its own block
to reach the followers. And the other shards abandoned a transaction whose part was still arriving.

## Fix

The host names the read that a partly received frame answers, and the delegate waits for that read only; the others keep their deadline. A leader does not abandon a throttled
transaction as overdue before its proposal has committed. A leader that may be receiving a part answers a status query with `Arriving`, which restarts the asker's deadline.

## Test

`a_read_is_not_given_up_while_its_reply_arrives`, `a_write_is_not_refused_because_its_block_is_long_on_its_way` and `a_transaction_is_not_abandoned_while_its_part_arrives`, in
`testing/sim/tests/sim/slow_links.rs`. `a_read_is_refused_in_time_while_other_replies_arrive` shows that an overload is still refused.

## Cost

One more message, `Request::Arriving`. A read whose *request* takes longer than the deadline to arrive, which needs megabytes of keys, is still refused.

## Attempts that failed

None.

## Review

The same mistake was in the recovery, which [never copied a slow block](slow-block-is-never-copied.md). That is fixed.

# A long line of contended scripts is refused

Status: open.

## How it showed

Scripts that no one shard can decide commit about 100 times a second at a key on 1 ms links, and fewer on slower links or a busy machine. With 32 workers of a job queue on 10 ms links, each waits over 3 s.
A write without a token is refused after 2 s. Nothing is lost or wrong.

## Cause

They [take turns](../contended-scripts.md), and a turn takes 5 to 15 message delays.

## Fix

None. [Fewer scripts need turns now, and turns no longer hold each other up](../needless-refusals.md). Keys with one `{tag}` need none, and nor do most scripts with [two hot shards](../hot-sales.md).

## Test

`nor_is_it_on_slow_links` and `nor_is_it_on_links_of_four_milliseconds` in `testing/sim/tests/sim/job_queues.rs` are expected to fail.

## Cost

None.

## Attempts that failed

[Loans](../hot-sales.md#4-loans) cure the queue whose messages are on its own shard. They do not help if each job is looked up in a large hash on another.

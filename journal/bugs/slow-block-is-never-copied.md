# A recovering replica never copied a large block over a slow link

Status: fixed.

## How it showed

On links of 16 Mbit/s, a replica was down during one `MSET` of 7 MiB. It was still recovering 50 s after its restart.

## Cause

A recovery began another round after 2 s without a whole block, and then dropped the block when it came, as the answer to a former round.

## Fix

While a large message arrives from its source, it waits 32 times as long. The wait has an end, because a source that leads sends other large messages too. The same case now takes 4 s, and 11 s at 5 Mbit/s.

## Test

`a_recovering_replica_waits_for_a_block_that_is_long_on_its_way` in `testing/sim/tests/sim/slow_links.rs`.

## Cost

A source that cannot help, and keeps sending large blocks as the leader, is given up after a minute. A block that takes longer than that, which needs a link of about 1 Mbit/s, is still not copied.

## Attempts that failed

None.

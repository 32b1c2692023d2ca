# A recovering replica never copied a large block over a slow link

Status: fixed.

## How it showed

On links of 16 Mbit/s, a replica was down during one `MSET` of 7 MiB. It was still recovering 50 s after its restart.

## Cause

A recovery began another round after 2 s without a whole block, and then dropped the block when it came, as the answer to a former round.

## Fix

While a large message arrives from its source, it waits 32 s. The wait has an end, because a source that leads sends other large messages too, and each time that it runs out it doubles. The same case now takes 4 s, and 11 s at 5 Mbit/s.

## Test

`a_recovering_replica_waits_for_a_block_that_is_long_on_its_way` and `a_recovering_replica_copies_a_block_however_slow_its_link_is` in `testing/sim/tests/sim/slow_links.rs`.

## Cost

A source that cannot help, and keeps sending large blocks as the leader, is given up after 32 s, and later each time, up to about two hours. A block that takes longer than 32 s is sent more than once.

## Attempts that failed

None.

## Review

The wait was 32 s and not the minute that was stated, and a block that took longer was still never copied. Hence the doubling, which was tested only in the simulator. Each test fails without its part of the fix.

A model review saw the last test fail without the doubling, and found nothing more by reading.

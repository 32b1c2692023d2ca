# In the second after a leader has lost its followers, a read is refused after 0.7 s, not within half a second

Status: open.

## How it showed

In a directed test. Both followers died or were paused. A read that came up to 0.9 s later was refused after 0.71 to 0.73 s, at any node. One that came after 1.5 s took 0.37 s.

## Cause

The leader steps down only after a second without a majority. Until then it answers probes, so nobody suspects it, and [the earlier refusal](first-read-is-refused-late.md) does not apply.

## Fix

None. The leader could tell the delegates of waiting reads that it has not heard a majority for as long as a failover takes. That needs a new message, and would also refuse reads that wait behind a large block on a slow link.

## Test

`a_read_is_refused_within_half_a_second_of_the_death_of_both_followers` in `testing/sim/tests/sim/refusing.rs`, which is expected to fail.

## Cost

None.

## Attempts that failed

None was made.

# A script without a token waited in line for twice as long as promised

Status: fixed. A model found it, testing the promised times on real processes.

## How it showed

600 buyers sent a sale that needs a turn of its own. Many were refused only after 4 to 5 s, where the manual says 2 s.

## Cause

Only an attempt that wrote had the limit of a write, and a script often lines up with a fetch. Nothing timed a script that waited at its node for a joint batch. And the limit for a script with a token was 5.6 s and 96 round trips, where the manual says 4 s.

## Fix

A script without a token has [its deadline](../one-deadline.md) as soon as it lines up. Any script leaves the line 4 s after it began. Its node's queue obeys both.

## Cost

A long line refuses sooner, as the manual always said. While scripts wait for a joint batch, their queue is searched every 20 ms.

## Test

`a_script_waits_in_line_for_four_seconds_at_most_or_for_two_without_a_token`, in `testing/sim/tests/sim/late_writes/refusals.rs`.

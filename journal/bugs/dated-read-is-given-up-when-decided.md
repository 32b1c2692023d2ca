# On very slow links, a read of two shards that met a deadline was always refused

Status: fixed.

Holds have since been [replaced](../one-moment.md#the-tests-of-the-holds). That entry says what became of the tests named here.

## How it showed

In the simulator, on an idle cluster with links of 200 or 250 ms: a block that only read, on two shards, and met a key with a lifetime.

## Cause

A read's replies come a little after its outcome. If the timer for a resend fired in between, the delegate took them for lost and began again, with the same result.
[Dates](../dating.md) made such a read take about as long as that timer, which follows the round trip only up to 175 ms.

## Fix

Once a read is decided, its replies get at least one retry interval, or [half the time that the decision took](ttls-of-two-shards-count-from-two-instants.md#review) if that is longer.

## Test

`testing/sim/tests/sim/dating.rs`: `a_dated_read_of_two_shards_is_answered_over_very_slow_links`.

## Cost

If a slow read's reply is lost, the next attempt can begin that much later: about 50 ms on a fast network.

## Attempts that failed

None.

## Review

A model review found nothing wrong, by reading. The timer is put off once for an attempt, so repeated outcomes cannot keep a lost reply from being retried.
The deadline for a refusal is checked before that timer, and does not depend on it.

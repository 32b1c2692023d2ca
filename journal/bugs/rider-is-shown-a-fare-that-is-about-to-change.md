# A read got a value that was about to change, although a rule should have held it

Status: fixed. It cost time, and never gave a wrong answer.

## How it showed

A model traced each rider around a change of fare. Reads should wait for the new fare, yet up to 20 of the 25 that began in the wait's last 3 ms got the old one. Their bookings were declined, and began again.

## Cause

A writer counted as imminent only while its lock named a reader as its blocker. It names none from the moment at which one reader leaves until it has taken its next step, and reads that were woken earlier in the turn passed then.
Nor does it name one if it votes late, which every writer of a busy key does for good once a single read has met a vote there.

## Fix

A key's first writer is also imminent if it has no blocker, and any transaction has a claim to read the key. Scripts keep the old rule.
I first made the mark stay on the lock. That cured only the first case: in the simulator 182 of 481 declined riders had still begun after the change.

## Test

`surges::bookings::no_rider_is_shown_a_fare_that_is_about_to_change`, with the mutant `ReadsSlipPastAWokenWriter`.

## Cost

At a key that transactions check, a read may now wait for the commit of a writer that votes late. [A third fewer riders begin again](../working-through-stalls.md#the-change-of-fare).

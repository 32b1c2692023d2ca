# A node that was stopped while it recovered could panic

Status: fixed.

## How it showed

The simulator found it, in `--resize --seed 91104166`: "the log has a block from a ballot above the promised one".

## Cause

A process that had resumed on its seal was told to stop before it had recovered. Choosing a keeper made it a follower, whatever it had been. A recovering replica may hold blocks above its promise, and a follower may not.

## Fix

Only a replica that has recovered steps down. The other stays as it is, and still leaves its seal with the peer.

## Test

`reboots::a_process_that_stops_before_it_has_recovered_does_not_become_a_follower` catches the mutant `RecoveringDepositorFollows`. It checks the change of role, and does not go on to the panic.

## Cost

None.

## Attempts that failed

None.

# An excluded replica could not come back beside a hung disk, even with a confirmation

Status: fixed.

## How it showed

A replica is excluded, the disk of a second hangs, and the first comes back intact. The shard refuses everything, and `confirm-not-restored` changes nothing.

## Cause

The readmission had to be saved by the hung replica. The command counted that one as present, and so named no electorate.

## Fix

Exclusion is deleted. The restarted replica waits for the hung one, the status says so, and the confirmation ends that.

## Test

`testing/sim/tests/sim/absences.rs`: `a_replica_that_is_back_beside_a_hung_disk_serves_after_a_confirmation`.

## Cost

A restart beside a dead peer needs `confirm-not-restored`, and a successor or an empty disk waits for that peer: see [the table of
costs](../counting-every-replica.md#the-cost). The wire and disk formats changed.

## Attempts that failed

None.

## Review

Beside a disk that hung after the first round, the status did not name the command until the round timed out. It now does. The sequence that showed the bug held again.

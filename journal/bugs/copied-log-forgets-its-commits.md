# A replica that had just copied its log let a folder from before a restore undo it

Status: fixed.

## How it showed

In a directed test. After a restore, two replicas had the new writes and the third lagged. One of the two lost its disk in a power cut, and was filled from the other.
Before a leader had told it anything, the power failed again, and the other started on its folder from before the restore. The shard then served the abandoned history.

## Cause

A source that has restarted passes on only its checkpoint as committed. So the new disk had the writes, and knew of no commit that spoke against the abandoned folder.

## Fix

A replica that copies blocks records, in the same save, how far its peers' answers say that they are committed.

## Test

`testing/sim/tests/sim/histories.rs`: `a_replica_that_copies_a_log_learns_what_is_committed`.

## Cost

None.

## Attempts that failed

None.

## Review

Read for a commit index that is raised over a block which is not committed. None was found: only a position that the log holds counts. 3,000 random schedules with abandoned folders changed no history.

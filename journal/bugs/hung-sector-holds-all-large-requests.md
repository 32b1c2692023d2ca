# One block that hung in reads held up all large requests of a shard

Status: fixed.

## How it showed

After two requests for that block, no large value could be read on the shard. The leader stayed and reported nothing, while any other read reached its disk.

## Cause

Both threads that fetch large records waited in that read, and the end of any other read counted as progress.

## Fix

Reads are counted in two alternating generations, and are stuck while any one of the older is under way. After 3 s the leader reports a stall and hands over.
The time that a request spends in a queue does not count.

## Test

`one_read_that_hangs_is_stuck_however_many_others_end`, in `crates/disk/src/reads.rs`.

## Cost

A leader hands over if a single record takes 3 s to read. A replica reports a stall for as long as that read hangs.

## Attempts that failed

None.

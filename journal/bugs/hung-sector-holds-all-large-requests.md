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

## Review

The first case holds on real processes. By reading: a read that joins a generation just as they swap is at worst noticed one look later, and a disk that is busy but answers is never stuck.
The unit test covers the counters only. That a stuck read moves the lead is shown by the tests in `stalls.rs`.

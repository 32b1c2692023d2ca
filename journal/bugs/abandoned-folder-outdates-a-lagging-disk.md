# A replica that lags behind a restore believes an abandoned folder that its disk is out of date

Status: open.

## How it showed

In about one of 140 random schedules with abandoned folders, and on real processes. The replica had no block of the restored shard, and heard the abandoned folder before any sound peer.
With that folder emptied, the shard said that most of its disks were lost. No commit was lost.

## Cause

The replica takes what a peer remembers of its disk at once. If that is an acked index, it counts as rolled back until it restarts. If it was filled again in the abandoned history, it saves that its disk is incomplete.

## Fix

None yet. A restart of that replica ends the first case. The second needs `skein unsafe-recover`, which goes on from the most recent log.

## Test

`testing/sim/tests/sim/forks.rs` meets this wait, and excuses no other.

## Cost

None.

## Attempts that failed

None was built. The replica could believe its peers only once enough have answered. But `skein replace` and `skein confirm-not-restored` rely on a waiting replica's status to know of such a disk.

# A backup or an export is dated after its cut

Status: fixed.

## How it shows

Beside a paused follower, or with a backlog of changes, `restore --until T` lacked the last two seconds before the T that the backup had named. An export left out a lease that had never ended. A model testing backups found both.

## Cause

The chain ended at the mark, but was dated by how far the reader had got when the mark's call returned.

## Fix

A run now catches up, stops reading, and only then makes its mark. The moment is the time of that last read, or of the mark's last transaction if that is later. The state at the mark held then, so the nodes need not date the mark.
`--until` also replays the changes beyond a chain's mark, as far as the backup has them, which helps those of 0.2.0.

The test is `a_backup_and_an_export_beside_a_paused_follower_are_dated_by_their_cut`. An incremental backup asks every shard for two more ticks.

## The unexplained errors of `--until`

Their messages [were not kept](../resizing-stalls.md#the-two-errors-of-restore---until), and they were not reproduced. Reading showed one possible cause. Only the longest chain on each base was considered, by timestamp, though a shorter one can name a later Unix time. All chains are now considered.

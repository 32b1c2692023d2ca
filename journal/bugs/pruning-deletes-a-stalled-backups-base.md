# Pruning deletes the base of a stalled backup

Status: fixed.

## How it shows

`skein backup --follow` stalls for longer than `--keep`, while another backup is taken and `skein prune-backup` runs. When it goes on, its chain is the latest and has no base. So a restore of the latest moment fails, and every moment until its next base is lost.

## Cause

Pruning could not tell a stalled chain from one that had ended, and nothing kept a late head from bringing a deleted chain back.

## Fix

- A following backup's head says for how long the cluster would let it go on. Pruning keeps the chain for that long. That alone would trust clocks.
- Pruning writes `closed/BASE` before it reads the heads for the last time, and a backup looks for that file after it has written a head. So one of them sees the other, without a lock. A head whose base is closed and gone counts for nothing.

Those files are never deleted, since a second pruning may rely on one. Each base leaves one of 39 bytes.

The tests are `pruning_spares_a_stalled_backup_that_can_still_go_on` and `what_a_stalled_backup_adds_to_a_pruned_base_hides_no_other_backup`. Neither stages a head that is written between pruning's two readings.

# A following backup of 0.4.0 paged for a week after its upgrade

Status: fixed. A model found it while testing [the alert for each place](second-backup-hides-a-dead-one.md). No release had it.

## How it showed

A following backup of 0.4.0 was killed, and started again with the new program. `SkeinBackupBehind` then fired beside a sound backup, and no restart ended it. An orderly stop did the same, if the nodes were rolled back to 0.4.0 just then.

## Cause

Release 0.4.0 names no place. The nodes took the nameless backup and its successor for two, and kept the first in their notes for a week.

## Fix

A node forgets the nameless backup when it first hears of another place. One that still runs is back with its next report.

## Cost

As in 0.4.0, the start of a backup can hide a dead one of that release.

## Test

`a_new_place_takes_over_from_a_nameless_backup_unless_that_reports_again` in `crates/server/src/monitoring/following.rs`.

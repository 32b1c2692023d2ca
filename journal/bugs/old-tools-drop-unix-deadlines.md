# The tools of 0.4.0 dropped Unix deadlines from exports and restores

Status: fixed. Found by a model testing [Unix deadlines](../outages.md).

## How it showed

A key got a `PXAT` at level 5. `skein export` of 0.4.0 printed the largest integer as its `expires_at_ms`. `skein restore` of 0.4.0 gave it that deadline, so it never ended. Both reported success.

## Cause

A Unix deadline is stored with its top bit set, which those programs take for the end of time. No encoding had changed, so nothing shut them out.

## Fix

A tool names the newest level that it reads when it asks for a piece, and a node at a higher level refuses. Backups have format 3, which earlier programs refuse.

The format does not wait for level 5. A following backup runs on through the finalize, and an old program that meets a new object may pass over it to an earlier backup. So the place's label must shut it out from the start.

## Cost

After a rollback to 0.4.0, its `skein backup` needs a new place. Or keep the new program for backups and restores. At level 5, a backup by 0.4.0 fails when it needs a new base.

## What is left

If the upgrade's second step is skipped, a backup by 0.4.0 can still add changes of level 5 to an earlier base. This release restores those rightly, and 0.4.0 does not.

## Tests

`crates/cli/tests/cluster/backup/old_tools.rs`.

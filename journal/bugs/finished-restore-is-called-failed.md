# A restore that had finished was reported as failed

Status: fixed.

## How it showed

If `skein restore` was killed just after its new cluster opened, running it again said that "a restore needs a new one", and stopped the nodes. And by reading: the slower of two commands for the same moment would retry for a minute,
and then say that the cluster serves nothing. No data was wrong.

## Cause

A command took the last stage for success only if it had entered that itself.

## Fix

It succeeds as soon as the cluster has its moment. So does a second run in a folder that the first has made and never announced. Any other cluster may have been written to since, so there it is still an error, which says
that the restore has finished.

## Test

`a_restore_that_was_killed_just_after_its_cluster_opened_can_be_run_again` and `a_restore_that_another_overtakes_succeeds_and_overwrites_nothing` in the cluster tests.

# A locked cluster started unlocked if its keys were missing

Status: fixed.

## How it showed

The folder of `skein up --locked` was restored without its secrets. `skein up` started it without a word, and `FLUSHALL` needed no password.

## Cause

Nothing recorded that a cluster is locked. A missing `keys/` was taken to mean that it is not.

## Fix

`skein up --locked` and `skein init` write `locked = true` into `cluster.toml`. Every command then demands the admin's credentials of the folder, `skein replace`
issues a certificate or fails, and `skein node` refuses to run without `--keys`, unless it is told `--insecure`. A `keys/` folder still counts too, for configs that were written by hand.

## Test

`a_locked_cluster_does_not_start_without_its_keys`, in the cluster tests' `access.rs`. Without the fix, `skein up` succeeds.

## Cost

One more setting in `cluster.toml`. `skein down` and `skein status --dir` also need the credentials of a locked cluster, as they did while it had `keys/`.

## Attempts that failed

None.

## Review

A further reading of the change found no way around it, and the first case held again.

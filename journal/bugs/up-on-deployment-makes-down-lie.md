# After `skein up` on a deployment's folder, `skein down` said that its nodes had stopped

Status: fixed.

## How it showed

`skein up --dir prod` was typed by mistake, and failed. From then on `skein down --dir prod` printed "Stopped" while every node served, and `skein replace --host` was refused.

## Cause

`skein up` accepted any folder with a `cluster.toml`, and made `run/` in it. The other commands take that as the sign of a local cluster.

## Fix

Before it makes `run/`, `skein up` refuses a folder that has none and whose config does not say `one_machine = true`. A local cluster that was copied without `run/` still starts.

## Test

`a_deployment_gets_a_successor_with_a_key_of_its_own`, in the cluster tests' `operations.rs`, now tries `skein up` first. Without the fix, that is not refused as a deployment's folder.

## Cost

None. A folder in which the mistake was made earlier stays wrong until its `run/` is deleted.

## Attempts that failed

None.

## Review

A further reading of the change found no way around it, and the first case held again.

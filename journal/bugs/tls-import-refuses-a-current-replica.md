# An import by TLS refuses a replica that replicates without TLS

Status: open. Found by a model testing the fixes to imports. 0.2.0 does not have it.

## How it showed

`skein import rediss://…` of a current replica timed out. Nothing was written.

## Cause

It [asks the master for its offset](import-copies-a-stale-replica.md), by TLS, at the port that the replica names, which is the plain one.

## Fix

None yet. Asking without TLS would expose the password.

## Test

`testing/known-bugs/tls-import-refuses-a-current-replica.py`, which is expected to fail.

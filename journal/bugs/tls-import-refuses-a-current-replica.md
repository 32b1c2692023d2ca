# An import by TLS refused a replica that replicates without TLS

Status: fixed. Found by a model testing the fixes to imports, and no release had it.

## How it showed

`skein import rediss://…` of a current replica timed out. Nothing was written.

## Cause

It [asks the master for its offset](import-copies-a-stale-replica.md), and did so by TLS at the port that the replica names, which was the plain one.

## Fix

It asks each replica whether it replicates by TLS, and its master in the same way. It sends no password in the clear, so a master that needs one there gives an error at once.

## Test

`a_replica_is_copied_by_tls_however_it_replicates_and_no_password_goes_in_the_clear`.

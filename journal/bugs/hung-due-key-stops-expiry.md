# One block that hung under a due key stopped active expiry and all walks, with no report

Status: fixed.

## How it showed

The leader's read of an expired key's record hung, and the expiry index was sound. Two minutes later it still led and reported nothing.

## Cause

After [the search of the index](hung-expiry-index-stops-expiry.md), the same thread reads the keys that it has found. Those reads were not timed.

## Fix

Each is timed like any other that a request waits for. That thread now makes no untimed read.

## Test

`a_leader_whose_read_of_a_due_key_hangs_gives_way`, in the cluster tests' `stalls.rs`.

## Cost

A leader hands over if one such read takes 3 s.

## Attempts that failed

None.

## Review

The test fails without the fix. By reading: each key is timed by itself, and the wait for a repair is not timed, so neither many due keys nor a damaged block pass for a hung read.

# One block that hung in a walk stopped `SCAN`, `KEYS` and `DBSIZE` on its shard

Status: fixed.

## How it showed

With the leader's reads for a walk hanging, `DBSIZE` got no count although both followers were sound. The leader stayed, and reported nothing.

## Cause

One thread reads for all walks, and nothing timed it.

## Fix

Each leg of a walk, which is bounded, counts as [a read that a request waits for](hung-sector-holds-all-large-requests.md).

## Test

`a_leader_whose_walk_over_the_keys_hangs_gives_way`, in the cluster tests' `stalls.rs`.

## Cost

A leader hands over if one leg takes 3 s.

## Attempts that failed

None.

## Review

A read of the expiry index on the same thread was made to hang, and nothing noticed. [That is fixed](hung-expiry-index-stops-expiry.md).

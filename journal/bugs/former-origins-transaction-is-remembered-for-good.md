# A shard remembered a transaction of a delegate's former origin for good

Status: fixed.

## How it showed

Four of the simulator's first 20,000 seeds broke `BoundedMemory`, after transaction ids had been given their delegate's origin.

## Cause

The former process's last horizon still awaited the transaction. The new process releases only up to the id that it is asked about. That horizon
was lower, so the leader ignored it.

## Fix

A shard keeps the union of an issuer's horizons, instead of the highest.

## Test

`crates/protocol/src/message/request.rs`: `a_lower_horizon_releases_what_a_higher_one_awaits`.

## Cost

None.

## Attempts that failed

None.

## Review

Read for an id that the union covers and neither horizon does, within an incarnation and across two. There is none.

# No link could be opened while name lookups were slow

Status: fixed.

## How it showed

With lookups of 5 s, a node that restarted stayed `recovering`, and a shard that restarted stayed down, on a sound network.

## Cause

Each dial looked the name up within its 600 ms, threw a late answer away, and remembered no address.

## Fix

`net/names.rs` keeps each name's last addresses. A dial uses those and starts a lookup in the background, which outlives it. A failed lookup does not
displace an answer. At its start a node waits for its own name before it checks that it does not run already. It answers `/live` meanwhile, and logs why it waits.

## Test

`nodes_restart_while_name_lookups_are_slow`, in the cluster tests' `surroundings.rs`, and the unit tests of `names.rs`.

## Cost

The first dial after a server has moved to another IP address goes to the old one, and may take 600 ms to fail. A node's start waits for one lookup, however slow.

## Attempts that failed

None.

## Review

Read for an address that stays stale, and for lookups that pile up. Nothing was found.

# A revoked key could fetch the config, and give one to a new node

Status: fixed.

## How it showed

In a model review, `skein node --join` got the config with a revoked key. It also took the config from a peer whose key was revoked, as a spare would have. No data could be reached that way.

## Cause

TLS checks only the authority's signature. Revocation was checked in the nodes' handshake, which a request for the config skips.

## Fix

Both ends of that request check the other's certificate against `revoked.txt`.

## Test

`crates/cli/tests/cluster/locked/reload.rs`: `a_revoked_key_neither_gets_the_config_nor_gives_it`.

# Bulk loads were three times slower with four frontends

Status: fixed. No release had it.

## How it showed

`redis-cli --pipe` of a million `SET`s took 9.5 s instead of 3.4, in transactions of 256 commands.

## Cause

A node has four permits for wide pipelines, which are counted as clones of an `Arc`. For moving slots, each frontend got its own copy of the
host, and so a clone. In the same hour the frontends went from two to four, and then held all permits.

## Fix

Copies of the host share one clone.

## Test

`the_hosts_of_frontends_take_no_permits_from_wide_pipelines` in `crates/server/src/frontend/tests.rs`.

## Attempts that failed

None. The new pacing was suspected first, since `--io-threads 0` was as fast as before.

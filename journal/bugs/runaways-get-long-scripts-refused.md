# A few runaway scripts get other long ones refused

Status: open. A model [checking the clients](../client-check.md) found it.

## How it showed

Two to eight connections with endless scripts take all of a node's threads for long runs. Another script that needs over 20 ms is then refused. Shorter ones are not.

## Cause

A run cannot be suspended, and a runaway is known only after its second. A long run waits 100 ms for a thread.

## Fix

None was built. Connections whose last run hit the limit could share one thread, but a client that reconnects would get around that.

## Test

`a_long_run_outlasts_the_runaways_before_it` in `crates/server/src/frontend/slow_scripts.rs` is expected to fail.

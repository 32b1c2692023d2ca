# The Rust client restarts a large request for ever on a link slower than 100 kB/s

Status: fixed.

## How it showed

It was the stated limit of the fix for [client-resends-one-request-for-ever](client-resends-one-request-for-ever.md). A test with a simulated clock showed it; it was not staged on a real link.

## Cause

A health check got a fixed 10 µs for each byte ahead of it. On a slower link it always failed, the upload began again on a new link, and the shard's other requests waited behind it.

## Fix

That allowance doubles with each link in a row that fails its check, up to 4,096 times, and is reset by any reply. The two seconds that every check gets do not grow.

## Test

`crates/client/src/route.rs`: `an_upload_that_is_too_slow_for_one_link_gets_more_time_on_the_next`.

## Cost

If several links in a row die silently during an upload, each is given up later than the last. A new leader is found as soon as before.

## Attempts that failed

None.

## Review

The test fails without the doubling. By reading: a reply resets the allowance at once, so a second large request behind the first may lose its link and climb again. Each still gets through.
No real slow link was tried.

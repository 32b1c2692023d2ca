# Clients that time out and reconnect keep an overloaded cluster from answering anybody

Status: open.

## How it showed

Nine nodes shared a core. After a pause, 24,000 clients with a timeout of a second reconnected and resent. Next to none was ever answered.

## Cause

Connections were adopted without limit, and served oldest first. So the nodes worked only for connections that had closed.

## Fix

For 2 s after a refusal for overload, new connections are parked, unread, while 64 others await adoption or their first answer (`frontend/newcomers.rs`). The newest go first,
and those that have closed are dropped. A first request that has waited for over a second no longer counts, so that a failed shard's clients keep nobody out.

This helps, but has not been shown to be enough. All runs so far were on a machine with three to four times as many busy threads as cores. In one of seven, every client had booked after 25 s.
In the others 3,000 to 7,800 had after 43 s, against 276 without the fix. The nodes spent half of their core on accepting and closing connections, and most answers came too late. It has yet to be run on a quiet machine.

## Test

`crates/server/src/frontend/clients/tests.rs`: `after_an_overload_new_connections_wait_and_the_newest_open_one_goes_first`, `requests_that_wait_for_a_failed_shard_do_not_keep_new_connections_out`.

## Cost

During an overload a new connection may wait. Without one, nothing changes.

## Attempts that failed

Neither of these made a difference in one run on that machine: counting a connection as new until it gets an answer other than a refusal, and counting it until it has sent something.

## Review

Parking, and the release of stuck permits, were each taken out alone, and their tests failed.

# A node hangs up on a write without a token, so the library sends it again

Status: fixed.

## How it showed

A leader's two followers paused for under two seconds. It hung up after one, with a `DECRBY` in its log. The client resent it, and both copies committed.

## Cause

`Clients::on_not_ready` closed any connection whose request had waited a second, as if every write had a token. HAProxy did the same whenever `/health` failed.

## Fix

A connection that has started a write without a token since it was last idle is not hung up on (`frontend/tokenless.rs`). It is closed once it is idle. If it is never idle,
the node stops reading 10 s after the last such write, answers what it has read, and starts no more of them.

HAProxy checks `/health?drain`, which is 404 for a node that is alive but not ready. It then sends that node no new connections, and closes none.

What stays: the connections of a node that is killed, paused, stopped or replaced are lost, and so are those that it evicts. Only a token makes that resend safe.

## Test

- `crates/server/src/frontend/clients/tests.rs`: `a_node_that_is_not_ready_hangs_up_only_where_no_write_can_be_repeated`, `a_write_that_was_answered_keeps_its_connection_until_its_pipeline_ends`,
  `a_connection_that_the_node_has_stopped_reading_starts_no_write_without_a_token`.
- `crates/cli/tests/cluster/health.rs`: `a_leader_that_loses_its_followers_answers_a_write_without_a_token_before_it_hangs_up`.
- `scripts/load-balancer`: `charge_without_a_token`.

## Cost

Such a client waits at a node that is cut off until the cut ends, or until its own timeout.

## Attempts that failed

None.

## Review

Each rule was taken out alone, and its tests failed, but for one: nothing noticed if the node stopped reading while such a write was in flight. `a_connection_is_read_on_while_it_has_a_write_without_a_token` now does. HAProxy's drill was not rerun.

A node that stops or is replaced [could still destroy replies](stopping-node-resets-its-last-replies.md), which is now fixed. Eviction stays a lost connection: it exists to free at once what a client holds.

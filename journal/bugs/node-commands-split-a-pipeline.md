# Commands about the node split a pipeline, and its later writes are refused

Status: fixed. Found by a model testing the fixes to sessions. 0.2.0 does not have it.

Such writes are [no longer refused for their age](../progress-not-age.md), so the code and the tests below have been deleted.

## How it showed

With `PUBSUB`, `INFO` or `CLIENT` between each two of 1,000 pipelined writes, about half of the writes got `REFUSED` on an idle cluster. No answer was false.

## Cause

Such a command [waits for its turn](commands-use-state-before-their-turn.md), so each write takes a round. One without a token [is refused after 2 s](late-write-lands-by-default.md).

## Fix

Once a pipeline of over 16 commands has waited 0.1 s, its transactions pass such commands. Each still runs after all that came before it, and the later replies wait for its own. `CLIENT KILL` and `CLIENT UNBLOCK` are never passed.

## Test

`commands_about_the_node_cost_a_long_pipeline_no_rounds` in `crates/commands/tests/session/catching_up.rs`.

## Cost

In such a pipeline, `INFO` or `PUBSUB` can show the node as it is just after some later commands. Running them first instead would have brought back the early counts.

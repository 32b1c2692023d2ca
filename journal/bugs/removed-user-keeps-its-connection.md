# A removed user went on reading and writing

Status: fixed. Found by a model testing locked clusters.

## How it showed

A user pipelined `PSUBSCRIBE *`, `BLPOP`, a `GET`, a block that wrote, and `RESET`. The operator removed the user and reloaded every node. Thirteen seconds later the connection still got messages,
took a job, read a new value and committed its block. `AUTH` or `HELLO` as another user did the same.

## Cause

A reload tries each connection's password again. The interpreter had [read ahead](commands-use-state-before-their-turn.md) to the `RESET`, and so had forgotten the password under which the earlier commands were admitted.

Two smaller faults helped. A RESP3 subscription outlives `AUTH`, and kept no note of who had made it. And the limit of 10 s for logging in did not start again after `RESET`.

## Fix

- `AUTH`, `HELLO` and `RESET` stay in the input until all earlier work has been answered, `ASYNC` units included. So all of a connection's commands belong to one login.
- Its subscriptions remember every login under which one was made, until the last ends. A reload tries those too. Ending them at `AUTH` would have left the client waiting for messages without being told.
- The limit starts again when a connection logs out.

A transaction that has already gone to its shards when the reload comes is not called back. Its reply is not sent.

HTTP needed no change. A connection serves one request at a time, and each reload already tries the password of that request, which ends a running feed or backup.

## Tests

`a_login_lasts_as_long_as_the_work_that_it_has_admitted`, `a_login_lasts_as_long_as_its_subscriptions` and `reset_ends_the_subscriptions_in_the_same_step_as_the_login` in `crates/commands/tests/session/turns.rs`;
`a_client_that_has_logged_out_must_log_in_again_in_time` in `crates/frontend/src/eviction.rs`; and on real processes, `locked::reload::a_later_login_does_not_save_what_a_removed_user_has_begun`.

## Cost

A pool that sends `RESET` to a locked node, and logs in only when the connection is next used, loses it after 10 s.

# Commands used the connection's and the node's state before their turn

Status: fixed. Found by a model testing clients.

## How it showed

- A RESP3 subscriber pipelined `BLPOP` and `RESET`. A message was then written as a RESP2 array, which the client took for the popped job.
- A `PUBLISH` was queued in `MULTI`, the only subscriber left, and `EXEC` said that one client had got the message. A pipeline of `SUBSCRIBE` and `PUBSUB NUMSUB` counted none.
- `MULTI`, `SCRIPT FLUSH`, `DISCARD` flushed the scripts. `CLIENT LIST` showed a name, user, protocol and command that were yet to come.
- [A removed user kept its connection](removed-user-keeps-its-connection.md).

## Cause

The interpreter reads a pipeline far ahead of its execution, so that commands can share a transaction. It also answered local commands and changed the connection as it read them.

## Fix

The command table says what each command `Uses`. Local commands use state unless their row says otherwise, so a new one is safe by default.

- **Such a command stays in the input until its turn,** and so does all that follows it.
- **In a block it is deferred,** with all later commands. They are kept as words, and planned when the `EXEC` has its turn, within the connection's budget. Other blocks are still planned as they arrive.
- **`PUBLISH` gets its count as its transaction leaves the session.** The count is still part of its step, so a token saves it.

Holding `PUBLISH` back like the others would have cost a round for each one in a pipeline. Keeping a second copy of the connection's state, as of the last reply, would have needed a list of every login whose work is still queued.

`SCRIPT LOAD`, `SCRIPT FLUSH` and `SLOWLOG RESET` in a block act as its `EXEC` starts, and are not undone if it then fails. They cannot wait for the commit, since an `EVALSHA` in the same block depends on them.

## Tests

`crates/commands/tests/session/turns.rs`.

## Cost

A command such as `INFO`, `CLIENT` or `SCRIPT LOAD` in the middle of a pipeline ends the transaction that its neighbours share. An `ASYNC` request behind one waits with it.
Every command pays one more test of its row, and every transaction one pass over its steps.

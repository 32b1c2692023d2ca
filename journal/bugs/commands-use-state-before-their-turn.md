# Commands used the connection's and the node's state before their turn

Status: fixed. Found by a model testing clients.

## How it showed

- A RESP3 subscriber pipelined `BLPOP` and `RESET`. A message was then written as a RESP2 array, which the client took for the popped job.
- A `PUBLISH` was queued in `MULTI`, the only subscriber left, and `EXEC` said that one client had got the message. A pipeline of `SUBSCRIBE` and `PUBSUB NUMSUB` counted none.
- `CLIENT LIST` showed a name, user, protocol and command that were yet to come.
- [A removed user kept its connection](removed-user-keeps-its-connection.md).

## Cause

The interpreter reads a pipeline far ahead of its execution, so that commands can share a transaction. It also answered local commands and changed the connection as it read them.

## Fix

The command table says what each command `Uses`. Local commands use state unless their row says otherwise, so a new one is safe by default.

- **Such a command waits in the pipeline as words,** and runs at its front.
- **One that bears on how later commands are read stays in the input until its turn,** and so does all that follows it. Those are `AUTH`, `HELLO`, `RESET` and the subscribing commands. `SCRIPT EXISTS` was among them at first, which made two simulated bulk loads miss their time. It answers as it is read, which is when `EVALSHA` looks too.
- **In a block either kind is deferred,** with all later commands. They are kept as words, and planned when the `EXEC` has its turn, within the connection's budget. Other blocks are still planned as they arrive.
- **`PUBLISH` gets its count as its transaction leaves the session.** The count is still part of its step, so a token saves it.

Holding `PUBLISH` back like the others would have cost a round for each one in a pipeline. Keeping a second copy of the connection's state, as of the last reply, would have needed a list of every login whose work is still queued.

`SCRIPT LOAD` and `SCRIPT FLUSH` still act as they are read, as the manual says, unless their block has begun to defer. `SLOWLOG RESET` in a block acts as its `EXEC` starts, and is not undone if that fails.

The first fix held every such command in the input. A model testing it found that an `ASYNC` request then waited behind `BLPOP` and `INFO`, and that half of 1,000 pairs of `SCRIPT LOAD` and `EVALSHA` were refused for their age.

## Tests

`crates/commands/tests/session/turns.rs`.

## Cost

A command such as `INFO`, `CLIENT` or `PUBSUB` in the middle of a pipeline ends the transaction that its neighbours share, as `TIME` does. With a thousand of those between writes, the later writes can be refused for their age.
An `ASYNC` request behind a command that stays in the input, or behind the `EXEC` of a block that has deferred, waits with it.
Every command pays one more test of its row, and every transaction one pass over its steps.

# A block with a token and a `SELECT` ran twice

Status: fixed, before any release had it. Found by a model that tested the databases on real processes.

## How it showed

`MULTI; ONCE t SENT x; SELECT 1; INCR k; EXEC` was sent twice on one connection, and ran twice. After the first, `OUTCOME t` on that connection said `ABORTED`.

## Cause

A token belongs to the database in which `ONCE` is sent, here 0. The block's `SELECT` left the connection in database 1, where the resend and `OUTCOME` named another token.

## Fix

In a block with a token, a `SELECT` of another database fails as it is queued, at every level. That aborts the block. As after any failed `SELECT`, nothing runs until one succeeds, so the rest of a pipeline cannot reach the wrong database.
`ONCE` must come first, so a `SELECT` before it aborted the block already. A script's `SELECT` ends with the script, and is still allowed.

| Other cure | Why not |
|---|---|
| Keep all tokens in database 0 | A block in database 1 would need a second shard. |
| Let the `SELECT` end with a block that has a token | Adding `ONCE` would silently change where later commands write. |
| Allow a block that selects its way back, or an `ASYNC` one | Those are safe, but make the rule harder to state, and a script does the same. |

## Test

The transcript `crates/commands/tests/transcripts/select` has the `SELECT` before `ONCE`, after it, and behind a deferred script. It also resends a block that selects its own database.
`databases` in the simulator resends both kinds on one connection, and catches the mutant `BlockLeavesItsTokensDatabase`.

The test of saved answers had this very block, but resent it on a new connection, which is in database 0. That line is gone. Two tests of levels now send their `SELECT 1` in a block without a token.

## Cost

A transaction with a token that spans databases needs a script, `MOVE` or `COPY`.

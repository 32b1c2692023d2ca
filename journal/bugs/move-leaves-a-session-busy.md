# A move left a connection busy for good

Status: fixed.

## How it showed

In `queues.rs`, a stopping node refused a blocked `BLMOVE` that it should simply have disconnected. It took the connection to be in the middle of a pipeline.

## Cause

A script that meets a new slot map forgets the records that it has fetched. Its session went on counting their bytes. So it was never idle again, and each such move brought it nearer to the limit at which it stops reading.

## Fix

The session counts a script's records anew after each run.

## Test

`a_session_is_idle_again_after_a_script_that_a_move_has_made_forget_its_records`, in `crates/commands/tests/session/fetching.rs`.

## Cost

None.

## Attempts that failed

I first looked for a race between a reply and the client's next command. But a trace showed one such wait in thousands, always a `BLMOVE`'s, and only after the move.

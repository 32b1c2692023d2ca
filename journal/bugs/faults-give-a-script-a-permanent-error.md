# Faults give a script a permanent error

Status: fixed before any release.

## How it showed

A recorded run under faults had four scripts of two `INCRBY`s each, on hot keys. A disk hung, and then their node was cut off.
They got `ERR script took too long to reach a write without a token`, which tells a client not to send them again. `REFUSED` was due. Nothing was applied.

## Cause

A late script counted as slow by nature if all its steps but the longest took a second together. Two stalls do that too, and so do lost conflicts. Elapsed time cannot tell whose fault it is.

## Fix

No elapsed time counts. A late script gets the error only if it would need 2 s on an idle cluster: by its fetches before any conflict, each at the least round trip that the node has measured to any peer, and by the CPU time of those runs and the last.

| Option | Why not |
| --- | --- |
| Excuse more stalls | There can always be one more. |
| Count each fetch as the script's quickest | All rounds of a short script can stall. |
| Always `REFUSED` | A client would send a [hopeless script](slow-script-without-a-token-is-always-refused.md) for ever. |

## Test

`a_script_that_stalls_have_made_late_is_told_to_come_again` in `crates/commands/tests/session/stamps.rs`. The simulator's session runs no longer accept the error, since all their scripts are short.

## Cost

The estimate is a lower bound. A script that takes over 2 s by a little, or because its shards are much further away than the nearest peer, gets `REFUSED` each time.

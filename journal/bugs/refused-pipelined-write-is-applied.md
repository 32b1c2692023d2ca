# A pipelined write got `REFUSED`, and was applied

Status: fixed. Found by a model checking the promises, and by the simulator once whole shards failed in its session runs. 0.2.0 does not have it.

## How it showed

Clients pipelined a guarded block, large reads and `INCR`s while a shard was paused. Some `INCR`s were refused for their neighbour's shard, and the counters had them.

## Cause

The session marked each entry that a shard had [withdrawn](pipelined-neighbour-locks-a-healthy-key.md). A batch can end early, and its other members are then sent again. They kept the mark, and got the refusal after they had committed.

## Fix

No entry is marked. What is withdrawn is passed along with the answer that says so.

## Test

`a_withdrawn_command_that_is_sent_again_gets_its_own_reply` and `no_session_run_with_outages_fails` in `testing/sim/tests/sim/neighbours.rs`.

## Cost

None.

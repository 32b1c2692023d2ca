# A cursor failed if all ticks of a move were lost

Status: fixed at level 3. The model that built the feed had listed it.

## How it showed

It was staged only in the simulator. A reader is away while slots move to a shard that does not record. If no tick reaches that shard, its changes after the flip are gone.

## Cause

The mover sent a tick with each control, and never repeated one. A leader whose log is full drops them too.

## Fix

Before it seals the slots, the mover of a shard that records commits a `Record` control at the target. Its leader logs a tick ahead of that.

## Test

`moves::a_target_records_changes_although_every_tick_is_lost` in the simulator, with the mutant `TargetIsOnlySentTicks`.

## Cost

One more commit in each piece, outside its pause.

## A shard that is down

The feed still waits for it, and no fix is possible. That shard may hold a commit with an earlier timestamp than the next line's, and a cursor promises that everything before it has come out.

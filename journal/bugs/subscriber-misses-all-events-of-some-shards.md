# A subscriber misses all keyspace events of some shards

Status: fixed.

## How it showed

A model testing clients sent `SUBSCRIBE __keyevent@0__:expired control`. That was confirmed, but no event came from the shards whose slots lay above that of `control`.
If another client of the node already listened to those shards, the command was refused after 3 s.

## Cause

The command's slots were a list of ranges, sorted by their first slots. The listener and the reporter search that list by last slots, which is right only if no ranges overlap. The channel of an event stands for all slots.

## Fix

A range of all slots now replaces the others. No other ranges can overlap. It costs nothing.

## Test

`key_events::an_ordinary_channel_in_the_same_command_hides_no_shards_events`, in the simulator.

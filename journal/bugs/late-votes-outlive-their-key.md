# A key's writers voted late because of another key

Status: fixed. It cost time, and never gave a wrong answer.

## How it showed

A model found it by reading the lock table. In the simulator, a write of two shards to keys that nobody had ever read then took four message delays, and not three.

## Cause

Once a read has waited at a key, its writers vote late for 350 ms. That time is kept with the locks of the key's row, and the row goes to another key as soon as the store has the write. So each race for a seat slowed
whichever bookings got that row next. The count of a key's recent deliveries was inherited in the same way.

## Fix

The locks remember their key's hash, and forget both when another key is claimed there.

## Test

`surges::bookings::a_read_that_has_waited_at_one_key_slows_no_writer_of_another`, with the mutant `LateVotesOutliveTheirKey`.

## Cost

One comparison for each claim. Neither that nor the gain showed in the main job, where few reads wait for a seat.

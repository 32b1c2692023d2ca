# The checker of durability counts a superseded twin's disk

Status: open. The simulator found it with `--seed 50459156`, the only failure in 1,005,000 fresh seeds at 8d2bf0f1. It fails at 76bc6a00 too.

## How it showed

`s1b commits 6@b10005b, yet 5@b10005b could be elected`. No client got a wrong answer up to that point, where the run ends.

## Cause

By its trace it is a false alarm, which no second model has confirmed.

Node `s1a` runs on two machines. The earlier twin has its peers' answers, and then waits 200 ms for a save. Meanwhile the later one recovers, under a higher epoch that both peers learn.
The earlier then finishes its recovery, though each peer answers its every message with "you have a later process".

`World::latest_machine` counts the disk of the twin that recovered last. So the checker takes that one for a voter, and overlooks the twin that has saved the block.

## What is left

No fix was tried. The checker would have to go by the epochs that the other replicas have saved, and be shown to be as strict as before.

## Test

`superseded_twin::a_superseded_twin_that_recovers_late_raises_no_alarm` is expected to fail. It plays that course directly, since the seed takes another whenever the protocol changes.

# A silent leader stalled a following backup for 2 s

Status: fixed. Found by a model testing the fixes to backups, and no release had it.

## How it showed

A leader was paused, and the whole cluster killed 2 s later. The backup lacked all writes of those 2 s.

## Cause

Before each save it asked that leader about restores, and then all nodes, which waits 2 s for the same one. It read nothing meanwhile.

## Fix

It asks all replicas of the shard, and takes the first that answers as the leader.

## Test

`backup::following::a_silent_leader_holds_up_no_save`.

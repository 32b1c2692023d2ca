# A following backup lost four seconds if an upload took 0.2 s

Status: fixed. Found by a model testing backups. 0.2.0 has it too.

## How it showed

With no fault, and 0.22 s for each upload, the loss of the cluster lost 3.5 to 4.5 s. With 0.15 s it lost 0.6 s.

## Cause

It read nothing during a save. Once a save took as long as the time between two, it read only one answer of one shard between them.

## Fix

A save runs beside the reading, and the next begins when it has ended.

## Test

`backup::s3::a_following_backup_reads_on_during_a_slow_upload`.

## Cost

It can hold one more segment in memory.

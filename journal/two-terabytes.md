# The main job on 2 TB of real rows

Status: planned.

## The questions for many machines

1. A few machines: how long does [growing a store](growing-a-store.md) take on their disks, and how much fits? And what does one full shard cost, in reads, rate, waits and time to start?
   One machine cannot say: its disk is shared with compilers, and has no room for three copies.
2. Does the main job keep its bound at 157,000 a second for ten minutes, with 2 TB of small rows and 40 million riders? Does it through a killed and a paused leader?
   A disk holds about 27 GB, so no cluster under about 90 shards of three servers can hold that data.

## The plan

There are 1,400,000 core-seconds, and so one large cluster. With 90 shards on servers of three cores, and 48 generators, that is 1,470 s.

| Step | Seconds |
| --- | --- |
| The machines start | 250 |
| Growing the stores, where loading would take 1,200 | 200 |
| The relay, and links that are opened | 50 |
| Ten minutes, and the audit | 700 |
| A kill and a pause, and the relay again | 150 |
| Fetching, and slack | 100 |

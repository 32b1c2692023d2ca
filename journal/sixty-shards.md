# Sixty shards, from the first second

Status: planned.

[The last attempt](the-target-again.md) held 157,000 a second on 96 shards, after a warm-up. The target's 60 shards held in no run, but their servers were not chosen and had no history, and the null relay missed too.

## The questions for many machines

These were written down before any machine was borrowed. One machine cannot answer them: it has no tunnels and no neighbours, and 180 nodes fill its cores. A smaller cluster has denser links or idler leaders than the target.

1. On 4 × 3 servers: do the steps work, with a kill, a pause, a lost zone and a change of build? How much history does a disk take?
2. On 60 × 3 servers of three cores, chosen as the 96 shards' were, with 40 million riders and full disks: does 157,000 a second keep a cross-shard p99 of 50 ms for 60 s, with no fault, a killed leader and a paused one?
   Does `skein bench` then say that it held? No run gets a warm-up or a rest after its loading.
3. In the first 5 s after an idle minute, is that p99 within 1.25 times the relay's?
4. Does it stay within 50 ms after a zone is lost?
5. Where does the time go, and why are the slowest 1% slow?

The budget is 700 core-hours, of which the first question may take 25.

## The plan

210 servers and 78 generators have 806 cores, and 716 once the 30 worst servers are gone. The rehearsal took 27,000 core-seconds.

| Minutes | Step | Core-seconds |
| --- | --- | --- |
| 0 to 6 | The machines start, and are probed for 60 s | 290,000 |
| 6 to 9 | The stores are grown | 130,000 |
| 9 to 12 | The relay, to set the delay, and again after an idle minute | 130,000 |
| 12 to 22 | The very first sale, after an idle minute. Then no fault, a kill, a pause and a lost zone | 430,000 |
| 22 to 33 | The relay and the opening again, and repeats | 470,000 |
| 33 to 50 | The same on a later build, if there is one, and the relay | 730,000 |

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

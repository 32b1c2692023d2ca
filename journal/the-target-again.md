# The target again, on chosen machines

Status: being measured.

## The questions for many machines

These were written down before any machine was borrowed.

1. On 16 × 3 servers: do the steps work, with a kill and a pause? How long is a round trip? Do servers of four cores stall less than those of three, and which size suits a generator? Does a probe tell which machines will stall later?
   One machine has no hosts to compare.
2. With 2 TB and 40 million riders, does 157,000 a second keep its bound for 60 s, through a killed and a paused leader and a lost zone, and for ten minutes? Does 200,000? The disks need 96 × 3 servers, to leave room for all those sales.
3. Does it on 60 × 3 servers of two cores, without the 2 TB? The transport has changed since they last ran.
4. Added after the second: if two cores miss, do 60 × 3 servers of three cores hold? That is the target's own number of shards, whose leaders have 1.6 times the load.

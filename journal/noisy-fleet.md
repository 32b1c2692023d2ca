# A noisy fleet on one machine

## A question for separate machines

Runs on 32 cores make no transfer of leadership at all, and the runs on 180 servers recorded only their number. So a model of the noise has nothing to copy:
**how late are wake-ups, saves and round trips on such servers, for how long does a machine stay slow, and which of the transfers pay?**
The smallest cluster with the target's load on each shard, and enough machines to include some bad ones, is 10 × 3.

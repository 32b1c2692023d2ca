//! The protocol's tests. `seeds` runs the nemesis. The others are directed tests on a `cluster` where every message takes
//! exactly one delay and nothing else takes any time.

mod backlogs;
mod clock_skew;
mod cluster;
mod complaints;
mod damage;
mod delays;
mod detection;
mod duplicate_nodes;
mod exclusion;
mod failover;
mod fairness;
mod five;
mod full_disks;
mod handover;
mod idle;
mod initialization;
mod lagging_replicas;
mod load;
mod mutants;
mod packets;
mod preferred_leader;
mod readiness;
mod refusing;
mod rolling;
mod script;
mod seeds;
mod shard;
mod slow_leaders;
mod stalls;
mod throttle;
mod time;
mod timers;
mod tolerance;
mod unsafe_recovery;
mod verdicts;

//! The protocol's tests. `seeds` and `planted` let the adversary loose; the others play chosen cases on a `stage`,
//! where every message takes exactly one delay and nothing else takes any time.

mod backlogs;
mod complaints;
mod delays;
mod detection;
mod exclusion;
mod failover;
mod fairness;
mod five;
mod founding;
mod full_disks;
mod homing;
mod laggards;
mod load;
mod packets;
mod planted;
mod refusing;
mod rolling;
mod script;
mod seeds;
mod shard;
mod stage;
mod stalls;
mod starving;
mod throttle;
mod time;
mod timers;
mod twins;
mod unsafe_recovery;
mod verdicts;

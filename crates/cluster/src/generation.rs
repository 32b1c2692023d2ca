//! The numbers that order the servers which have held one place.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, SystemTime};

use skein_config::NodeConfig;
use skein_format::Generation;

/// Two rivals that are added in the same second get the same generation once in 268 million times.
pub(crate) const RANDOM_BITS: u32 = 28;

/// The time, so that the later of two successors wins, and then random bits.
pub(crate) fn next_generation(old: Generation) -> Generation {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs());
    let random = RandomState::new().hash_one(old) % (1 << RANDOM_BITS);
    now_s.max((old >> RANDOM_BITS) + 1) << RANDOM_BITS | random
}

/// When a successor was made, by the clock of the command that made it.
pub fn made_at(server: &NodeConfig) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(server.generation >> RANDOM_BITS)
}

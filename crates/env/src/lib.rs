//! The environment of the storage code: threads, locks, channels, time, randomness and files.
//!
//! Each module has the names and the behaviour of its counterpart in `std` or `parking_lot`, and normally forwards to it.
//! While a [`sim::Simulation`] exists on the calling thread, threads are coroutines, time is virtual and files are in
//! memory, and all of that follows from a seed. So the simulator runs the log, the store and the threads around them
//! unchanged.
//!
//! Code that the simulator runs must take all these things from here.

pub mod fs;
pub mod mpsc;
pub mod sim;
pub mod sync;
pub mod thread;
pub mod time;

use std::hash::{BuildHasher, RandomState};

/// A number that nobody can guess, for salts and hash seeds. In a simulation it follows from the seed.
pub fn random_u64() -> u64 {
    if sim::is_active() { sim::scheduler::random_u64() } else { RandomState::new().hash_one(()) }
}

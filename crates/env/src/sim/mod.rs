//! Simulated processes, threads, time and disks.
//!
//! A [`Simulation`] runs one thread at a time, each until it waits, in an order that follows from the seed. Code takes no
//! time; only sleeps and the [`Disk`] do. Whoever owns the simulation moves its clock, and may kill a [`Process`]
//! wherever its threads stand.
//!
//! A thread is never preempted, so this finds no race between two points at which neither thread waits.

pub(crate) mod disk;
pub(crate) mod image;
pub(crate) mod mounts;
pub(crate) mod scheduler;
#[cfg(test)]
mod tests;

pub use self::disk::{Disk, FaultRates, Fill, Hang, Tally};
pub use self::scheduler::{Process, Simulation, is_active};

//! A deterministic simulator for Skein's commit protocol.
//!
//! It runs the very [`Replica`](skein_protocol::Replica)s that serve clients, on a network, disks and clocks that
//! exist only as a queue of events. Everything follows from one seed, so a failure replays exactly.
//!
//! - [`world`] is the cluster and its surroundings. It does what it is told, and shows all that happens to the
//!   checkers.
//! - `check` has one checker for each invariant. They know of the world only what it shows them.
//! - `nemesis` is the adversary. From the seed it draws a cluster, a workload and faults, many of them aimed at the
//!   moments at which they hurt most.
//! - `liveness` ends a run: the faults stop, and it looks the world over to see that everything finishes.
//! - `persistent` follows that in a joint run, where nodes have the real log and store: a shard must serve while a minority of
//!   its disks stay bad.
//! - `load` takes the place of those two in a load run: steady traffic, one fault, and bounds on the recovery.
//! - `run` and `sweep` play one seed and many.

mod check;
mod coverage;
mod disk;
mod enum_with_all;
mod event_queue;
mod fault;
mod liveness;
mod load;
mod nemesis;
mod persistent;
mod rng;
mod run;
mod sweep;
pub mod world;

pub use check::{Invariant, Violation};
pub use coverage::Coverage;
pub use disk::Disk;
pub use load::{Family, Report};
pub use nemesis::eval;
pub use run::{Run, STORAGE_RUNS_LEAK, run, run_load, run_storage, trace, trace_storage};
pub use sweep::{Summary, sweep};

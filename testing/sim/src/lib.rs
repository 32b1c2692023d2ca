//! A deterministic simulator for Skein's commit protocol.
//!
//! It runs the very [`Replica`](skein_protocol::Replica)s that serve clients, on a network, disks and clocks that
//! exist only as a queue of events. Everything follows from one seed, so a failure replays exactly.
//!
//! - [`world`] is the cluster with its network, disks and clocks. It shows all that happens to the checkers.
//! - `check` has one checker for each invariant.
//! - `nemesis` draws a cluster, a workload and faults from the seed. Many faults are triggered by what replicas do.
//! - `liveness` ends a run: the faults stop, and everything must finish.
//! - `persistent` follows that in a storage run, where nodes have the real log and store. A shard must serve while a
//!   minority of its disks stay bad.
//! - `power_cut` ends some of those runs, with damage on all of a shard's disks.
//! - `load` replaces the nemesis in a load run: steady traffic, one fault, and bounds on the recovery.
//! - [`fleet`] replaces it in a fleet run, which measures the waits of bookings on noisy machines.
//! - [`sessions`] replaces it in a session run, where clients speak RESP to the nodes' real frontends.
//! - `run` and `sweep` run one seed and many, and `expected` lists the load seeds that are known to fail.

mod check;
mod coverage;
mod disk;
mod enum_with_all;
mod event_queue;
mod expected;
mod fault;
pub mod fleet;
mod liveness;
mod load;
mod nemesis;
mod persistent;
mod power_cut;
mod rng;
mod run;
pub mod sessions;
mod sweep;
mod volume;
pub mod world;

pub use check::{Invariant, Violation};
pub use coverage::Coverage;
pub use disk::Disk;
pub use expected::ExpectedFailures;
pub use liveness::settled::check_settled;
pub use load::{Family, Report};
pub use nemesis::{eval, seed_with_databases, seed_with_moves, seed_with_resizing};
pub use run::{
    FIRST_COLD_SEED, Run, STORAGE_RUNS_LEAK, run, run_holds, run_lifetimes, run_load, run_mix, run_queues,
    run_sessions, run_small_disks, run_storage, trace, trace_holds, trace_lifetimes, trace_mix, trace_queues,
    trace_sessions, trace_small_disks, trace_storage,
};
pub use sweep::{Summary, sweep};

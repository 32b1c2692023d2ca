//! Faults against real processes, and what clients saw checked against the promises.
//!
//! One [`Round`] starts a fresh cluster. Clients append to lists, book and hold seats and fill hashes over plain
//! connections to arbitrary nodes, and write down all that they send and get. Meanwhile a nemesis kills, pauses and
//! cuts off nodes, and wipes, ages and damages their disks. Halfway it gives way to scripted scenarios: long
//! outages, and several bad disks at once. Last comes a calm, in which the cluster must heal, every
//! open question must get its answer, and everything is read back.
//!
//! The checkers see only the record. They know nothing of the protocol, and the one that decides on strict
//! serializability is not ours: it is the `adya` crate, an implementation of Jepsen's Elle.
//!
//! [`Fuzz`] breaks nothing, but sends legal commands of extreme sizes, and watches what they do to the nodes and to others.

mod checker;
mod client;
pub mod disk;
mod evidence;
mod fuzz;
mod history;
mod load;
mod nemesis;
mod round;
mod scenario;
mod scripts;
mod stats;
mod timeline;
mod workload;

pub use checker::Violation;
pub use fuzz::{AttackKind, Fuzz, FuzzReport, Waits};
pub use load::Load;
pub use nemesis::{FaultKind, InjectedFault};
pub use round::{Error, Progress, Round, RoundReport};
pub use stats::Stats;

/// A thread's result. Its panic becomes ours.
fn joined<T>(result: std::thread::Result<T>) -> T {
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

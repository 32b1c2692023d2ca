//! Injects faults into real processes, and checks the clients' history against the promises.
//!
//! One [`Round`] starts a fresh cluster. Clients run a mixed workload over plain connections to arbitrary
//! nodes, and record everything that they send and receive. Meanwhile a nemesis kills, pauses and partitions nodes, and
//! wipes, rolls back and corrupts their disks. Halfway through it pauses for scripted scenarios: long outages, and
//! several bad disks at once. Last comes the liveness phase, in which the cluster must heal, every transaction must get
//! its outcome, and all data is read back.
//!
//! The checkers see only the history and know nothing of the protocol. Strict serializability is checked by the `adya`
//! crate, an implementation of Jepsen's Elle.
//!
//! [`Fuzz`] injects no faults. It sends legal commands of extreme sizes, and watches their effect on the nodes and on
//! other clients.

mod checker;
mod client;
pub mod disk;
mod error;
mod evidence;
mod fault_log;
mod fuzz;
mod hindrance;
mod history;
mod load;
mod mixed;
mod nemesis;
mod operator;
mod report;
mod round;
mod scenario;
mod scripts;
mod stats;
mod timeline;
mod workload;

pub use checker::Violation;
pub use error::Error;
pub use fault_log::{FaultKind, InjectedFault};
pub use fuzz::{AttackKind, Fuzz, FuzzReport, Waits};
pub use hindrance::{Hindrance, HindranceMeter};
pub use load::Load;
pub use mixed::Previous;
pub use report::RoundReport;
pub use round::{Progress, Round};
pub use stats::Stats;
pub use workload::unix_ms;

/// Returns a thread's result, or resumes its panic.
fn joined<T>(result: std::thread::Result<T>) -> T {
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

//! Kestrel Rail: the booking workload by which Skein is measured, with its audit and its report.
//!
//! [`bench`] does a whole run, in these steps:
//!
//! 1. `railway` works out the trains and riders from the [`Plan`], and `load` puts them in the database.
//! 2. `drive` offers the bookings that `traffic` draws, and keeps a `record` of every answer. Meanwhile
//!    `faults` breaks what the plan says, and `monitor` notes what the nodes use.
//! 3. `audit` checks the record against itself and against the database.
//! 4. `numbers` turns it into a [`Report`], which `report` writes as text or as a web page.
//!
//! [`bench_peer`] does the same to another database.
//!
//! `docs/benchmark.md` defines the workload and the number.

mod audit;
mod drive;
mod faults;
mod keys;
mod load;
mod monitor;
mod numbers;
mod peer;
mod plan;
mod railway;
mod record;
mod report;
mod run;
#[cfg(test)]
mod tests;
mod threads;
mod traffic;
mod workers;

pub use audit::{Cases, Findings, Violation};
pub use monitor::Setup;
pub use numbers::{Bucket, EventReport, Report, Waits};
pub use peer::{Key, Order, Peer, PeerError, Sight, Table, Verdict, bench_peer};
pub use plan::{Fault, Plan, Style, Traffic};
pub use report::{count, wait};
pub use run::{Target, bench};
pub use threads::{Progress, Tell};
pub use workers::{Team, Worker};

/// Why a run could not be made. A run that was made and went badly is a [`Report`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The plan cannot be carried out; the text says what to change.
    #[error("{0}")]
    Plan(String),
    /// A request failed while loading or auditing.
    #[error("the cluster is not serving; see `skein status`: {0}")]
    Client(#[from] skein_client::Error),
    /// The nodes could not be watched, or a fault could not be injected.
    #[error(transparent)]
    Cluster(#[from] skein_cluster::Error),
    /// Another database failed while loading, connecting or auditing.
    #[error("the database is not serving; see its log: {0}")]
    Peer(#[from] PeerError),
    /// The workers lost each other.
    #[error("the workers are not in touch; start each with the same options and --gather address: {0}")]
    Workers(std::io::Error),
    /// The system would not provide a runtime.
    #[error("cannot start a runtime; raise the limit on open files: {0}")]
    Runtime(std::io::Error),
}

//! Kestrel Rail: the booking workload by which Skein is measured, with its audit and its report.
//!
//! [`bench()`] does a whole run, in these steps:
//!
//! 1. `workload` works out the trains, the riders and their arrivals from the [`Plan`].
//! 2. `run` loads them into the database, perhaps beside a `history`, and later breaks and watches the nodes.
//! 3. `drive` offers the bookings, and keeps a `record` of every answer.
//! 4. `audit` checks the record against itself and against the database.
//! 5. `results` turns it into a [`Report`], which `report` writes as text or as a web page.
//!
//! [`bench_peer`] does the same to another database. [`transfers`] is a family of other workloads, made to provoke
//! convoys and overload, and [`event`] sells from one hot key.
//!
//! `docs/benchmark.md` defines the workload and the number.

mod audit;
mod clock;
mod drive;
pub mod event;
mod format;
mod history;
mod history_rows;
mod peer;
mod progress;
mod record;
mod report;
mod results;
mod run;
#[cfg(test)]
mod tests;
mod threads;
pub mod transfers;
mod worker;
mod workload;

pub use format::count;
pub use history_rows::{HistoryRow, HistoryRows};
pub use peer::{Buyer, Key, Order, Peer, PeerError, Table, Verdict};
pub use progress::{Progress, ProgressSink};
pub use record::{Cases, Findings, Violation};
pub use results::{Bucket, EventReport, Report, Setup, StoreReport, Waits, wait};
pub use run::{Conduct, Team, bench, bench_peer};
pub use worker::Worker;
pub use workload::{Fault, History, HistoryShards, Plan, Style, Traffic};

/// Why a run could not be made. A run that was made and went badly is a [`Report`].
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The plan cannot be carried out; the text says what to change.
    #[error("{0}")]
    Plan(String),
    /// A fault could not be made or undone as planned.
    #[error("{0}")]
    Fault(String),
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
    /// The table of the bookings' waits could not be written.
    #[error("cannot write the file of --waits: {0}")]
    Table(std::io::Error),
    /// The system would not provide a runtime.
    #[error("cannot start a runtime; raise the limit on open files: {0}")]
    Runtime(std::io::Error),
}

//! `skein import`: copies the keys of an RDB file, of [JSON lines](json) or of a running server into a cluster.
//!
//! An import has three stages, and only the last one writes:
//!
//! 1. The `source` is read to its end, checked, and copied to temporary files (`staging`). So a damaged file writes nothing,
//!    and what is written is what was checked, even from a pipe or a server.
//! 2. Keys that the `target` has already are compared with the source.
//! 3. The others are written, each transaction under a token, so that no failover applies one twice.

mod group_replies;
pub mod json;
mod options;
mod progress;
mod replies;
mod report;
mod source;
mod staging;
mod target;
mod time;

use anyhow::{Context, Result};
use skein_client::ClusterMap;

pub use crate::options::{Existing, Options, Skip};
pub use crate::progress::{Progress, Stage};
pub use crate::report::Summary;
pub use crate::source::{ServerOptions, Source};
use crate::staging::Intake;
use crate::target::{Cluster, Loader};

/// Imports `source` into the cluster that `fetch_map` finds. It can be run again after any error.
pub fn import(
    source: &Source,
    fetch_map: impl AsyncFn() -> Result<ClusterMap>,
    options: &Options,
    progress: &dyn Progress,
) -> Result<Summary> {
    const UNTOUCHED: &str = "nothing was written";
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let connect = || {
        runtime
            .block_on(async { Cluster::connect(fetch_map().await?, options.timeout).await })
            .context(UNTOUCHED)
    };
    let clock = connect()?.clock;

    let mut intake = Intake::new(options, clock, progress).context(UNTOUCHED)?;
    source.read(&mut intake).context(UNTOUCHED)?;
    let (spool, summary) = intake.finish().context(UNTOUCHED)?;

    // Reading may have taken hours, so the map is fetched anew.
    let cluster = connect()?;
    if summary.has_groups {
        runtime.block_on(cluster.check_groups()).context(UNTOUCHED)?;
    }
    if summary.has_timed_fields {
        runtime.block_on(cluster.check_timed_fields()).context(UNTOUCHED)?;
    }
    if let Some(database) = summary.databases.iter().find(|it| !it.is_zero()) {
        runtime.block_on(cluster.check_database(database)).context(UNTOUCHED)?;
    }
    let loader = Loader::new(cluster, spool, options, progress, summary);
    runtime.block_on(loader.compare_all()).context(UNTOUCHED)?;
    runtime.block_on(loader.write_all()).context("the import is unfinished; run it again to go on")
}

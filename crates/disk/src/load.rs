//! Opening the log and the store when a node starts.

use std::sync::Arc;
use std::time::Duration;

use skein_env::thread;
use skein_storage::{DataDir, Error, Loaded};

use crate::host::{Event, Host};

const RETRY_WHEN_FULL: Duration = Duration::from_secs(1);

/// Opens the log and the store. If they are damaged or foreign the node quarantines them and starts empty, and its peers fill it.
///
/// Blocks for as long as the disk is full.
pub fn load(node: &Arc<dyn Host>, dir: &DataDir, memory_bytes: u64) -> Result<Loaded, Error> {
    let load = || {
        let node = node.clone();
        dir.load(memory_bytes, move |result| match result {
            Ok(index) => node.post(Event::Checkpointed(index)),
            Err(error) => node.end(error),
        })
    };
    match when_there_is_room(load) {
        Err(error @ (Error::Corrupt { .. } | Error::Foreign { .. })) => {
            tracing::error!("{error}");
            let is_foreign = matches!(error, Error::Foreign { .. });
            when_there_is_room(|| if is_foreign { dir.mark_foreign() } else { dir.mark_damaged() })?;
            when_there_is_room(load)
        }
        result => result,
    }
}

/// A quarantined copy is never deleted to make room, so on a full disk the node waits for an operator to make some.
pub(super) fn when_there_is_room<T>(attempt: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    let mut has_told = false;
    loop {
        match attempt() {
            Err(error @ Error::DiskFull { .. }) => {
                if !std::mem::replace(&mut has_told, true) {
                    tracing::error!("{error}");
                }
                thread::sleep(RETRY_WHEN_FULL);
            }
            result => return result,
        }
    }
}

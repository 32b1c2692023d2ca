//! Fetching a peer's snapshot for a replica that the log cannot bring up to date, with a backoff after failures.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_env::sync::Mutex;
use skein_env::time::{Duration, Instant};
use skein_env::{mpsc, thread};
use skein_storage::{DataDir, Error};

use crate::applier::Job;
use crate::discard;
use crate::host::Event;
use crate::snapshot::{Request, stage};
use crate::store::Store;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

/// After this many failures in a row the cause is a lasting one, such as damage that no peer can repair.
const QUICK_RETRIES: u32 = 8;
const LONG_PAUSE: Duration = Duration::from_secs(3);
const FORGET_FAILURES_AFTER: Duration = Duration::from_secs(30);

/// A disk may be full only for a moment, so a store is not [discarded](discard) before this attempt.
const DISCARD_FROM_ATTEMPT: u32 = 4;

/// When the last transfer ended, and how many have failed in a row.
#[derive(Default)]
pub(super) struct Failures(Mutex<Option<(Instant, u32)>>);

impl Failures {
    fn count(&self) -> u32 {
        self.0.lock().filter(|(at, _)| at.elapsed() < FORGET_FAILURES_AFTER).map_or(0, |(_, count)| count)
    }

    fn set(&self, count: u32) {
        *self.0.lock() = Some((Instant::now(), count));
    }
}

pub(super) fn fetch(
    store: Store,
    dir: &DataDir,
    request: Request,
    jobs: mpsc::Sender<Job>,
    failures: Arc<Failures>,
) {
    let (node, &Request { from, origin, beyond, ref goal, .. }) = (store.node.clone(), &request);
    let peer = node.name_of(from);
    let attempt = failures.count().saturating_add(1);
    // Of a long series of failures, ever fewer are logged.
    let is_logged = attempt.is_power_of_two();
    if is_logged {
        tracing::info!(peer, attempt, "too far behind for the log; copying a snapshot");
    }
    // A snapshot that needs no new table can be copied on a disk that has no room for its manifest.
    let has_install_failed = node.state().space.install_failed.load(Relaxed);
    if has_install_failed {
        thread::sleep(PAUSE_AFTER_FAILURE);
        if attempt >= DISCARD_FROM_ATTEMPT && discard::is_obsolete(&node, &store.reader, &request) {
            return node.end(discard::at_next_start(dir));
        }
    }
    let staged = stage(&node, &store.reader, from, origin);
    let is_of_use = staged.as_ref().is_ok_and(|staged| staged.checkpoint().is_wanted(beyond, goal));
    failures.set(if is_of_use && !has_install_failed { 0 } else { attempt });
    match staged {
        Ok(staged) if is_of_use => {
            tracing::info!(peer, index = staged.checkpoint().position.index, "copied a snapshot");
            return drop(jobs.send(Job::Install(staged)));
        }
        Ok(_) => {}
        Err(error @ (Error::Transfer(_) | Error::DiskFull { .. })) => {
            if is_logged {
                tracing::warn!(peer, attempt, "{error}");
            }
            if matches!(error, Error::DiskFull { .. })
                && attempt >= DISCARD_FROM_ATTEMPT
                && discard::is_obsolete(&node, &store.reader, &request)
            {
                // The replica is not answered, so its log stays as it is.
                return node.end(discard::at_next_start(dir));
            }
        }
        Err(error) => return node.end(error),
    }
    thread::sleep(if failures.count() < QUICK_RETRIES { PAUSE_AFTER_FAILURE } else { LONG_PAUSE });
    node.post(Event::Snapshot(None));
}

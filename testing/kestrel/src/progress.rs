//! Telling the user how a run goes.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

/// A line for the user while a run goes on.
#[derive(Clone, Debug)]
pub enum Progress {
    /// How far the present step has come. It comes once a second and replaces the last.
    Tick(String),
    /// Something that happened.
    Note(String),
}

/// Where progress goes.
pub type ProgressSink<'a> = &'a (dyn Fn(Progress) + Sync);

/// Runs `work`, and meanwhile tells `line()` once a second.
pub(crate) fn ticking<T>(
    tell: ProgressSink,
    mut line: impl FnMut() -> String + Send,
    work: impl FnOnce() -> T,
) -> T {
    let (working, done) = mpsc::sync_channel::<()>(0);
    thread::scope(|scope| {
        scope.spawn(move || {
            while done.recv_timeout(Duration::from_secs(1)) == Err(mpsc::RecvTimeoutError::Timeout) {
                tell(Progress::Tick(line()));
            }
        });
        let _working = working;
        work()
    })
}

//! Lets a thread that polls sleep for long while the node is idle, and wakes it at the first activity.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::Duration;

use skein_env::thread::{self, Thread};

const QUIET: u8 = 0;
const ACTIVE: u8 = 1;
const SLEEPING: u8 = 2;

/// A flag that any thread may set, and that one thread polls or waits for.
#[derive(Default)]
pub(crate) struct Activity {
    state: AtomicU8,
    sleeper: OnceLock<Thread>,
}

impl Activity {
    /// Sets the flag. On a busy node this is one load.
    pub fn note(&self) {
        if self.state.load(SeqCst) != ACTIVE && self.state.swap(ACTIVE, SeqCst) == SLEEPING {
            self.sleeper.get().into_iter().for_each(Thread::unpark);
        }
    }

    /// Clears the flag, and returns whether it was set.
    pub fn take(&self) -> bool {
        self.state.swap(QUIET, SeqCst) == ACTIVE
    }

    /// Sleeps until the flag is set, for at most `timeout`.
    pub fn wait(&self, timeout: Duration) {
        self.sleeper.get_or_init(thread::current);
        if self.state.compare_exchange(QUIET, SLEEPING, SeqCst, SeqCst) != Err(ACTIVE) {
            thread::park_timeout(timeout);
        }
    }
}

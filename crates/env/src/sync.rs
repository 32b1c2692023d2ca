//! Locks, as in `parking_lot`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

pub use parking_lot::MutexGuard;
/// Must not be held while its holder waits for anything, for a simulation could not let it go on.
pub use parking_lot::RwLock;

use crate::sim;
use crate::sim::scheduler::{self, Key};
use crate::time::{self, Instant};

/// A simulated thread polls for a lock, so that unlocking costs a real one nothing extra. These bound its pauses.
const LOCK_POLL: [Duration; 2] = [Duration::from_micros(50), Duration::from_millis(20)];

/// A mutex that may be held while its holder waits.
#[derive(Debug, Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    /// An unlocked mutex.
    pub const fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    /// Waits for the lock.
    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        if sim::is_active() { self.poll() } else { self.0.lock() }
    }

    /// Takes the lock, unless it is held.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock()
    }

    #[cold]
    fn poll(&self) -> MutexGuard<'_, T> {
        let [mut pause, longest] = LOCK_POLL;
        loop {
            if let Some(guard) = self.0.try_lock() {
                return guard;
            }
            scheduler::sleep(pause);
            pause = longest.min(2 * pause);
        }
    }
}

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

/// A condition variable. Its mutex must not be held while its holder waits for anything else.
#[derive(Debug, Default)]
pub struct Condvar(parking_lot::Condvar);

impl Condvar {
    /// Creates a condition variable.
    pub const fn new() -> Self {
        Self(parking_lot::Condvar::new())
    }

    /// Wakes all who wait.
    pub fn notify_all(&self) {
        if sim::is_active() { scheduler::wake(Key::of(self)) } else { _ = self.0.notify_all() }
    }

    /// Waits for a notification, for at most `timeout`. Returns whether one came.
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, timeout: Duration) -> bool {
        if sim::is_active() {
            MutexGuard::unlocked(guard, || scheduler::wait(Key::of(self), timeout))
        } else {
            !self.0.wait_for(guard, timeout).timed_out()
        }
    }

    /// Waits for as long as `condition` holds.
    pub fn wait_while<T>(&self, guard: &mut MutexGuard<'_, T>, condition: impl FnMut(&mut T) -> bool) {
        self.wait_while_for(guard, condition, Duration::MAX);
    }

    /// The same, for at most `timeout`.
    pub fn wait_while_for<T>(
        &self,
        guard: &mut MutexGuard<'_, T>,
        mut condition: impl FnMut(&mut T) -> bool,
        timeout: Duration,
    ) {
        let deadline = Instant::now().checked_add(timeout);
        while condition(guard) && self.wait_for(guard, time::until(deadline)) {}
    }
}

/// A counter for a `static`. Each simulated process has a value of its own, as a real one would.
pub struct ProcessCounter {
    first: u64,
    next: AtomicU64,
}

impl ProcessCounter {
    /// A counter that begins with `first`.
    pub const fn new(first: u64) -> Self {
        Self { first, next: AtomicU64::new(first) }
    }

    /// A number that it has not returned before.
    pub fn next(&'static self) -> u64 {
        self.with(|next| next.fetch_add(1, Relaxed))
    }

    /// Has it return only greater numbers from now on.
    pub fn skip(&'static self, number: u64) {
        self.with(|next| next.fetch_max(number + 1, Relaxed));
    }

    fn with(&'static self, change: impl FnOnce(&AtomicU64) -> u64) -> u64 {
        if sim::is_active() {
            scheduler::with_counter(Key::of(self), self.first, change)
        } else {
            change(&self.next)
        }
    }
}

//! Threads, as in [`std::thread`].

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread as os;
use std::time::Duration;

use parking_lot::Mutex;

use crate::sim::scheduler::{self, Flags, Key};
use crate::sim::{self, mounts};

/// Starts a thread.
#[derive(Default)]
pub struct Builder {
    name: String,
}

impl Builder {
    /// Creates a builder for an unnamed thread.
    pub fn new() -> Self {
        Self::default()
    }

    /// Names the thread.
    pub fn name(self, name: String) -> Self {
        Self { name }
    }

    /// Runs `work` on a new thread of this process.
    pub fn spawn<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<JoinHandle<T>> {
        if sim::is_active() {
            let result = Arc::new(Mutex::new(None));
            let slot = result.clone();
            let flags = scheduler::spawn_sibling(move || {
                let value = work();
                *slot.lock() = Some(value);
            });
            let thread = Thread(Identity::Simulated(flags.clone()));
            return Ok(JoinHandle { thread, joinable: Joinable::Simulated(flags, result) });
        }
        let disks = mounts::all();
        let handle = os::Builder::new().name(self.name).spawn(move || {
            disks.iter().for_each(sim::Disk::mount);
            work()
        })?;
        Ok(JoinHandle {
            thread: Thread(Identity::Os(handle.thread().clone())),
            joinable: Joinable::Os(handle),
        })
    }
}

/// A handle on a thread, by which it can be woken.
#[derive(Clone)]
pub struct Thread(Identity);

#[derive(Clone)]
enum Identity {
    Os(os::Thread),
    Simulated(Arc<Flags>),
}

impl Thread {
    /// Ends the thread's present or next [`park`].
    pub fn unpark(&self) {
        match &self.0 {
            Identity::Os(thread) => thread.unpark(),
            Identity::Simulated(flags) => {
                flags.is_unparked.store(true, Relaxed);
                scheduler::wake(Key::of(&flags.is_unparked));
            }
        }
    }
}

/// Like [`std::thread::JoinHandle`].
pub struct JoinHandle<T> {
    thread: Thread,
    joinable: Joinable<T>,
}

enum Joinable<T> {
    Os(os::JoinHandle<T>),
    Simulated(Arc<Flags>, Arc<Mutex<Option<T>>>),
}

impl<T> JoinHandle<T> {
    /// The thread.
    pub fn thread(&self) -> &Thread {
        &self.thread
    }

    /// Whether [`join`](Self::join) would return at once.
    pub fn is_finished(&self) -> bool {
        match &self.joinable {
            Joinable::Os(handle) => handle.is_finished(),
            Joinable::Simulated(flags, _) => flags.has_ended.load(Relaxed),
        }
    }

    /// Waits for the thread to end. Fails if it has panicked, or its simulated process is being killed.
    pub fn join(self) -> os::Result<T> {
        match self.joinable {
            Joinable::Os(handle) => handle.join(),
            Joinable::Simulated(flags, result) => {
                while !flags.has_ended.load(Relaxed) && scheduler::can_wait() {
                    scheduler::wait(Key::of(&flags.has_ended), Duration::MAX);
                }
                result.lock().take().ok_or_else(|| Box::new("its process was killed") as _)
            }
        }
    }
}

/// The calling thread.
pub fn current() -> Thread {
    Thread(if sim::is_active() {
        Identity::Simulated(scheduler::flags())
    } else {
        Identity::Os(os::current())
    })
}

/// Sleeps for `duration`.
pub fn sleep(duration: Duration) {
    if sim::is_active() { scheduler::sleep(duration) } else { os::sleep(duration) }
}

/// Sleeps until the thread is [unparked](Thread::unpark). It may return sooner.
pub fn park() {
    park_timeout(Duration::MAX);
}

/// The same, for at most `timeout`.
pub fn park_timeout(timeout: Duration) {
    if !sim::is_active() {
        return os::park_timeout(timeout);
    }
    let is_unparked = &scheduler::flags().is_unparked;
    if !is_unparked.swap(false, Relaxed) {
        scheduler::wait(Key::of(is_unparked), timeout);
        is_unparked.store(false, Relaxed);
    }
}

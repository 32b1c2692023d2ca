//! Threads that wait on a poller. Each takes a turn, waits out the [batching delay](batching_delay), and then sleeps until
//! there is input or a timer is due.

mod batching_delay;
mod mailbox;
mod token;

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub(crate) use self::batching_delay::{BatchingDelay, Progress, SYNC_US};
use self::mailbox::Parker;
pub(crate) use self::mailbox::{Inbox, Mailbox};
pub(crate) use self::token::Token;
use crate::clock;
use crate::shutdown::Shutdown;

/// A turn that takes longer shows in clients' latency, and is logged.
const SLOW_TURN_US: u64 = 15_000;

/// The work of one thread.
pub(crate) trait Worker {
    /// Handles all available input and writes all output. Returns the latest time for its next turn.
    fn turn(&mut self, events: &mio::Events) -> u64;

    /// Whether any of its mailboxes has mail.
    fn has_mail(&self) -> bool;
}

/// Where a thread waits for its sockets and its mail.
pub(crate) struct Poller {
    poll: mio::Poll,
    parker: Arc<Parker>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        Ok(Self { parker: Parker::new(&poll)?, poll })
    }

    pub fn registry(&self) -> io::Result<mio::Registry> {
        self.poll.registry().try_clone()
    }

    pub fn mailbox<M>(&self) -> (Mailbox<M>, Inbox<M>) {
        Mailbox::new(&self.parker)
    }
}

/// Starts the node's polling threads.
#[derive(Clone)]
pub(crate) struct Spawner {
    pub batching_delay: Arc<BatchingDelay>,
    pub shutdown: Shutdown,
}

impl Spawner {
    /// Starts a thread that gives the worker one turn after another, forever.
    pub fn spawn(
        &self,
        name: String,
        poller: Poller,
        worker: impl Worker + Send + 'static,
    ) -> io::Result<()> {
        let spawner = self.clone();
        thread::Builder::new().name(name.clone()).spawn(move || spawner.run(&name, poller, worker)).map(drop)
    }

    fn run(&self, name: &str, Poller { mut poll, parker }: Poller, mut worker: impl Worker) {
        sharpen_timers();
        let mut events = mio::Events::with_capacity(1024);
        loop {
            let began_us = clock::monotonic_us();
            let wake_us = worker.turn(&events);
            let took_us = clock::monotonic_us() - began_us;
            if took_us > SLOW_TURN_US {
                tracing::debug!(target: "skein::stalls", "a turn of the {name} took {} ms", took_us / 1_000);
            }
            if let Some(left_us) = self.batching_delay.length_us().checked_sub(took_us + 1)
                && wake_us > began_us + took_us
            {
                thread::sleep(Duration::from_micros(left_us));
            }
            let timeout = Duration::from_micros(wake_us.saturating_sub(clock::monotonic_us()));
            let sleep =
                |has_mail| wait(&mut poll, &mut events, if has_mail { Duration::ZERO } else { timeout });
            parker.sleep(|| worker.has_mail(), sleep).unwrap_or_else(|error| self.shutdown.halt(error));
        }
    }
}

/// Waits for events, for no longer than `timeout` and to within microseconds.
fn wait(poll: &mut mio::Poll, events: &mut mio::Events, timeout: Duration) -> io::Result<()> {
    match finely(poll, timeout).and_then(|rest| poll.poll(events, Some(rest))) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => {
            events.clear();
            Ok(())
        }
        result => result,
    }
}

/// `epoll` rounds up to milliseconds, so short waits are done by polling the poller. Returns what is left to wait.
#[cfg(target_os = "linux")]
fn finely(poll: &mio::Poll, timeout: Duration) -> io::Result<Duration> {
    use rustix::event::{PollFd, PollFlags, Timespec};

    if timeout.is_zero() || timeout > Duration::from_secs(1) {
        return Ok(timeout);
    }
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    rustix::event::poll(&mut [PollFd::new(poll.registry(), PollFlags::IN)], Some(&timeout))?;
    Ok(Duration::ZERO)
}

#[cfg(not(target_os = "linux"))]
fn finely(_: &mio::Poll, timeout: Duration) -> io::Result<Duration> {
    Ok(timeout)
}

/// Stops the kernel from delaying this thread's timers by its usual 50 µs.
fn sharpen_timers() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1_000));
}

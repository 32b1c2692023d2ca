//! Threads that wait on a poller. Each takes a turn, waits out the [batching delay](batching_delay), and then sleeps until
//! there is input or a timer is due.

mod batching_delay;
mod mailbox;
mod token;

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub(crate) use self::batching_delay::BatchingDelay;
use self::mailbox::Parker;
pub(crate) use self::mailbox::{Inbox, Mailbox};
pub(crate) use self::token::Token;
use crate::clock;
use crate::shutdown::Shutdown;

/// A turn that takes longer shows in clients' latency, and is logged.
const SLOW_TURN_US: u64 = 15_000;

/// A shorter sleep costs more than it saves.
const MIN_NAP_US: u64 = 30;

/// The kernel may end a poll late by a thousandth of its timeout, so a longer one says nothing about the cores.
const PRECISE_WAIT: Duration = Duration::from_millis(30);

/// The work of one thread.
pub(crate) trait Worker {
    /// Handles all available input and writes all output. Returns the latest time for its next turn.
    ///
    /// With these `events` it has had all those from before `polled_us`.
    fn turn(&mut self, events: &mio::Events, polled_us: u64) -> u64;

    /// The thread has slept until a timer, and got a core this long after that.
    fn on_woken(&mut self, _late_us: u64) {}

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
        let (mut events, mut polled_us) = (mio::Events::with_capacity(1024), 0);
        let mut began_us = clock::monotonic_us();
        loop {
            let wake_us = worker.turn(&events, polled_us);
            let mut now_us = clock::monotonic_us();
            let took_us = now_us - began_us;
            if took_us > SLOW_TURN_US {
                tracing::debug!(target: "skein::stalls", "a turn of the {name} took {} ms", took_us / 1_000);
            }
            let rested_us = began_us + self.batching_delay.length_us();
            if now_us + MIN_NAP_US <= rested_us && now_us < wake_us {
                thread::sleep(Duration::from_micros(rested_us - now_us));
                now_us = clock::monotonic_us();
                worker.on_woken(now_us.saturating_sub(rested_us));
            }
            let timeout = Duration::from_micros(wake_us.saturating_sub(now_us));
            let sleep =
                |has_mail| wait(&mut poll, &mut events, if has_mail { Duration::ZERO } else { timeout });
            let polled = parker.sleep(|| worker.has_mail(), sleep);
            polled_us = polled.unwrap_or_else(|error| self.shutdown.halt(error)).unwrap_or(polled_us);
            began_us = clock::monotonic_us();
            if now_us < wake_us && wake_us <= began_us && timeout < PRECISE_WAIT {
                worker.on_woken(began_us - wake_us);
            }
        }
    }
}

/// Waits for events, for no longer than `timeout` and to within microseconds. Returns a time before which no event is left
/// unreported, if it knows one.
fn wait(poll: &mut mio::Poll, events: &mut mio::Events, timeout: Duration) -> io::Result<Option<u64>> {
    let is_full = |events: &mio::Events| events.iter().count() == events.capacity();
    // A full buffer proves nothing, so it must not be full every time.
    if is_full(events) {
        *events = mio::Events::with_capacity(2 * events.capacity());
    }
    let polled = finely(poll, timeout).and_then(|rest| {
        let before_us = clock::monotonic_us();
        poll.poll(events, Some(rest)).map(|()| before_us)
    });
    match polled {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => {
            events.clear();
            Ok(None)
        }
        polled => Ok(Some(polled?).filter(|_| !is_full(events))),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_poll_that_runs_out_of_room_proves_no_time_and_gets_more_room() {
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(2));
        let mut writable = [(); 3].map(|()| mio::net::UnixStream::pair().unwrap());
        for (socket, _) in &mut writable {
            poll.registry().register(socket, mio::Token(0), mio::Interest::WRITABLE).unwrap();
        }
        assert_eq!(wait(&mut poll, &mut events, Duration::ZERO).unwrap(), None);
        assert!(wait(&mut poll, &mut events, Duration::ZERO).unwrap().is_some());
        assert_eq!((events.iter().count(), events.capacity()), (1, 4));
    }
}

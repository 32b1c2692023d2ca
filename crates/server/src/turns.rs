//! The life of a thread that waits on a poller: take a turn, perhaps nap, and sleep until there is input or a timer is due.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crate::mailbox::{Inbox, Mailbox, Sleeper};
use crate::node::Node;

/// The work of one thread.
pub(crate) trait Worker {
    /// Takes all input and gives out all output. Returns when it wants its next turn at the latest.
    fn turn(&mut self, events: &mio::Events) -> u64;

    /// Whether any of its mailboxes has news.
    fn has_news(&self) -> bool;

    /// Called once, on the worker's own thread.
    fn on_start(&self) {}
}

/// Where a thread waits for its sockets and its mail.
pub(crate) struct Poller {
    poll: mio::Poll,
    sleeper: Arc<Sleeper>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = mio::Poll::new()?;
        Ok(Self { sleeper: Sleeper::new(&poll)?, poll })
    }

    pub fn registry(&self) -> io::Result<mio::Registry> {
        self.poll.registry().try_clone()
    }

    pub fn mailbox<M>(&self) -> (Mailbox<M>, Inbox<M>) {
        Mailbox::new(&self.sleeper)
    }

    /// Starts a thread that gives the worker one turn after another, for ever.
    pub fn spawn(
        self,
        name: String,
        node: Arc<Node>,
        worker: impl Worker + Send + 'static,
    ) -> io::Result<()> {
        let what = format!("a turn of the {name}");
        thread::Builder::new().name(name).spawn(move || self.run(&node, &what, worker)).map(drop)
    }

    fn run(mut self, node: &Node, what: &str, mut worker: impl Worker) {
        sharpen_timers();
        worker.on_start();
        let mut events = mio::Events::with_capacity(1024);
        loop {
            let began_us = node.clock.monotonic_us();
            let wake_us = worker.turn(&events);
            let took_us = node.note_if_slow(what, began_us);
            if let Some(left_us) = node.nap.length_us().checked_sub(took_us + 1)
                && wake_us > began_us + took_us
            {
                thread::sleep(Duration::from_micros(left_us));
            }
            let timeout = Duration::from_micros(wake_us.saturating_sub(node.clock.monotonic_us()));
            let sleep =
                |has_news| wait(&mut self.poll, &mut events, if has_news { Duration::ZERO } else { timeout });
            self.sleeper.sleep(|| worker.has_news(), sleep).unwrap_or_else(|error| node.halt(error));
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

/// Lets the node's other threads go first when cores are short. Only on Linux does a thread have a priority of its own.
pub(crate) fn lower_priority() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};

        // Relative to the main thread, for this one may have inherited a lowered priority.
        let _ = getpriority_process(Some(getpid())).and_then(|nice| setpriority_process(None, nice));
    }
}

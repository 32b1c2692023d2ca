//! Threads that wait on a poller. Each takes a turn, [naps](nap) for the rest of the [batching delay](batching_delay), and then
//! sleeps until there is input or a timer is due.

mod batching_delay;
mod mailbox;
mod nap;
mod sharing;
mod token;

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub(crate) use self::batching_delay::BatchingDelay;
use self::mailbox::Parker;
pub(crate) use self::mailbox::{Inbox, Mailbox};
use self::nap::Nap;
pub(crate) use self::nap::{Awaits, Call};
pub(crate) use self::token::Token;
use crate::clock;
use crate::shutdown::Shutdown;

/// A turn that takes longer shows in clients' latency, and is logged.
const SLOW_TURN_US: u64 = 15_000;

/// A shorter sleep costs more than it saves.
const MIN_NAP_US: u64 = 30;

/// A thread that takes its turns after another's waits this much longer for the next batch, so that a late one makes no second turn.
const FED_NAP_PERCENT: u64 = 150;

/// The kernel may end a poll late by a thousandth of its timeout, so a longer one says nothing about the cores.
const PRECISE_WAIT: Duration = Duration::from_millis(30);

/// The work of one thread.
pub(crate) trait Worker {
    /// Handles all available input and writes all output. Returns the latest time for its next turn.
    ///
    /// With these `events` it has had all those from before `polled_us`.
    fn turn(&mut self, events: &mio::Events, polled_us: u64) -> u64;

    /// The thread has slept until a timer or a call, and got a core this long after that.
    fn on_woken(&mut self, _late_us: u64) {}

    /// What ends its nap. Only the first worker of a thread is asked.
    fn awaits(&self) -> Awaits<'_> {
        Awaits::default()
    }

    /// Whether any of its mailboxes has mail.
    fn has_mail(&self) -> bool;

    /// Whether the other workers of its thread pass their work to it. It goes after them, and then they get its answers.
    fn is_hub(&self) -> bool {
        false
    }
}

impl Worker for Box<dyn Worker + Send> {
    fn turn(&mut self, events: &mio::Events, polled_us: u64) -> u64 {
        (**self).turn(events, polled_us)
    }

    fn on_woken(&mut self, late_us: u64) {
        (**self).on_woken(late_us);
    }

    fn awaits(&self) -> Awaits<'_> {
        (**self).awaits()
    }

    fn has_mail(&self) -> bool {
        (**self).has_mail()
    }

    fn is_hub(&self) -> bool {
        (**self).is_hub()
    }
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
        let (spawner, station) = (self.clone(), Station::new(name.clone(), poller, worker));
        let run = move || {
            let mut shift = Shift::new(&spawner, vec![station]);
            loop {
                shift.work(|| false);
            }
        };
        thread::Builder::new().name(name).spawn(run).map(drop)
    }
}

/// A worker with its poller, and all that it needs to go on on another thread.
struct Station<W> {
    name: String,
    poller: Poller,
    worker: W,
    events: mio::Events,
    polled_us: u64,
    /// Its poller may have events.
    is_ready: bool,
    /// The latest time for its next turn.
    wake_us: u64,
    /// How long its turns have taken.
    busy_us: u64,
}

impl<W: Worker> Station<W> {
    fn new(name: String, poller: Poller, worker: W) -> Self {
        let events = mio::Events::with_capacity(1024);
        Self { name, poller, worker, events, polled_us: 0, is_ready: true, wake_us: 0, busy_us: 0 }
    }

    fn poll(&mut self, timeout: Duration) -> io::Result<()> {
        self.polled_us = wait(&mut self.poller.poll, &mut self.events, timeout)?.unwrap_or(self.polled_us);
        Ok(())
    }

    /// Returns the time at which the turn has ended.
    fn take_turn(&mut self, began_us: u64) -> u64 {
        self.wake_us = self.worker.turn(&self.events, self.polled_us);
        let now_us = clock::monotonic_us();
        let took_us = now_us - began_us;
        if took_us > SLOW_TURN_US {
            tracing::debug!(target: "skein::stalls", "a turn of the {} took {} ms", self.name, took_us / 1_000);
        }
        self.busy_us += took_us;
        now_us
    }
}

/// The workers that one thread serves.
struct Shift<'a, W> {
    spawner: &'a Spawner,
    stations: Vec<Station<W>>,
    nap: Arc<Nap>,
    /// When the thread last read the clock.
    now_us: u64,
}

impl<'a, W: Worker> Shift<'a, W> {
    fn new(spawner: &'a Spawner, stations: Vec<Station<W>>) -> Self {
        sharpen_timers();
        let mut shift =
            Self { spawner, stations: Vec::new(), nap: Nap::new().into(), now_us: clock::monotonic_us() };
        shift.take_on(stations);
        shift
    }

    fn take_on(&mut self, stations: Vec<Station<W>>) {
        stations.iter().for_each(|station| station.poller.parker.set_nap(self.nap.clone()));
        self.stations.extend(stations);
    }

    /// Sleeps, gives the workers their turns, and waits out the batching delay. No event is left unhandled. `has_mail` is for any
    /// further mailbox on their pollers.
    fn work(&mut self, has_mail: impl FnOnce() -> bool) {
        self.sleep(has_mail);
        let (woken_us, percent) = (self.now_us, if self.nap.begin_turn() { FED_NAP_PERCENT } else { 100 });
        let rested_us = woken_us + self.spawner.batching_delay.length_us() * percent / 100;
        let (count, has_hub) = (self.stations.len(), self.stations[0].worker.is_hub());
        for at in (1..count).chain(0..if has_hub { count } else { 1 }) {
            let station = &mut self.stations[at];
            if std::mem::take(&mut station.is_ready)
                || station.worker.has_mail()
                || station.wake_us <= woken_us
            {
                if cfg!(target_os = "linux") {
                    station.poll(Duration::ZERO).unwrap_or_else(|error| self.spawner.shutdown.halt(error));
                }
                self.now_us = station.take_turn(self.now_us);
            }
        }
        if self.now_us + MIN_NAP_US <= rested_us && self.now_us < self.wake_us() {
            let due_us = self.nap.take(rested_us, self.stations[0].worker.awaits());
            self.now_us = clock::monotonic_us();
            due_us.into_iter().for_each(|due_us| self.on_woken(due_us));
        }
    }

    fn sleep(&mut self, has_mail: impl FnOnce() -> bool) {
        let wake_us = self.wake_us();
        let due_in = Duration::from_micros(wake_us.saturating_sub(self.now_us));
        self.stations.iter().for_each(|station| station.poller.parker.set_asleep(true));
        let has_mail = has_mail() || self.stations.iter().any(|station| station.worker.has_mail());
        let timeout = if has_mail { Duration::ZERO } else { due_in };
        self.poll(timeout).unwrap_or_else(|error| self.spawner.shutdown.halt(error));
        self.stations.iter().for_each(|station| station.poller.parker.set_asleep(false));
        self.now_us = clock::monotonic_us();
        if !due_in.is_zero() && wake_us <= self.now_us && due_in < PRECISE_WAIT {
            self.on_woken(wake_us);
        }
    }

    /// Waits until any poller is ready, to within microseconds, whereas `epoll` rounds up to milliseconds. Only those that
    /// then take a turn are asked for their events.
    #[cfg(target_os = "linux")]
    fn poll(&mut self, timeout: Duration) -> io::Result<()> {
        use rustix::event::{PollFd, PollFlags, Timespec};

        if let ([station], Duration::ZERO) = (&mut self.stations[..], timeout) {
            station.is_ready = true;
            return Ok(());
        }
        let (mut polls, flags): (Vec<_>, Vec<_>) = self
            .stations
            .iter_mut()
            .map(|it| (PollFd::new(it.poller.poll.registry(), PollFlags::IN), &mut it.is_ready))
            .unzip();
        match rustix::event::poll(&mut polls, Some(&Timespec::try_from(timeout).map_err(io::Error::other)?)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        polls.iter().zip(flags).for_each(|(poll, is_ready)| *is_ready = !poll.revents().is_empty());
        Ok(())
    }

    /// Here a thread has one worker.
    #[cfg(not(target_os = "linux"))]
    fn poll(&mut self, timeout: Duration) -> io::Result<()> {
        self.stations[0].is_ready = true;
        self.stations[0].poll(timeout)
    }

    fn wake_us(&self) -> u64 {
        self.stations.iter().map(|station| station.wake_us).min().expect("a thread has a worker")
    }

    fn on_woken(&mut self, due_us: u64) {
        let late_us = self.now_us.saturating_sub(due_us);
        self.stations.iter_mut().for_each(|station| station.worker.on_woken(late_us));
    }
}

/// Waits for events, for no longer than `timeout`. Returns a time before which no event is left unreported, if it knows one.
fn wait(poll: &mut mio::Poll, events: &mut mio::Events, timeout: Duration) -> io::Result<Option<u64>> {
    let is_full = |events: &mio::Events| events.iter().count() == events.capacity();
    // A full buffer proves nothing, so it must not be full every time.
    if is_full(events) {
        *events = mio::Events::with_capacity(2 * events.capacity());
    }
    let before_us = clock::monotonic_us();
    match poll.poll(events, Some(timeout)).map(|()| before_us) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => {
            events.clear();
            Ok(None)
        }
        polled => Ok(Some(polled?).filter(|_| !is_full(events))),
    }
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

//! Lets several workers share one thread for as long as that has time to spare.
//!
//! A thread that wakes has cold caches, so its turn costs as much as a booking however little it does. Workers therefore start
//! on one **home** thread. Whenever that is busy, it starts a thread for one of them, and that worker returns once both are quiet.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use super::{Mailbox, Poller, Shift, Spawner, Station, Worker};
use crate::clock;

/// A thread's load is its CPU time in a span of at least this long. Time on the wall would take a crowded machine for load.
const SPAN_US: u64 = 20_000;

/// With a higher load, in percent, the home thread sends a worker away.
const BUSY_PERCENT: u64 = 55;

/// A worker returns once its load and that of the home thread have stayed below this, together, for [`QUIET_US`].
const QUIET_PERCENT: u64 = 40;
const QUIET_US: u64 = 1_000_000;

/// Reads the CPU time of the calling thread, in microseconds.
type CpuClock = fn() -> u64;

/// Measures the load of the thread that owns it.
struct Load {
    clock: CpuClock,
    began_us: u64,
    cpu_us: u64,
}

impl Load {
    fn new(clock: CpuClock) -> Self {
        Self { clock, began_us: clock::monotonic_us(), cpu_us: clock() }
    }

    /// The load in percent, if a span has ended.
    fn take(&mut self, now_us: u64) -> Option<u64> {
        let old =
            (now_us >= self.began_us + SPAN_US).then(|| std::mem::replace(self, Self::new(self.clock)))?;
        Some(100 * self.cpu_us.saturating_sub(old.cpu_us) / (self.began_us - old.began_us))
    }
}

/// What a worker that is away knows of the home thread.
struct Home<W> {
    mailbox: Mailbox<Station<W>>,
    load_percent: AtomicU64,
}

impl Spawner {
    /// Gives the workers one turn after another, forever, on at most one thread each.
    pub fn spawn_sharing<W: Worker + Send + 'static>(
        &self,
        name: &str,
        workers: Vec<(Poller, W)>,
        clock: CpuClock,
    ) -> io::Result<()> {
        let mut named = (0..).map(|number| format!("{name}-{number}")).zip(workers);
        // Elsewhere a thread cannot wait for several pollers.
        if !cfg!(target_os = "linux") {
            return named.try_for_each(|(name, (poller, worker))| self.spawn(name, poller, worker));
        }
        let stations: Vec<_> =
            named.map(|(name, (poller, worker))| Station::new(name, poller, worker)).collect();
        let (Some(first), spawner) = (stations.first(), self.clone()) else { return Ok(()) };
        thread::Builder::new()
            .name(first.name.clone())
            .spawn(move || spawner.run_home(stations, clock))
            .map(drop)
    }

    /// The first worker never leaves, so its poller can be woken for those that return.
    fn run_home<W: Worker + Send + 'static>(&self, stations: Vec<Station<W>>, clock: CpuClock) {
        let (mailbox, returned) = stations[0].poller.mailbox();
        let home = Arc::new(Home { mailbox, load_percent: 0.into() });
        let (mut shift, mut load) = (Shift::new(self, stations), Load::new(clock));
        loop {
            shift.work(|| returned.has_mail());
            if returned.has_mail() {
                shift.stations.extend(returned.take());
            }
            let Some(percent) = load.take(shift.now_us) else { continue };
            home.load_percent.store(percent, Relaxed);
            let busy_us = shift.stations.iter_mut().map(|station| std::mem::take(&mut station.busy_us));
            let busiest = busy_us.enumerate().skip(1).max_by_key(|&(_, busy_us)| busy_us);
            if let Some((at, _)) = busiest.filter(|_| percent > BUSY_PERCENT) {
                let (sender, receiver) = mpsc::channel();
                let (spawner, home) = (self.clone(), home.clone());
                let run =
                    move || receiver.into_iter().for_each(|station| spawner.run_away(station, &home, clock));
                // If there can be no further thread, the worker stays.
                if thread::Builder::new().name(shift.stations[at].name.clone()).spawn(run).is_ok() {
                    sender.send(shift.stations.remove(at)).expect("the new thread waits for it");
                }
            }
        }
    }

    fn run_away<W: Worker>(&self, station: Station<W>, home: &Home<W>, clock: CpuClock) {
        let (mut shift, mut load) = (Shift::new(self, vec![station]), Load::new(clock));
        let mut busy_at_us = shift.now_us;
        loop {
            shift.work(|| false);
            let Some(percent) = load.take(shift.now_us) else { continue };
            if percent + home.load_percent.load(Relaxed) >= QUIET_PERCENT {
                busy_at_us = shift.now_us;
            } else if shift.now_us >= busy_at_us + QUIET_US {
                // Others must not count on the same room.
                home.load_percent.fetch_add(percent, Relaxed);
                return shift.stations.into_iter().for_each(|station| home.mailbox.post(station));
            }
        }
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;
    use std::thread::ThreadId;
    use std::time::{Duration, Instant};

    use super::*;
    use crate::shutdown::Shutdown;
    use crate::worker::Inbox;

    /// Answers each mail, and each byte on its socket, with the thread that it is on. It has no timer.
    struct Echo {
        inbox: Inbox<()>,
        socket: mio::net::UnixStream,
        answers: mpsc::Sender<ThreadId>,
    }

    impl Worker for Echo {
        fn turn(&mut self, events: &mio::Events, _: u64) -> u64 {
            let mut requests = self.inbox.take().len();
            if events.iter().any(|event| event.token() == mio::Token(7)) {
                requests += self.socket.read(&mut [0; 64]).unwrap_or(0);
            }
            (0..requests).for_each(|_| _ = self.answers.send(thread::current().id()));
            u64::MAX
        }

        fn has_mail(&self) -> bool {
            self.inbox.has_mail()
        }
    }

    struct Caller(Mailbox<()>, UnixStream, mpsc::Receiver<ThreadId>);

    impl Caller {
        fn ask(&mut self) -> ThreadId {
            let answer = || self.2.recv_timeout(Duration::from_secs(60)).expect("no wake-up is lost");
            self.0.post(());
            answer();
            self.1.write_all(b"?").unwrap();
            answer()
        }
    }

    fn echo() -> ((Poller, Echo), Caller) {
        let (poller, (ours, theirs)) = (Poller::new().unwrap(), UnixStream::pair().unwrap());
        theirs.set_nonblocking(true).unwrap();
        let mut socket = mio::net::UnixStream::from_std(theirs);
        poller.poll.registry().register(&mut socket, mio::Token(7), mio::Interest::READABLE).unwrap();
        let ((mailbox, inbox), (answers, answered)) = (poller.mailbox(), mpsc::channel());
        ((poller, Echo { inbox, socket, answers }), Caller(mailbox, ours, answered))
    }

    #[test]
    fn workers_spread_under_load_and_come_together_again_and_miss_nothing() {
        static LOAD_PERCENT: AtomicU64 = AtomicU64::new(0);
        /// Each span has just the load that the test sets, however busy the machine is.
        fn cpu_us() -> u64 {
            clock::monotonic_us() * LOAD_PERCENT.load(Relaxed) / 100
        }
        let (workers, mut callers): (Vec<_>, Vec<_>) = (0..4).map(|_| echo()).unzip();
        let spawner = Spawner { batching_delay: Arc::default(), shutdown: Shutdown::new().0 };
        spawner.spawn_sharing("echo", workers, cpu_us).unwrap();
        for (percent, threads) in [(0, 1), (90, 4), (10, 1), (90, 4), (0, 1)] {
            LOAD_PERCENT.store(percent, Relaxed);
            let began = Instant::now();
            while callers.iter_mut().map(Caller::ask).collect::<std::collections::HashSet<_>>().len()
                != threads
            {
                assert!(began.elapsed() < Duration::from_secs(60), "not on {threads} threads at {percent}%");
                thread::sleep(Duration::from_micros(200));
            }
        }
    }
}

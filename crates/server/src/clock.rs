//! The machine's clocks, and sleeping by them more finely than `epoll` does.

use std::io;
use std::time::{Duration, Instant, SystemTime};

use skein_protocol::Now;

#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now() }
    }

    pub fn monotonic_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    pub fn now(&self) -> Now {
        let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Now { monotonic_us: self.monotonic_us(), wall_us: wall.as_micros() as u64 }
    }
}

/// Waits for events, for no longer than `timeout` and to within microseconds.
pub(crate) fn wait(poll: &mut mio::Poll, events: &mut mio::Events, timeout: Duration) -> io::Result<()> {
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
pub(crate) fn sharpen_timers() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::set_current_timer_slack(std::num::NonZero::new(1_000));
}

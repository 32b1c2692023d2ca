//! The life of a thread that waits on a poller: take a turn, and sleep until there is input or a timer is due.

use std::io;
use std::time::Duration;

use crate::node::Node;

/// Calls `turn` for ever. It is given what is ready, and says when it wants its next turn at the latest.
pub(crate) fn take(
    node: &Node,
    what: &str,
    mut poll: mio::Poll,
    mut turn: impl FnMut(&mio::Events) -> u64,
) -> ! {
    sharpen_timers();
    let mut events = mio::Events::with_capacity(1024);
    loop {
        let began_us = node.clock.monotonic_us();
        let wake_us = turn(&events);
        let now_us = began_us + node.note_if_slow(what, began_us);
        let timeout = Duration::from_micros(wake_us.saturating_sub(now_us));
        wait(&mut poll, &mut events, timeout).unwrap_or_else(|error| node.halt(error));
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

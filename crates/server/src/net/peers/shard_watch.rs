//! Telling a napping thread that its own shard has sent something, while the other links wait for its next turn.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use mio::unix::SourceFd;

use crate::net::socket::Socket;
use crate::worker::Token;

/// More than a shard has links, as a rule. The others' events would end the next nap.
const EVENTS: usize = 16;

/// A second poller for the links within the shard. It moves between threads with them.
///
/// Whatever it fails to show, the thread's own poller shows after the nap. So its errors only cost time.
pub(super) struct ShardWatch(Option<mio::Poll>);

impl ShardWatch {
    pub fn new() -> Self {
        Self(mio::Poll::new().ok())
    }

    /// Watches a socket until that is closed.
    pub fn add(&self, socket: &Socket, token: Token) {
        if let Some(poll) = &self.0 {
            let fd = socket.as_fd().as_raw_fd();
            let _ = poll.registry().register(&mut SourceFd(&fd), token.into(), mio::Interest::READABLE);
        }
    }

    /// What has come since the last call. It must be read in this turn, although the thread's own poller may not have shown it yet.
    pub fn take(&mut self) -> mio::Events {
        let mut events = mio::Events::with_capacity(EVENTS);
        self.0.iter_mut().for_each(|poll| _ = poll.poll(&mut events, Some(Duration::ZERO)));
        events
    }

    /// This is readable while there is something to take.
    pub fn fd(&self) -> Option<BorrowedFd<'_>> {
        self.0.as_ref().map(|poll| poll.registry().as_fd())
    }
}

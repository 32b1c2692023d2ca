//! Hanging up without destroying the last replies to [writes without a token](crate::tokenless).

use std::sync::Arc;

use super::Clients;
use crate::connection::Client;
use crate::host::Host;
use crate::socket::{READ_BYTES, Socket};

/// How long a client gets to send what it has had no room for.
const REFILL_US: u64 = 100_000;

/// A client that keeps sending, and does not read, is given up after so many of those waits.
const MAX_REFILLS: u32 = 30;

/// These take more than a kernel holds.
const MAX_READS: usize = 64;

pub(super) struct Lingering<S> {
    until_us: u64,
    socket: S,
    refills: u32,
    /// A node that is stopping waits for it.
    _counted: Arc<()>,
}

impl<S: Socket> Lingering<S> {
    /// A kernel goes on sending for a closed socket, even after the process has ended, unless that had unread input. So the
    /// input is thrown away first.
    fn stays(&mut self, now_us: u64, buffer: &mut [u8]) -> bool {
        if now_us >= self.until_us
            && self.refills < MAX_REFILLS
            && self.socket.progress().is_some_and(|progress| progress.acked < progress.written)
        {
            let earlier_bytes = self.socket.received_bytes();
            for _ in 0..MAX_READS {
                if !matches!(self.socket.read_up_to(READ_BYTES, buffer), Ok(Some([_, ..]))) {
                    break;
                }
            }
            if self.socket.received_bytes() > earlier_bytes {
                (self.until_us, self.refills) = (now_us + REFILL_US, self.refills + 1);
            }
        }
        now_us < self.until_us
    }
}

impl<H: Host> Clients<H> {
    /// Ends a connection whose replies have all been given to the kernel.
    pub(super) fn hang_up(&mut self, key: usize, now_us: u64) {
        let Client { mut socket, mut tokenless, close_by_us, _counted, .. } = self.clients.remove(key);
        tokenless.on_idle(now_us);
        // A client that has ended the connection itself sends no more.
        let is_unexpected = self.closing.is_some() || close_by_us.is_some();
        let until_us = tokenless.linger_until_us();
        if is_unexpected && now_us < until_us && self.host.shut_down(&mut socket).is_ok() {
            self.lingering.push(Lingering { until_us, socket, refills: 0, _counted });
        }
    }

    /// Closes the sockets that have lingered for long enough, and returns when the next one has.
    pub(super) fn close_lingering(&mut self, now_us: u64) -> u64 {
        self.lingering.retain_mut(|lingering| lingering.stays(now_us, &mut self.buffer));
        self.lingering.iter().map(|lingering| lingering.until_us).min().unwrap_or(u64::MAX)
    }
}

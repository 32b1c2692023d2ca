//! Hanging up without destroying the last replies to [writes without a token](crate::tokenless).

use std::sync::Arc;

use super::Clients;
use crate::connection::Client;
use crate::host::Host;

pub(super) struct Lingering<S> {
    until_us: u64,
    _socket: S,
    /// A node that is stopping waits for it.
    _counted: Arc<()>,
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
            self.lingering.push(Lingering { until_us, _socket: socket, _counted });
        }
    }

    /// Closes the sockets that have lingered for long enough, and returns when the next one has.
    pub(super) fn close_lingering(&mut self, now_us: u64) -> u64 {
        self.lingering.retain(|lingering| now_us < lingering.until_us);
        self.lingering.iter().map(|lingering| lingering.until_us).min().unwrap_or(u64::MAX)
    }
}

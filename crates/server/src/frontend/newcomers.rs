//! Admission control for new connections.
//!
//! Clients that time out, reconnect and resend can keep an overloaded node working only for connections that have closed.
//! So during an [overload](Overload), new connections are **parked**, unread, while enough others await their first answer.
//! The newest go first, because their clients still wait. While any is parked, the ports [accept](crate::net::preauth) no more.
//!
//! The clients of a failed shard must not keep out everybody else's. So nobody is parked without an overload, and requests
//! that need such a shard do not count.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use skein_frontend::Permit;
use skein_trust::Channel;

use crate::net::overload::Overload;
use crate::net::tcp_state;

/// During an overload, this many new connections may await their frontend or their first answer.
const MAX_AWAITED: usize = 64;

/// A connection that is closed after it has been parked for this long has timed out, and is dropped unread.
const STALE_US: u64 = 500_000;

/// One that is still open after this long is let in without room. Connections that were accepted earlier take permits
/// without limit, so they could otherwise keep the ports closed.
const MAX_PARKED_US: u64 = 1_000_000;

/// A connection that has passed its port's handshake.
pub(crate) struct Arrival {
    pub stream: Channel,
    /// A time before it reached this machine.
    pub opened_us: u64,
}

/// A connection that no frontend has yet.
pub(crate) struct Newcomer {
    pub arrival: Arrival,
    /// Unique on this node.
    pub serial: u64,
    pub arrived_us: u64,
    /// Counts it among the node's connections.
    pub counted: Arc<()>,
}

#[derive(Default)]
pub(super) struct Newcomers {
    parked: Mutex<Parked>,
    permits: Permit,
    pub overload: Overload,
}

#[derive(Default)]
struct Parked {
    /// The newest last.
    waiting: VecDeque<Newcomer>,
    sweep_us: u64,
}

impl Newcomer {
    fn has_timed_out(&self, now_us: u64) -> bool {
        now_us > self.arrived_us + STALE_US && tcp_state::is_closed(&self.arrival.stream.tcp)
    }
}

impl Newcomers {
    pub fn permit(&self) -> Permit {
        self.permits.clone()
    }

    pub fn park(&self, newcomer: Newcomer) {
        self.parked.lock().waiting.push_back(newcomer);
    }

    pub fn clear(&self) {
        let mut parked = self.parked.lock();
        parked.waiting.clear();
        self.overload.set_has_parked(false);
    }

    /// The next parked connection, if there is room for it or it has waited too long.
    pub fn admit(&self, now_us: u64) -> Option<(Newcomer, Permit)> {
        let Parked { waiting, sweep_us } = &mut *self.parked.lock();
        if now_us >= *sweep_us {
            *sweep_us = now_us + STALE_US;
            waiting.retain(|newcomer| !newcomer.has_timed_out(now_us));
        }
        if self.overload.lasts(now_us) && Arc::strong_count(&self.permits) > MAX_AWAITED {
            let is_overdue = |newcomer: &mut Newcomer| now_us > newcomer.arrived_us + MAX_PARKED_US;
            let oldest = std::iter::from_fn(|| waiting.pop_front_if(is_overdue))
                .find(|newcomer| !newcomer.has_timed_out(now_us));
            self.overload.set_has_parked(!waiting.is_empty());
            return Some((oldest?, self.permit()));
        }
        let newest =
            std::iter::from_fn(|| waiting.pop_back()).find(|newcomer| !newcomer.has_timed_out(now_us));
        if waiting.is_empty() {
            self.overload.set_has_parked(false);
        }
        Some((newest?, self.permit()))
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// An open bug: `journal/bugs/overload-keeps-new-connections-waiting.md`.
    #[test]
    #[should_panic(expected = "it is still parked")]
    fn a_new_connection_is_read_soon_during_an_overload() {
        let (newcomers, listener) = (Newcomers::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let _awaited = vec![newcomers.permit(); MAX_AWAITED];
        let stream =
            Channel { tcp: TcpStream::connect(listener.local_addr().unwrap()).unwrap(), cipher: None };
        let arrival = Arrival { stream, opened_us: 0 };
        newcomers.park(Newcomer { arrival, serial: 0, arrived_us: 0, counted: Arc::default() });
        newcomers.overload.note(500_000);
        assert!(newcomers.admit(500_000).is_some(), "it is still parked");
    }
}

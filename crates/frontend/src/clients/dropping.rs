//! Dropping the clients that [stall, do not log in](crate::eviction), or [hold too much](crate::memory).

use std::cmp::Reverse;

use super::Clients;
use crate::connection::Client;
use crate::eviction::{EvictionReason, Observation};
use crate::host::Host;
use crate::socket::Socket;

impl<H: Host> Clients<H> {
    /// Must be called after anything that may have changed a connection.
    pub(super) fn observe(&mut self, key: usize, now_us: u64) {
        let (memory_bytes, backlog_bytes) =
            (self.clients[key].memory_bytes(), self.clients[key].backlog_bytes());
        let Client { socket, session, activity, reservation, .. } = &mut self.clients[key];
        self.is_over_budget |= reservation.set(memory_bytes);
        let observation = Observation {
            sent_bytes: socket.sent_bytes(),
            has_backlog: backlog_bytes > 0,
            awaits_login: session.awaits_login(),
        };
        self.evictor.observe(activity, &observation, now_us);
    }

    pub(super) fn evict_due(&mut self, now_us: u64) {
        if now_us >= self.evictor.due_us() {
            let all = self.clients.iter().map(|(key, client)| (key, client.activity)).collect();
            self.evictor.round(all, now_us).into_iter().for_each(|(key, reason)| self.evict(key, reason));
            self.tickets.iter_mut().for_each(|(_, pending)| pending.release_permit_if_stuck(now_us));
            self.renew_watches(now_us);
            // The node may still be over its budget from an earlier turn.
            self.evict_largest();
        }
        // Once a turn has found that the largest clients are on other frontends, it does not search again.
        if std::mem::take(&mut self.is_over_budget) && !self.needs_other_frontends {
            self.evict_largest();
            self.needs_other_frontends = self.memory.is_over_budget();
        }
    }

    /// If the node is over its budget, evicts this frontend's share of the largest clients until there is room.
    pub fn evict_largest(&mut self) {
        if !self.memory.is_over_budget() {
            return;
        }
        let holders = self.clients.iter().map(|(key, client)| (Reverse(client.reservation.bytes()), key));
        let mut holders: Vec<_> = holders.collect();
        holders.sort_unstable();
        for (_, key) in holders {
            if self.memory.has_room() || !self.clients[key].reservation.is_among_largest() {
                break;
            }
            self.evict(key, EvictionReason::OverMemory);
        }
    }

    /// Closes the connections whose user, password or role has gone. A new role closes them too, since open blocks, waits
    /// and subscriptions have been permitted under the old one.
    pub fn drop_stale_logins(&mut self) {
        let node = self.host.node();
        self.clients.retain(|_, client| !client.session.has_stale_login(node));
    }

    /// Whether it has found, since the last call, that only other frontends can bring the node back under its budget.
    pub fn take_needs_other_frontends(&mut self) -> bool {
        std::mem::take(&mut self.needs_other_frontends)
    }

    fn evict(&mut self, key: usize, reason: EvictionReason) {
        reason.log();
        self.clients.remove(key);
        self.traffic.dropped += 1;
    }
}

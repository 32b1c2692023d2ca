//! Dropping the clients that [stall, do not log in](crate::door::eviction), or [hold too much](crate::door::memory).

use std::cmp::Reverse;

use super::{Client, Clients};
use crate::door::eviction::{Offence, Sighting};

impl Clients {
    /// Must follow whatever may have changed a connection.
    pub(super) fn observe(&mut self, key: usize, now_us: u64) {
        let held_bytes = self.clients[key].held_bytes();
        let Client { socket, session, conduct, holding, .. } = &mut self.clients[key];
        self.is_over_budget |= holding.set(held_bytes + socket.backlog_bytes());
        let sighting = Sighting {
            sent_bytes: socket.sent_bytes,
            has_backlog: socket.backlog_bytes() > 0,
            awaits_login: session.awaits_login(),
        };
        self.evictor.observe(conduct, &sighting, now_us);
    }

    pub(super) fn bounce(&mut self, now_us: u64) {
        if now_us >= self.evictor.due_us() {
            let all = self.clients.iter().map(|(key, client)| (key, client.conduct)).collect();
            self.evictor.round(all, now_us).into_iter().for_each(|(key, offence)| self.evict(key, offence));
            // The largest holder may have been between two doors when they last looked.
            self.drop_hoarders();
        }
        // One look in a turn is enough to find that the largest holders are elsewhere.
        if std::mem::take(&mut self.is_over_budget) && !self.needs_other_doors {
            self.drop_hoarders();
            self.needs_other_doors = self.node.doors.memory.is_over_budget();
        }
    }

    /// If clients hold too much, drops those of this door that are among the node's largest holders, until there is room.
    pub fn drop_hoarders(&mut self) {
        if !self.node.doors.memory.is_over_budget() {
            return;
        }
        let holders = self.clients.iter().map(|(key, client)| (Reverse(client.holding.bytes()), key));
        let mut holders: Vec<_> = holders.collect();
        holders.sort_unstable();
        for (_, key) in holders {
            if self.node.doors.memory.has_room() || !self.clients[key].holding.is_among_largest() {
                break;
            }
            self.evict(key, Offence::Hoarding);
        }
    }

    /// Whether it has found, since the last call, that clients hold too much and that only other doors can change that.
    pub fn take_needs_other_doors(&mut self) -> bool {
        std::mem::take(&mut self.needs_other_doors)
    }

    fn evict(&mut self, key: usize, offence: Offence) {
        offence.log();
        self.clients.remove(key);
        self.traffic.dropped += 1;
    }
}

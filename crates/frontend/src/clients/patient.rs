//! The connections on databases 1 to 15, whose [patient](skein_commands::Patience) requests wait and are not refused.
//!
//! Their sessions keep what was refused. This says when to send it again, and stays in [contact](crate::stamps) with their clients
//! meanwhile. Whether a write may still start is decided by its stamp, as for any other.

use skein_protocol::Refusal;
use slab::Slab;

use super::{ClientId, Pending};
use crate::connection::Client;
use crate::socket::Socket;

/// They are looked at this often.
const ROUND_US: u64 = 50_000;

/// Keepalives begin once a client has waited this long for a reply.
const QUIET_US: u64 = 200_000;

/// The pause before a resend is a quarter of the wait so far, up to this.
const MAX_PAUSE_US: u64 = 400_000;

/// A node that is not ready says so more often than this.
const NOT_READY_US: u64 = 500_000;

#[derive(Default)]
pub(super) struct PatientClients {
    all: Vec<Patient>,
    round_us: u64,
    /// Until then, those that have waited for `patience_us` are sent to another node.
    not_ready_until_us: u64,
    patience_us: u64,
}

struct Patient {
    id: ClientId,
    /// When it began to wait.
    since_us: u64,
    resend_us: u64,
}

impl Pending {
    /// Whether a later attempt could fare better, with no change but the end of a fault or a crowd.
    pub(super) fn is_worth_resending(&self, refusal: Refusal, now_us: u64) -> bool {
        use Refusal::*;
        let is_passing = match refusal {
            Recovering | Overloaded | Unreachable(_) | Blocked | Outdated | Late | Damaged(_) => true,
            NoSnapshot | DiskFull(_) | DiskTooSmall(_) | Malformed | OutcomeLost => false,
        };
        is_passing && self.guards_lapse_us.is_none_or(|at_us| now_us < at_us)
    }
}

impl PatientClients {
    pub fn due_us(&self) -> u64 {
        if self.all.is_empty() { u64::MAX } else { self.round_us }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn on_not_ready(&mut self, patience_us: u64, now_us: u64) {
        (self.patience_us, self.not_ready_until_us) = (patience_us, now_us + NOT_READY_US);
    }

    /// Must be called after a connection has been served.
    pub fn on_served(&mut self, key: usize, client: &mut Client<impl Socket>, now_us: u64) {
        if client.waits_patiently() && !std::mem::replace(&mut client.is_patient, true) {
            self.all.push(Patient { id: (key, client.serial), since_us: now_us, resend_us: now_us });
        }
    }

    /// Looks at all of them, if that is due. Returns the keys of those that must be polled.
    pub fn round(
        &mut self,
        clients: &mut Slab<Client<impl Socket>>,
        is_stopping: bool,
        [polled_us, now_us]: [u64; 2],
    ) -> Vec<usize> {
        let mut resending = Vec::new();
        if now_us < self.due_us() {
            return resending;
        }
        self.round_us = now_us + ROUND_US;
        self.all.retain_mut(|Patient { id: (key, serial), since_us, resend_us }| {
            let Some(client) = clients.get_mut(*key).filter(|client| client.serial == *serial) else {
                return false;
            };
            let waited_us = now_us.saturating_sub(client.replied_us().max(*since_us));
            client.is_patient = client.waits_patiently();
            client.on_polled(polled_us);
            client.keep_in_contact(client.is_patient && waited_us >= QUIET_US, now_us);
            if now_us >= *resend_us && client.session.patience.resend_refused() {
                // After a lost connection a library tries another node, where a refusal would fail its job.
                let must_leave =
                    is_stopping || (now_us < self.not_ready_until_us && waited_us >= self.patience_us);
                if must_leave && !client.tokenless.could_be_repeated() {
                    clients.remove(*key);
                    return false;
                }
                if must_leave || client.has_gone() {
                    client.session.patience.end();
                }
                *resend_us = now_us + (waited_us / 4).min(MAX_PAUSE_US);
                resending.push(*key);
            }
            client.is_patient
        });
        resending
    }
}

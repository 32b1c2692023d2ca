//! Disconnects the clients of a node that is not ready, so that they reconnect to one that is.
//!
//! A client is disconnected only once the node has failed it: by refusing a request, or by keeping one waiting. A node whose
//! own shard is down can still serve the other shards' keys, and an operator's tools can always connect. To a client this
//! is a network fault, so it resolves what was in flight with its tokens. One that has [writes without a token](crate::tokenless)
//! cannot, and gets their answers first.
//!
//! A [patient](super::patient) request is meant to wait through an outage, so it counts as failed only if the fault seems to be
//! the node's own: no shard is down, or all are. If a token beside it is refused, the connection is closed only once it is idle.

use skein_commands::RequestId;
use skein_commands::script::ScriptHost;

use super::Clients;
use crate::host::Host;

/// Every request that can be refused has been by then, so one that is older may wait for as long as the node is cut off.
const MAX_WAIT_US: u64 = 1_000_000;

/// The same for a patient request in a cluster of one shard, where being cut off looks just like an outage.
const MAX_DOUBTFUL_WAIT_US: u64 = 30_000_000;

/// A connection that is to be closed gets this long to become idle. Then nothing more is read from it.
const GRACE_US: u64 = 500_000;

/// An older refusal does not count against a connection.
const REFUSAL_MEMORY_US: u64 = 500_000;

impl<H: Host> Clients<H> {
    /// Called several times a second while the node is not ready.
    pub fn on_not_ready(&mut self, now_us: u64) {
        if !self.patient.is_empty() {
            self.host.check_shards();
        }
        let shards = Vec::from_iter(self.host.node().slot_map().active());
        let patience_us = match shards.iter().filter(|shard| self.failed_shards.contains(shard)).count() {
            1 if shards.len() == 1 => MAX_DOUBTFUL_WAIT_US,
            failed if failed == 0 || failed == shards.len() => MAX_WAIT_US,
            _ => u64::MAX,
        };
        self.patient.on_not_ready(patience_us, now_us);
        let overdue = self.tickets.iter().filter(|(_, pending)| now_us > pending.arrived_us + MAX_WAIT_US);
        let overdue = overdue.filter(|(_, pending)| pending.request_id != RequestId::RENEWAL);
        for (id, request, since_us) in
            Vec::from_iter(overdue.map(|(_, it)| (it.client, it.request_id, it.arrived_us)))
        {
            let Some(client) = self.find(id) else { continue };
            let may_wait = client.session.patience.covers(request) && now_us - since_us < patience_us;
            if !may_wait && !client.tokenless.could_be_repeated() {
                self.clients.remove(id.0);
            }
        }
        for key in self.clients.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            // A blocked command tries again, to find out whether the node can still serve it.
            if self.clients[key].wait.as_ref().is_some_and(|wait| now_us > wait.since_us + MAX_WAIT_US) {
                self.on_woken(self.clients[key].serial);
            }
            let client = &mut self.clients[key];
            if client.refused_us.is_some_and(|refused_us| now_us < refused_us + REFUSAL_MEMORY_US) {
                let is_due = now_us >= *client.close_by_us.get_or_insert(now_us + GRACE_US);
                if is_due && !client.session.patience.applies() && client.tokenless.try_to_end(now_us) {
                    client.end_input();
                }
                self.poll_soon(key);
            }
        }
    }
}

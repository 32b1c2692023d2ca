//! A frontend's part in `CLIENT LIST`, `CLIENT KILL` and `SLOWLOG`.

use skein_commands::script::ScriptHost;
use skein_commands::{ClientAction, ClientFilter, ClientRow, NodeInfo, SLOW_US, SlowRequest};
use skein_data::Blob;

use super::{Clients, Pending};
use crate::host::Host;
use crate::socket::Socket;

/// Under overload every request is slow. So a frontend logs at most one in this time.
const LOGGING_GAP_US: u64 = 1_000;

/// As in Redis.
const LOGGED_KEY_BYTES: usize = 128;

impl<H: Host> Clients<H> {
    /// Its connections that pass the filter. Its action is done to them.
    pub fn survey(&mut self, filter: &ClientFilter, now_us: u64) -> Vec<ClientRow> {
        let rows = self.clients.iter().filter(|(_, client)| filter.may_pass(client.serial));
        let rows = rows.map(|(key, client)| (key, client.row(now_us)));
        let found = Vec::from_iter(rows.filter(|(_, row)| filter.passes(row)));
        let done =
            found.into_iter().filter(|&(key, _)| filter.action.is_none_or(|action| self.act_on(key, action)));
        done.map(|(_, row)| row).collect()
    }

    fn act_on(&mut self, key: usize, action: ClientAction) -> bool {
        let (serial, client) = (self.clients[key].serial, &mut self.clients[key]);
        match action {
            ClientAction::Kill { asker } if asker == serial => client.end_input(),
            ClientAction::Kill { .. } => drop(self.clients.remove(key)),
            // An attempt that is under way may yet take something.
            ClientAction::Unblock { .. }
                if client.wait.as_ref().is_none_or(|wait| wait.request.is_none()) =>
            {
                return false;
            }
            ClientAction::Unblock { with_error } => {
                client.session.unblock(with_error);
                self.on_woken(serial);
            }
        }
        true
    }

    #[inline]
    pub(super) fn log_if_slow(&mut self, pending: &Pending, now_us: u64) {
        let Some(client) = self.find(pending.client) else { return };
        let began_us = client.session.script_began_us(pending.request_id).unwrap_or(pending.arrived_us);
        if now_us >= (began_us + SLOW_US).max(self.next_slow_us) {
            self.next_slow_us = now_us + LOGGING_GAP_US;
            self.log_slow(pending, now_us - began_us);
        }
    }

    #[cold]
    fn log_slow(&self, pending: &Pending, took_us: u64) {
        let (client, node) = (&self.clients[pending.client.0], self.host.node());
        let Some(log) = node.slow_log() else { return };
        let key = pending.transaction.as_ref().and_then(|request| request.first_key());
        log.add(SlowRequest {
            unix_us: node.unix_us(),
            took_us,
            command: client.session.command_of(pending.request_id),
            key: key.map(|name| Blob::new(&name[..name.len().min(LOGGED_KEY_BYTES)])),
            address: client.socket.addresses().map(|(address, _)| address.to_string()).unwrap_or_default(),
            name: client.session.name(),
        });
    }
}

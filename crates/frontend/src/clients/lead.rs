//! Tells the clients that have asked for it when the node begins or ceases to lead.
//!
//! A former leader goes on serving by way of its successor, two message delays slower. It has often given way because its machine is
//! slow, so its clients should not wait for their next health check to leave it. An idle frontend finds out with its next request.

use skein_commands::{NodeInfo, tell_of_lead};

use super::Clients;
use crate::host::Host;

pub(super) fn tell_of_change<H: Host>(frontend: &mut Clients<H>) {
    let Clients { host, clients, leads, .. } = frontend;
    if std::mem::replace(leads, host.node().leads()) == *leads {
        return;
    }
    let told =
        clients.iter_mut().filter_map(|(key, it)| tell_of_lead(&mut it.session, host.node()).then_some(key));
    Vec::from_iter(told).into_iter().for_each(|key| frontend.flush_soon(key));
}

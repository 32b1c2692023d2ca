//! [Warms](Warm) what a frontend is about to use.

use skein_data::{Answer, Warm};
use skein_protocol::{Prepared, Term, Ticket};

use super::{Clients, Pending, Reply};
use crate::connection::Client;
use crate::host::Host;

/// What this many replies touch fits in the first-level cache.
const BATCH_REPLIES: usize = 12;

/// The same for connections with input.
pub(super) const BATCH_CONNECTIONS: usize = 8;

impl<H: Host> Clients<H> {
    /// As [`reply`](Self::reply) for each. With a `term`, they are [unconfirmed](skein_protocol::Effect::ReplyUnconfirmed).
    pub fn reply_all(&mut self, replies: Vec<(Ticket, Reply)>, term: Option<Term>, now_us: u64) {
        let mut replies = replies.into_iter();
        while replies.len() > 0 {
            self.warm(&replies.as_slice()[..replies.len().min(BATCH_REPLIES)]);
            for (ticket, reply) in replies.by_ref().take(BATCH_REPLIES) {
                if let (Some(term), &Pending { client, request_id, .. }) =
                    (term, &self.tickets[ticket as usize])
                    && let Some(client) = self.find(client)
                {
                    client.session.leave_unconfirmed(request_id, term.0);
                }
                self.reply(ticket, reply, now_us);
            }
        }
    }

    /// Warms the next batch of connections that wait in `queue`.
    pub(super) fn warm_input(&self, queue: usize) {
        let keys = self.to_poll[queue].iter().take(BATCH_CONNECTIONS);
        let clients = keys.filter_map(|&key| self.clients.get(key));
        clients.clone().for_each(Client::warm);
        for depth in 0..2 {
            clients.clone().for_each(|client| client.warm_for_input(depth));
        }
    }

    fn warm(&self, replies: &[(Ticket, Reply)]) {
        for (ticket, reply) in replies {
            Warm::ToWrite.value(&self.tickets[*ticket as usize]);
            if let Ok(Answer::Committed(outputs)) = reply {
                Warm::ToWrite.value(&outputs[..]);
            }
        }
        let mut last_key = None;
        for depth in 0..Prepared::DEPTHS {
            for pending in replies.iter().map(|(ticket, _)| &self.tickets[*ticket as usize]) {
                pending.transaction.iter().for_each(|request| request.warm(Warm::ToWrite, depth));
                let key = pending.client.0;
                match (self.clients.get(key), depth) {
                    (Some(client), 0) if last_key.replace(key) != Some(key) => client.warm(),
                    (Some(client), 1 | 2) => client.session.warm_for_answer(pending.request_id, depth - 1),
                    _ => {}
                }
            }
        }
    }
}

/// Warms the connection whose delayed output is next. That goes on during the system call for the present one.
pub(super) fn warm_delayed_output<H: Host>(frontend: &Clients<H>, now_us: u64) {
    if let Some(((key, _), bytes)) = frontend.delayed_output.peek(now_us) {
        frontend.clients.get(*key).into_iter().for_each(Client::warm);
        Warm::ToRead.value(&bytes[..]);
    }
}

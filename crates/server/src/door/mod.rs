//! The thread that talks to clients.
//!
//! A busy shard's limit is its leader's event loop, so all that can be done before a request reaches the replica is
//! done here: the system calls, the parsing, fetching its keys into memory, and refusing it if there is no room.

mod admission;
mod bouncer;
mod clients;

use std::io;
use std::sync::{Arc, mpsc};

use skein_data::Answer;
use skein_protocol::{Prepared, Refusal, Ticket};
use skein_trust::Channel;

pub(crate) use self::admission::Admission;
pub(crate) use self::clients::ClientTraffic;
use self::clients::Clients;
use crate::disk::Warmer;
use crate::insight::hot_keys::Sampler;
use crate::net::Token;
use crate::node::Node;
use crate::turns;

/// News for the door.
pub(crate) enum DoorMail {
    Accepted(Channel),
    Replies(Vec<(Ticket, Result<Answer, Refusal>)>),
    /// The node's readings now show what the shards said about their leaders.
    Surveyed,
    /// The node is stopping.
    Close(Closing),
}

/// When a stopping node hangs up on a client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Closing {
    /// Once it waits for no answer, and is in no `MULTI` or `WATCH`.
    WhenIdle,
    /// Once it has the answers to what it has sent so far. Nothing more is read.
    WhenAnswered,
}

pub(crate) struct Door {
    node: Arc<Node>,
    clients: Clients,
    sampler: Sampler,
    warmer: Warmer,
    mail: mpsc::Receiver<DoorMail>,
}

impl Door {
    pub fn new(
        node: Arc<Node>,
        warmer: Warmer,
        registry: &mio::Registry,
        mail: mpsc::Receiver<DoorMail>,
    ) -> io::Result<Self> {
        let clients = Clients::new(node.clone(), registry.try_clone()?);
        Ok(Self { node, clients, sampler: Sampler::default(), warmer, mail })
    }

    pub fn run(mut self, poll: mio::Poll) {
        turns::take(&self.node.clone(), "a turn of the door", poll, |events| self.turn(events));
    }

    /// Takes all input and gives out all output. Returns when to do so again.
    fn turn(&mut self, events: &mio::Events) -> u64 {
        for event in events {
            if let Token::Socket(key) = event.token().into() {
                self.clients.on_ready(key, event);
            }
        }
        let now_us = self.node.clock.monotonic_us();
        while let Ok(mail) = self.mail.try_recv() {
            match mail {
                DoorMail::Accepted(stream) => self.clients.adopt(stream),
                DoorMail::Replies(replies) => {
                    replies
                        .into_iter()
                        .for_each(|(ticket, answer)| self.clients.reply(ticket, answer, now_us));
                }
                DoorMail::Close(closing) => self.clients.close(closing),
                DoorMail::Surveyed => self.clients.on_surveyed(),
            }
        }
        let now_us = self.node.clock.monotonic_us();
        let mut requests = self.clients.receive(now_us);
        if !requests.is_empty() {
            for (_, transaction) in requests.iter().filter(|_| self.sampler.picks()) {
                self.node.key_samples.note(transaction, self.node.config.slot_map(), now_us);
            }
            let room = self.node.admission.room(now_us);
            for (ticket, _) in requests.extract_if(.., |(_, transaction)| !room.admits(transaction)) {
                self.clients.reply(ticket, Err(Refusal::Overloaded), now_us);
            }
            let slots = self.node.config.slot_map();
            let prepare = |(ticket, transaction)| {
                let prepared = Prepared::new(transaction, &slots);
                self.clients.keep(ticket, prepared.clone());
                (ticket, prepared)
            };
            self.warmer.pass_requests(requests.into_iter().map(prepare).collect());
        }
        let wake_us = self.clients.flush(self.node.clock.monotonic_us());
        *self.node.client_traffic.lock() = self.clients.traffic();
        wake_us
    }
}

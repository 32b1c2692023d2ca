//! A frontend's turn: read the sockets, pass the requests on to the replica, and write the replies.

use std::sync::Arc;

use skein_commands::script::Attempt;
use skein_disk::Prefetcher;
use skein_protocol::{Prepared, Refusal, Ticket};

use super::clients::Clients;
use super::frontends::Frontends;
use super::mail::FrontendMail;
use super::session_host::SessionHost;
use crate::clock;
use crate::replica_handle::ReplicaHandle;
use crate::stats::hot_keys::Sampler;
use crate::worker::{BatchingDelay, Inbox, Token, Worker};

/// What a frontend uses of the rest of the node.
#[derive(Clone)]
pub(crate) struct Handles {
    pub host: Arc<SessionHost>,
    pub frontends: Arc<Frontends>,
    pub replica: Arc<ReplicaHandle>,
    pub prefetcher: Prefetcher,
    pub batching_delay: Arc<BatchingDelay>,
}

pub(crate) struct Frontend {
    number: usize,
    handles: Handles,
    clients: Clients,
    sampler: Sampler,
    inbox: Inbox<FrontendMail>,
}

impl Worker for Frontend {
    fn turn(&mut self, events: &mio::Events) -> u64 {
        for event in events {
            if let Token::Client(key) = event.token().into() {
                self.clients.on_ready(key, event);
            }
        }
        self.serve()
    }

    fn has_mail(&self) -> bool {
        self.inbox.has_mail()
    }
}

impl Frontend {
    pub fn new(number: usize, handles: Handles, registry: mio::Registry, inbox: Inbox<FrontendMail>) -> Self {
        let Handles { host, frontends, replica, .. } = handles.clone();
        let clients = Clients::new(number, host, frontends, replica.mailbox.clone(), registry);
        Self { number, handles, clients, sampler: Sampler::default(), inbox }
    }

    /// Handles its mail, reads the sockets that are ready, and writes the replies. Returns when to do so again.
    pub fn serve(&mut self) -> u64 {
        let now_us = clock::monotonic_us();
        for mail in self.inbox.take() {
            self.open(mail, now_us);
        }
        let now_us = clock::monotonic_us();
        let requests = self.clients.receive(now_us);
        if !requests.is_empty() {
            self.pass_on(requests, now_us);
        }
        let wake_us = self.clients.flush(clock::monotonic_us());

        let Handles { frontends, batching_delay, .. } = &self.handles;
        if self.clients.take_needs_other_frontends() {
            frontends.on_over_budget(self.number);
        }
        *frontends.traffic[self.number].lock() = self.clients.traffic();
        batching_delay.report(self.clients.take_progress());
        wake_us
    }

    fn open(&mut self, mail: FrontendMail, now_us: u64) {
        let clients = &mut self.clients;
        match mail {
            FrontendMail::Accepted(stream, serial) => clients.adopt(stream, serial),
            FrontendMail::Replies(replies) => {
                replies.into_iter().for_each(|(ticket, reply)| clients.reply(ticket, reply, now_us));
            }
            FrontendMail::SlowScript(ticket, completion) => clients.finish(ticket, completion, now_us),
            FrontendMail::Close(closing) => clients.close(closing),
            FrontendMail::OverBudget => clients.evict_largest(),
            FrontendMail::LeadersFound => clients.on_leaders_found(),
        }
    }

    fn pass_on(&mut self, requests: Vec<(Ticket, Attempt)>, now_us: u64) {
        for (_, Attempt { transaction, .. }) in requests.iter().filter(|_| self.sampler.picks()) {
            self.handles.host.stats.key_samples.note(
                transaction,
                self.handles.host.membership.config.slot_map(),
                now_us,
            );
        }
        let slots = self.handles.host.membership.config.slot_map();
        let prepare = |(ticket, Attempt { transaction, program })| {
            let mut prepared = Prepared::new(transaction, &slots);
            program.into_iter().for_each(|program| prepared.attach_program(program));
            self.clients.classify(ticket, &mut prepared, now_us);
            self.clients.keep(ticket, prepared.clone());
            (ticket, prepared)
        };
        let mut requests = requests.into_iter().map(prepare).collect();
        let refused = self.handles.replica.admission.lock().refuse(&mut requests, now_us);
        for (ticket, _) in refused {
            self.clients.reply(ticket, Err(Refusal::Overloaded), now_us);
        }
        requests.iter().for_each(|(_, request)| request.encode());
        self.handles.prefetcher.pass_requests(requests);
    }
}

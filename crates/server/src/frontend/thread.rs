//! A frontend's turn: read the sockets, pass the requests on to the replica, and write the replies.

use std::sync::Arc;

use skein_commands::script::Attempt;
use skein_disk::Prefetcher;
use skein_protocol::{Prepared, Refusal, Ticket};

use super::clients::{Clients, Queue};
use super::frontends::Frontends;
use super::mail::FrontendMail;
use super::session_host::SessionHost;
use crate::clock;
use crate::replica_handle::ReplicaHandle;
use crate::stats::hot_keys::Sampler;
use crate::worker::{Inbox, Token, Worker};

/// A frontend takes a turn this often even if it is idle, so that a longer gap shows a stall.
const TICK_US: u64 = 250_000;

/// What a frontend uses of the rest of the node.
#[derive(Clone)]
pub(crate) struct Handles {
    pub host: Arc<SessionHost>,
    pub frontends: Arc<Frontends>,
    pub replica: Arc<ReplicaHandle>,
    pub prefetcher: Prefetcher,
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
        self.clients.note_time(now_us);
        for mail in self.inbox.take() {
            self.open(mail, now_us);
        }
        let mut wake_us = u64::MAX;
        // The quiet connections' requests and replies go out before any work for the busy ones begins.
        for queue in [Queue::Quiet, Queue::Busy] {
            let now_us = clock::monotonic_us();
            self.clients.note_time(now_us);
            let requests = self.clients.receive(queue, now_us);
            if !requests.is_empty() {
                self.pass_on(requests, now_us);
            }
            wake_us = self.clients.flush(clock::monotonic_us());
        }

        let frontends = &self.handles.frontends;
        frontends.admit_parked(clock::monotonic_us());
        if self.clients.take_needs_other_frontends() {
            frontends.on_over_budget(self.number);
        }
        *frontends.traffic[self.number].lock() = self.clients.traffic();
        wake_us.min(now_us + TICK_US)
    }

    fn open(&mut self, mail: FrontendMail, now_us: u64) {
        let clients = &mut self.clients;
        match mail {
            FrontendMail::Accepted(newcomer, permit) => clients.adopt(*newcomer, permit),
            FrontendMail::Replies(replies) => {
                replies.into_iter().for_each(|(ticket, reply)| clients.reply(ticket, reply, now_us));
            }
            FrontendMail::SlowScript(ticket, completion) => clients.finish(ticket, completion, now_us),
            FrontendMail::Close(closing) => clients.close(closing),
            FrontendMail::NotReady { is_draining } => clients.on_not_ready(is_draining, now_us),
            FrontendMail::Failed(shards) => clients.on_failed(shards),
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
        let prepare = |(ticket, Attempt { transaction, program, script_run })| {
            let mut prepared = Prepared::new(transaction, &slots);
            program.into_iter().for_each(|program| prepared.attach_program(program));
            prepared.set_script_run(script_run);
            self.clients.classify(ticket, &mut prepared, now_us);
            self.clients.take_up(ticket, &mut prepared, now_us).then_some((ticket, prepared))
        };
        let mut requests = requests.into_iter().filter_map(prepare).collect();
        let refused = self.handles.replica.admission.lock().refuse(&mut requests, now_us);
        for (ticket, _) in refused {
            self.clients.reply(ticket, Err(Refusal::Overloaded), now_us);
        }
        requests.iter().for_each(|(_, request)| request.encode());
        self.handles.prefetcher.pass_requests(requests);
    }
}

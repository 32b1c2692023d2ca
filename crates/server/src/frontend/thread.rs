//! A frontend's thread: its events, its mail, and its way to the replica.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use skein_commands::script::{Attempt, ScriptHost};
use skein_commands::{NodeInfo, SlowScript, Survey};
use skein_data::Walk;
use skein_disk::Prefetcher;
use skein_frontend::{Accepted, Clients, Completion, Host, Permit, Reply, Settings, WaitChange};
use skein_protocol::{Command, Ticket};

use super::frontends::{Frontends, split_ticket, ticket};
use super::mail::FrontendMail;
use super::newcomers::{Arrival, Newcomer};
use super::session_host::SessionHost;
use crate::clock;
use crate::net::socket::Socket;
use crate::net::{open_files, tcp_state};
use crate::replica_handle::{Mail, ReplicaHandle};
use crate::stats::hot_keys::Sampler;
use crate::worker::{Call, Inbox, Token, Worker};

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
    clients: Clients<FrontendHost>,
    inbox: Inbox<FrontendMail>,
}

/// The node, as one frontend's connections see it.
pub(super) struct FrontendHost {
    number: usize,
    sessions: Arc<SessionHost>,
    frontends: Arc<Frontends>,
    registry: mio::Registry,
    sampler: Sampler,
}

impl Host for FrontendHost {
    type Socket = Socket;

    fn node(&self) -> &impl NodeInfo {
        &*self.sessions
    }

    fn cut_sites(&self) -> u32 {
        self.sessions.membership.site_links.cuts()
    }

    fn connections(&self) -> usize {
        self.frontends.connections()
    }

    fn permit(&self) -> Permit {
        self.frontends.newcomers.permit()
    }

    fn note_overload(&mut self, now_us: u64) {
        self.frontends.overload().note(now_us);
    }

    fn observe(&mut self, _: Ticket, attempt: &Attempt, now_us: u64) {
        let (samples, slots) = (&self.sessions.stats.key_samples, self.sessions.slot_map());
        samples.note(&mut self.sampler, &attempt.transaction, slots, now_us);
    }

    fn ticket_in_node(&self, request: Ticket) -> Ticket {
        ticket(self.number, request)
    }

    fn pass_to_other_frontends(&mut self, mut replies: Vec<(Ticket, Reply)>) -> Vec<(Ticket, Reply)> {
        self.frontends.answer(replies.extract_if(.., |(it, _)| split_ticket(*it).0 != self.number).collect());
        replies.into_iter().map(|(it, reply)| (split_ticket(it).1, reply)).collect()
    }

    fn run_slow(&mut self, request: Ticket, script: Box<SlowScript>) {
        self.frontends.run_slow(ticket(self.number, request), script, &self.sessions);
    }

    fn find_leaders(&mut self) {
        self.sessions.replica.mailbox.post(Mail::FindLeaders);
    }

    fn check_shards(&mut self) {
        self.sessions.replica.mailbox.post(Mail::Command(Command::CheckShards));
    }

    fn survey(&mut self, request: Ticket, survey: Survey) {
        let (ticket, frontends, counts) =
            (ticket(self.number, request), self.frontends.clone(), self.sessions.key_counts.clone());
        self.sessions.runtime.spawn(async move {
            let mut found = Vec::new();
            match survey {
                Survey::Keys { patience_us } => counts.refresh(Duration::from_micros(patience_us)).await,
                Survey::Clients(filter) => found = frontends.survey(filter).await,
            }
            frontends.finish(ticket, Completion::Surveyed(found));
        });
    }

    fn stop_walk(&mut self, rest: Walk) {
        self.sessions.replica.mailbox.post(Mail::Command(Command::WalkStopped(rest)));
    }

    fn wait(&mut self, changes: Vec<WaitChange>) {
        self.sessions.replica.mailbox.post(Mail::Waits(changes));
    }

    fn listen(&mut self, serial: u64, slots: Vec<std::ops::RangeInclusive<u16>>) {
        self.sessions.replica.mailbox.post(Mail::Listen(serial, slots));
    }

    fn count_subscribers(&mut self, waiting: Option<(u64, Vec<std::ops::RangeInclusive<u16>>)>) {
        self.sessions.replica.mailbox.post(Mail::CountSubscribers(waiting));
    }

    fn shut_down(&mut self, socket: &mut Socket) -> io::Result<()> {
        socket.shut_down(&self.registry)
    }
}

impl FrontendHost {
    pub fn new(
        number: usize,
        sessions: Arc<SessionHost>,
        frontends: Arc<Frontends>,
        registry: mio::Registry,
    ) -> Self {
        Self { number, sessions, frontends, registry, sampler: Sampler::default() }
    }

    /// Registers a connection with the poller under `key`, and gives it a session.
    pub fn accept(&self, newcomer: Newcomer, permit: Permit, key: usize) -> io::Result<Accepted<Socket>> {
        let Newcomer { arrival: Arrival { stream, opened_us }, serial, counted, .. } = newcomer;
        let caller = skein_commands::Caller { id: serial, address: stream.tcp.peer_addr().ok() };
        let session = self.sessions.open_session(caller, stream.tcp.local_addr().ok());
        let is_behind_proxy = self.sessions.membership.config.behind_proxy;
        let mut socket = Socket::new(stream, &self.registry, Token::Client(key), serial)?;
        let sites = &self.sessions.membership.config.sites;
        if !sites.is_empty() {
            socket.site = socket.addresses().map_or(0, |(client, _)| sites.number_of_client(client.ip()));
        }
        socket.hung_up = tcp_state::is_closed(&socket);
        Ok(Accepted { socket, session, serial, opened_us, is_behind_proxy, permit, counted })
    }
}

impl Worker for Frontend {
    fn turn(&mut self, events: &mio::Events, polled_us: u64) -> u64 {
        for event in events {
            if let Token::Client(key) = event.token().into() {
                self.clients.on_ready(key, |socket| socket.on_ready(event));
            }
        }
        self.clients.on_polled(polled_us);
        self.serve()
    }

    fn has_mail(&self) -> bool {
        self.inbox.has_mail()
    }
}

impl Frontend {
    pub fn new(number: usize, handles: Handles, registry: mio::Registry, inbox: Inbox<FrontendMail>) -> Self {
        let Handles { host, frontends, .. } = handles.clone();
        let settings = Settings {
            delays: host.membership.site_links.delays.clone(),
            max_unauthenticated: open_files::shares().unauthenticated.div_ceil(frontends.count()),
            memory: frontends.memory.clone(),
        };
        let clients = Clients::new(
            FrontendHost::new(number, host.with_slots(&host.slots), frontends, registry),
            settings,
        );
        Self { number, handles, clients, inbox }
    }

    /// Handles its mail, reads the sockets that are ready, and writes the replies. Returns when to do so again.
    pub fn serve(&mut self) -> u64 {
        let now_us = clock::monotonic_us();
        for mail in self.inbox.take() {
            self.open(mail, now_us);
        }
        let Handles { frontends, replica, prefetcher, .. } = &self.handles;
        let wake_us = self.clients.turn(clock::monotonic_us, |mut requests, now_us| {
            requests.iter_mut().for_each(|(request, _)| *request = ticket(self.number, *request));
            let refused = replica.admission.lock().refuse(&mut requests, now_us);
            requests.iter().for_each(|(_, request)| request.encode());
            prefetcher.pass_requests(requests);
            replica.mailbox.call(Call::Batch);
            refused.into_iter().map(|(ticket, _)| split_ticket(ticket).1).collect()
        });

        frontends.admit_parked(clock::monotonic_us());
        if self.clients.take_needs_other_frontends() {
            frontends.on_over_budget(self.number);
        }
        *frontends.traffic[self.number].lock() = self.clients.traffic();
        wake_us
    }

    fn open(&mut self, mail: FrontendMail, now_us: u64) {
        let clients = &mut self.clients;
        match mail {
            FrontendMail::Accepted(newcomer, permit) => {
                let key = clients.vacant_key();
                if let Ok(accepted) = clients.host().accept(*newcomer, permit, key) {
                    clients.adopt(accepted, now_us);
                }
            }
            FrontendMail::Replies(mut replies, term) => {
                replies.iter_mut().for_each(|(ticket, _)| *ticket = split_ticket(*ticket).1);
                clients.reply_all(replies, term, now_us);
            }
            FrontendMail::Survey(filter, reply) => _ = reply.send(clients.survey(&filter, now_us)),
            FrontendMail::Finished(ticket, completion) => {
                clients.finish(split_ticket(ticket).1, completion, now_us)
            }
            FrontendMail::Heard(heard) => clients.on_heard(heard),
            FrontendMail::Woken(waiter) => clients.on_woken(waiter),
            FrontendMail::Close(closing) => clients.close(closing),
            FrontendMail::StopClosing => clients.stop_closing(),
            FrontendMail::NotReady => clients.on_not_ready(now_us),
            FrontendMail::Failed(shards) => clients.on_failed(shards),
            FrontendMail::Slots(slots) => clients.host().sessions = self.handles.host.with_slots(&slots),
            FrontendMail::UsersReloaded => clients.drop_stale_logins(),
            FrontendMail::OverBudget => clients.evict_largest(),
            FrontendMail::LeadersFound => clients.on_leaders_found(),
        }
    }
}

//! A frontend's turn: read the sockets, pass the requests on to the replica, and write the replies.

use std::io;
use std::sync::Arc;

use skein_commands::script::Attempt;
use skein_disk::Prefetcher;
use skein_protocol::{Prepared, Refusal, Ticket};

use super::balance::{self, BUSY_PERCENT, FLOOD_FRONTEND, QUIET_FRONTEND};
use super::clients::Clients;
use super::frontends::Frontends;
use super::mail::FrontendMail;
use super::session_host::SessionHost;
use crate::clock::{self, thread_cpu_us};
use crate::replica_handle::ReplicaHandle;
use crate::stats::hot_keys::Sampler;
use crate::worker::{Inbox, Poller, Spawner, Token, Worker, lower_priority};

/// How long a frontend's load is measured before it is acted on.
const WEIGHING_US: u64 = 100_000;
/// A flood pauses while its requests wait. So a frontend sends nobody back to the first two for this long after one.
const FLOOD_MEMORY_US: u64 = 2_000_000;

/// What a frontend uses of the rest of the node.
#[derive(Clone)]
pub(crate) struct Handles {
    pub host: Arc<SessionHost>,
    pub frontends: Arc<Frontends>,
    pub replica: Arc<ReplicaHandle>,
    pub prefetcher: Prefetcher,
    pub spawner: Spawner,
}

pub(crate) struct Frontend {
    number: usize,
    handles: Handles,
    clients: Clients,
    sampler: Sampler,
    inbox: Inbox<FrontendMail>,
    /// When its load was last weighed, the processor time that it had used by then, and what came out.
    weighed_us: u64,
    weighed_cpu_us: u64,
    load_percent: u64,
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

    /// A flood keeps every frontend busy, if only with refusing it. That must not take the event loop's core, or the log's.
    fn on_start(&self) {
        if self.number >= FLOOD_FRONTEND && knob!("FRONT").is_none() {
            lower_priority();
        }
    }
}

impl Frontend {
    /// Makes the frontend that shares the event loop's thread, and waits on its `poller`.
    pub fn first(handles: Handles, poller: &Poller) -> io::Result<Self> {
        let (mailbox, inbox) = poller.mailbox();
        handles.frontends.open(0, || Ok(mailbox))?;
        Ok(Self::new(0, handles, poller.registry()?, inbox))
    }

    fn new(number: usize, handles: Handles, registry: mio::Registry, inbox: Inbox<FrontendMail>) -> Self {
        let Handles { host, frontends, replica, .. } = handles.clone();
        Self {
            number,
            clients: Clients::new(number, host, frontends, replica.mailbox.clone(), registry),
            handles,
            sampler: Sampler::default(),
            inbox,
            weighed_us: clock::monotonic_us(),
            weighed_cpu_us: 0,
            load_percent: 0,
        }
    }

    /// How much of a core its thread has used of late.
    pub fn load_percent(&self) -> u64 {
        self.load_percent
    }

    /// Reads its mail and the sockets that are ready, and writes what is due. Returns when to do so again.
    pub fn serve(&mut self) -> u64 {
        let now_us = clock::monotonic_us();
        for mail in self.inbox.take() {
            self.open(mail, now_us);
        }
        for (frontend, replies) in self.clients.take_forwarded() {
            self.handles.frontends.post(frontend, FrontendMail::Forwarded(replies));
        }
        let now_us = clock::monotonic_us();
        let requests = self.clients.receive(now_us);
        if !requests.is_empty() {
            self.pass_on(requests, now_us);
        }
        let wake_us = self.clients.flush(clock::monotonic_us());
        if self.clients.take_needs_other_frontends() {
            self.handles.frontends.on_over_budget(self.number);
        }
        // Its load would not show a flood where cores are short, which is when the event loop can least spare the time.
        if let Some(threads) = knob!("FRONT") {
            if self.number == 0 && threads > 0 {
                for key in self.clients.pick(100) {
                    self.hand_over(&[key], 1 + (self.clients.report(0).traffic.moved % threads) as usize);
                }
            }
        } else if self.clients.is_flooded_since(now_us) {
            self.part_from_flood();
        }
        if now_us >= self.weighed_us + WEIGHING_US {
            self.weigh(now_us);
        }
        self.handles.frontends.report(self.number, self.clients.report(self.load_percent));
        let (requests, usual_wait_us) = self.handles.frontends.busiest();
        self.handles.spawner.batching_delay.fit(requests, usual_wait_us);
        wake_us
    }

    fn open(&mut self, mail: FrontendMail, now_us: u64) {
        let clients = &mut self.clients;
        match mail {
            FrontendMail::Accepted(stream) => clients.adopt(stream),
            FrontendMail::Replies(replies) => {
                replies.into_iter().for_each(|(ticket, reply)| clients.reply(ticket, reply, now_us));
            }
            FrontendMail::SlowScript(ticket, completion) => clients.finish(ticket, completion, now_us),
            FrontendMail::Moved(movers) => {
                movers.into_iter().for_each(|mover| clients.take_in(mover, now_us))
            }
            FrontendMail::Forwarded(replies) => {
                replies.into_iter().for_each(|reply| clients.on_forwarded(reply))
            }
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

    fn part_from_flood(&mut self) {
        if self.number < FLOOD_FRONTEND {
            self.hand_over(&self.clients.pick_busy(), FLOOD_FRONTEND);
        } else if self.handles.frontends.loads_percent()[QUIET_FRONTEND] < BUSY_PERCENT {
            self.hand_over(&self.clients.pick_sparse(), QUIET_FRONTEND);
        }
    }

    /// Measures its load, and hands connections to another frontend if that would be better.
    fn weigh(&mut self, now_us: u64) {
        let cpu_us = thread_cpu_us();
        let is_flooded = self.clients.is_flooded_since(now_us.saturating_sub(FLOOD_MEMORY_US));
        self.load_percent = 100 * (cpu_us - self.weighed_cpu_us) / (now_us - self.weighed_us);
        (self.weighed_us, self.weighed_cpu_us) = (now_us, cpu_us);

        let mut loads_percent = self.handles.frontends.loads_percent();
        loads_percent[self.number] = self.load_percent;
        if let Some(balance::Move { to, percent }) =
            balance::plan(self.number, is_flooded, &loads_percent).filter(|_| knob!("FRONT").is_none())
        {
            self.hand_over(&self.clients.pick(percent), to);
        }
        self.clients.forget_recent_work();
    }

    fn hand_over(&mut self, keys: &[usize], to: usize) {
        if keys.is_empty() || self.handles.spawner.shutdown.is_draining() {
            return;
        }
        let frontends = &self.handles.frontends;
        let start = || {
            let poller = Poller::new()?;
            let (mailbox, inbox) = poller.mailbox();
            let frontend = Self::new(to, self.handles.clone(), poller.registry()?, inbox);
            self.handles.spawner.spawn(format!("frontend-{to}"), poller, frontend).map(|()| mailbox)
        };
        match frontends.open(to, start) {
            Ok(()) => {
                let movers = self.clients.hand_over(keys, to);
                frontends.post(to, FrontendMail::Moved(movers));
            }
            Err(error) => tracing::debug!(%error, "cannot start another thread for clients"),
        }
    }
}

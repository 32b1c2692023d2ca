//! A node's frontends together, as its other threads see them.

use std::io;
use std::sync::{Arc, OnceLock};
use std::thread;

use parking_lot::Mutex;
use skein_commands::SlowScript;
use skein_protocol::{Refusal, Ticket};
use skein_trust::Channel;

use super::balance::FLOOD_FRONTEND;
use super::mail::{Closing, Completion, FrontendMail, Reply};
use super::memory::ClientMemory;
use super::session_host::SessionHost;
use super::slow_scripts::SlowScripts;
use crate::stats::ClientTraffic;
use crate::worker::Mailbox;

/// More could not be fed by one event loop.
const MAX_FRONTENDS: usize = 9;
/// The event loop, the applier and the store's threads need cores too.
const CORES_PER_FRONTEND: usize = 3;

/// The replica's ticket for a frontend's own numbered request.
pub(super) fn ticket(frontend: usize, number: usize) -> Ticket {
    (number * MAX_FRONTENDS + frontend) as Ticket
}

/// The frontend, and its number for the request.
pub(super) fn split_ticket(ticket: Ticket) -> (usize, usize) {
    (ticket as usize % MAX_FRONTENDS, ticket as usize / MAX_FRONTENDS)
}

pub(crate) struct Frontends {
    /// One for each frontend that the node may have. A frontend is opened when it is first needed, and then stays.
    handles: Box<[Handle]>,
    opening: Mutex<()>,
    /// Each connection holds a clone, so that it is counted even while it is between two frontends.
    seats: Arc<()>,
    pub(super) memory: Arc<ClientMemory>,
    slow_scripts: SlowScripts,
}

#[derive(Default)]
struct Handle {
    mailbox: OnceLock<Mailbox<FrontendMail>>,
    report: Mutex<Report>,
}

/// What a frontend says of itself after each turn.
#[derive(Clone, Default)]
pub(super) struct Report {
    pub traffic: ClientTraffic,
    pub load_percent: u64,
    /// The requests under way, and how long one has taken lately.
    pub requests: usize,
    pub usual_wait_us: u64,
}

impl Frontends {
    /// For a node with this budget for its caches.
    pub fn new(memory_bytes: u64) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let handles = (0..(FLOOD_FRONTEND + (cores / CORES_PER_FRONTEND).max(1)).min(MAX_FRONTENDS))
            .map(|_| Handle::default())
            .collect();
        Self {
            handles,
            opening: Mutex::default(),
            seats: Arc::default(),
            memory: ClientMemory::new(memory_bytes),
            slow_scripts: SlowScripts::new(memory_bytes),
        }
    }

    /// Calls `start` unless the frontend with this number runs already. Frontend 0 must be opened before anything else.
    pub(super) fn open(
        &self,
        number: usize,
        start: impl FnOnce() -> io::Result<Mailbox<FrontendMail>>,
    ) -> io::Result<()> {
        let _alone = self.opening.lock();
        if self.handles[number].mailbox.get().is_none() {
            let mailbox = start()?;
            self.handles[number].mailbox.get_or_init(|| mailbox);
        }
        Ok(())
    }

    /// Every client comes in by the first frontend, and stays there at least until it has logged in.
    pub fn admit(&self, stream: Channel) {
        self.post(0, FrontendMail::Accepted(stream));
    }

    /// Passes each reply to the frontend that its request came through.
    pub fn answer(&self, mut replies: Vec<(Ticket, Reply)>) {
        while let Some(&(first, _)) = replies.first() {
            let frontend = split_ticket(first).0;
            let others = replies.extract_if(.., |(ticket, _)| split_ticket(*ticket).0 != frontend).collect();
            self.post(frontend, FrontendMail::Replies(std::mem::replace(&mut replies, others)));
        }
    }

    /// Has a slow script run on another thread, and given back to the frontend that it came through.
    pub(super) fn run_slow(
        self: &Arc<Self>,
        ticket: Ticket,
        script: Box<SlowScript>,
        host: &Arc<SessionHost>,
    ) {
        let frontends = self.clone();
        let done = move |script: Option<_>| {
            let completion =
                script.map_or(Completion::Reply(Err(Refusal::Overloaded)), Completion::SlowScriptRan);
            frontends.post(split_ticket(ticket).0, FrontendMail::SlowScript(ticket, completion));
        };
        self.slow_scripts.run(script, host.clone(), Box::new(done));
    }

    /// The node's readings now show what the shards said about their leaders.
    pub fn on_leaders_found(&self) {
        self.mailboxes().for_each(|mailbox| mailbox.post(FrontendMail::LeadersFound));
    }

    /// The node is stopping.
    pub fn close(&self, closing: Closing) {
        self.mailboxes().for_each(|mailbox| mailbox.post(FrontendMail::Close(closing)));
    }

    pub fn connections(&self) -> usize {
        Arc::strong_count(&self.seats) - 1
    }

    pub fn traffic(&self) -> ClientTraffic {
        self.handles.iter().map(|handle| handle.report.lock().traffic.clone()).sum()
    }

    /// How many frontends have clients, or one if none has.
    pub fn frontends_in_use(&self) -> usize {
        self.handles.iter().filter(|handle| handle.report.lock().traffic.connections > 0).count().max(1)
    }

    /// Asks all frontends but this one to drop the clients that hold the most.
    pub(super) fn on_over_budget(&self, frontend: usize) {
        let others = self.handles.iter().enumerate().filter(|&(other, _)| other != frontend);
        others
            .filter_map(|(_, handle)| handle.mailbox.get())
            .for_each(|mailbox| mailbox.post(FrontendMail::OverBudget));
    }

    pub(super) fn seat(&self) -> Arc<()> {
        self.seats.clone()
    }

    pub(super) fn post(&self, frontend: usize, mail: FrontendMail) {
        self.handles[frontend].mailbox.get().expect("mail is only for open frontends").post(mail);
    }

    pub(super) fn loads_percent(&self) -> Vec<u64> {
        self.handles.iter().map(|handle| handle.report.lock().load_percent).collect()
    }

    pub(super) fn report(&self, frontend: usize, report: Report) {
        *self.handles[frontend].report.lock() = report;
    }

    /// The requests under way at the frontend that has the most, and their usual wait.
    pub(super) fn busiest(&self) -> (usize, u64) {
        let reports = self.handles.iter().map(|handle| handle.report.lock());
        reports.map(|report| (report.requests, report.usual_wait_us)).max().unwrap_or_default()
    }

    fn mailboxes(&self) -> impl Iterator<Item = &Mailbox<FrontendMail>> {
        self.handles.iter().filter_map(|handle| handle.mailbox.get())
    }
}

//! The handle through which other threads reach the frontends.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use skein_commands::{ClientFilter, ClientRow, SlowScript};
use skein_data::{ShardId, SlotMap, WaiterId};
use skein_frontend::{ClientMemory, Closing, Completion, Reply};
use skein_protocol::{Heard, Refusal, Term, Ticket};
use tokio::sync::{oneshot, watch};

use super::mail::FrontendMail;
use super::newcomers::{Arrival, Newcomer, Newcomers};
use super::session_host::SessionHost;
use super::slow_scripts::SlowScripts;
use crate::clock;
use crate::net::open_files;
use crate::net::overload::Overload;
use crate::stats::ClientTraffic;
use crate::worker::{Call, Mailbox};

/// A ticket has the number of its frontend in its low bits.
const FRONTEND_BITS: u32 = 8;

/// A connection's serial number is its `CLIENT ID`. Behind a load balancer an id can come back to another node, or after a restart, and
/// must name nobody there. So each process counts from a random number, below this so that JavaScript and Lua keep ids exact.
const MAX_FIRST_SERIAL: u64 = 1 << 52;

/// The ticket under which the replica knows a frontend's request.
pub(super) fn ticket(frontend: usize, request: Ticket) -> Ticket {
    request << FRONTEND_BITS | frontend as Ticket
}

/// The inverse of [`ticket`].
pub(super) fn split_ticket(ticket: Ticket) -> (usize, Ticket) {
    (ticket as usize % (1 << FRONTEND_BITS), ticket >> FRONTEND_BITS)
}

pub(crate) struct Frontends {
    mailboxes: Vec<Mailbox<FrontendMail>>,
    /// Each frontend's counters, as of its last turn.
    pub traffic: Arc<[Mutex<ClientTraffic>]>,
    accepted: AtomicU64,
    /// Each open connection holds a clone.
    connection_count: Arc<()>,
    pub(super) newcomers: Newcomers,
    is_cut_off: watch::Sender<bool>,
    /// What the frontends were last told by [`Self::set_failed`].
    failed: watch::Sender<Vec<ShardId>>,
    pub(super) memory: Arc<ClientMemory>,
    slow_scripts: SlowScripts,
    surveying: tokio::sync::Mutex<()>,
    pub subscribers: skein_commands::Subscribers,
}

impl Frontends {
    /// `memory_bytes` is the node's budget for caches.
    pub fn new(mailboxes: Vec<Mailbox<FrontendMail>>, memory_bytes: u64) -> Self {
        assert!((1..=1 << FRONTEND_BITS).contains(&mailboxes.len()));
        Self {
            traffic: mailboxes.iter().map(|_| Mutex::default()).collect(),
            mailboxes,
            accepted: (getrandom::u64().expect("the system has random numbers") % MAX_FIRST_SERIAL).into(),
            connection_count: Arc::default(),
            newcomers: Newcomers::default(),
            is_cut_off: watch::Sender::new(false),
            failed: watch::Sender::default(),
            surveying: Default::default(),
            memory: ClientMemory::new(memory_bytes),
            slow_scripts: SlowScripts::new(memory_bytes),
            subscribers: Default::default(),
        }
    }

    pub(super) fn count(&self) -> usize {
        self.mailboxes.len()
    }

    /// Whether there is no room for another client.
    pub fn is_full(&self) -> bool {
        self.connections() >= open_files::shares().clients
    }

    pub fn overload(&self) -> &Overload {
        &self.newcomers.overload
    }

    /// Gives a new connection to a frontend, unless it must be [parked](super::newcomers).
    pub fn admit(&self, arrival: Arrival) {
        let now_us = clock::monotonic_us();
        self.newcomers.park(self.register(arrival, now_us));
        self.admit_parked(now_us);
    }

    pub(super) fn register(&self, arrival: Arrival, arrived_us: u64) -> Newcomer {
        let serial = self.accepted.fetch_add(1, Relaxed) + 1;
        Newcomer { arrival, serial, arrived_us, counted: self.connection_count.clone() }
    }

    pub(super) fn admit_parked(&self, now_us: u64) {
        while let Some((newcomer, permit)) = self.newcomers.admit(now_us) {
            self.mailbox_of(newcomer.serial).post(FrontendMail::Accepted(Box::new(newcomer), permit));
        }
    }

    /// That of the frontend which has the connection with this serial number.
    fn mailbox_of(&self, serial: u64) -> &Mailbox<FrontendMail> {
        &self.mailboxes[serial as usize % self.count()]
    }

    /// Has these blocked clients try again.
    pub fn wake(&self, waiters: Vec<WaiterId>) {
        waiters.into_iter().for_each(|waiter| self.mailbox_of(waiter).post(FrontendMail::Woken(waiter)));
    }

    /// Passes on what the replica has heard.
    pub fn on_heard(&self, heard: Heard) {
        match &heard {
            Heard::Joined(serial) | Heard::Refused(serial, _) | Heard::Counted { client: serial, .. } => {
                self.mailbox_of(*serial).post(FrontendMail::Heard(heard))
            }
            Heard::Messages(messages) if messages.is_empty() => {}
            Heard::Messages(_)
            | Heard::Missed(_)
            | Heard::MissedKeyEvents
            | Heard::Silence(_)
            | Heard::Outage(_) => {
                self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::Heard(heard.clone())))
            }
        }
    }

    /// Passes each reply to the frontend that its request came from.
    pub fn answer(&self, replies: Vec<(Ticket, Reply)>) {
        self.answer_under(None, replies);
    }

    /// The same. With a `term`, they hold only if their clients have witnesses of that.
    pub(super) fn answer_under(&self, term: Option<Term>, mut replies: Vec<(Ticket, Reply)>) {
        while let Some(&(first, _)) = replies.first() {
            let frontend = split_ticket(first).0;
            let others = replies.extract_if(.., |(ticket, _)| split_ticket(*ticket).0 != frontend).collect();
            self.mailboxes[frontend]
                .post(FrontendMail::Replies(std::mem::replace(&mut replies, others), term));
        }
    }

    /// Has them write the answers that they have been given now, and not after their naps.
    pub fn hurry(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.call(Call::Answers));
    }

    /// Runs a slow script on another thread, and returns it to the frontend that it came from.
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
            frontends.finish(ticket, completion);
        };
        self.slow_scripts.run(script, host.clone(), Box::new(done));
    }

    pub(super) fn finish(&self, ticket: Ticket, completion: Completion) {
        self.mailboxes[split_ticket(ticket).0].post(FrontendMail::Finished(ticket, completion));
    }

    /// Surveys take turns, so that a flood of them leaves the frontends time for other work.
    pub(super) async fn survey(&self, filter: ClientFilter) -> Vec<ClientRow> {
        let (_turn, filter, mut found) = (self.surveying.lock().await, Arc::new(filter), Vec::new());
        for mailbox in &self.mailboxes {
            let (reply, rows) = oneshot::channel();
            mailbox.post(FrontendMail::Survey(filter.clone(), reply));
            found.extend(rows.await.unwrap_or_default());
        }
        found
    }

    /// Says that the published stats now have the leader of each shard.
    pub fn on_leaders_found(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::LeadersFound));
    }

    /// Has the frontends close the connections whose login no longer holds.
    pub fn on_users_reloaded(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::UsersReloaded));
    }

    /// Starts to close all connections, because the node is stopping.
    pub fn close(&self, closing: Closing) {
        self.newcomers.clear();
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::Close(closing)));
    }

    /// The node stays after all.
    pub fn stop_closing(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::StopClosing));
    }

    /// Has the frontends disconnect the clients that would be better off on another node.
    pub fn on_not_ready(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::NotReady));
    }

    /// Says which shards have [failed](skein_protocol::Replica::failed_shards).
    pub fn set_failed(&self, shards: Vec<ShardId>) {
        if *self.failed.borrow() != shards {
            self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::Failed(shards.clone())));
            self.failed.send_replace(shards);
        }
    }

    pub fn watch_failed(&self) -> watch::Receiver<Vec<ShardId>> {
        self.failed.subscribe()
    }

    /// Says who owns the slots now. Replies that are passed on later find the new map in place.
    pub fn set_slots(&self, slots: &SlotMap) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(FrontendMail::Slots(slots.clone())));
    }

    /// Says whether the node is cut off, and so should take no cluster-mode clients.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off.send_if_modified(|old| std::mem::replace(old, is_cut_off) != is_cut_off);
    }

    /// Returns once the node is cut off, or is not.
    pub async fn wait_until_cut_off_is(&self, wanted: bool) {
        let _ = self.is_cut_off.subscribe().wait_for(|&is_cut_off| is_cut_off == wanted).await;
    }

    /// Asks all frontends but this one to evict the clients that hold the most memory.
    pub(super) fn on_over_budget(&self, frontend: usize) {
        let others = self.mailboxes.iter().enumerate().filter(|&(other, _)| other != frontend);
        others.for_each(|(_, mailbox)| mailbox.post(FrontendMail::OverBudget));
    }

    pub fn connections(&self) -> usize {
        Arc::strong_count(&self.connection_count) - 1
    }

    pub fn traffic(&self) -> ClientTraffic {
        self.traffic.iter().map(|traffic| traffic.lock().clone()).sum()
    }
}

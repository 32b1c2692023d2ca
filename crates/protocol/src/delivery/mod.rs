//! What a shard does with its part of a transaction.
//!
//! The leader's [`Scheduler`] takes a part through three steps:
//!
//! 1. It **proposes** a stamp above its clock, to its followers and the other destinations at once
//!    ([`proposing`]).
//! 2. With a proposal from every destination, it waits for the conflicting transactions that may come first
//!    ([`conflicts`], [`counters`]), certifies the part, and **votes** ([`voting`]).
//! 3. With the outcome, it **delivers**: it logs the decision, and acts on it at once ([`overlay`]).
//!
//! A transaction of this shard alone, from the leader's own client and in nobody's way, takes all three at once.
//! So does a script of this shard alone, from any client ([`scripts`]).
//!
//! Every replica then applies the deliveries in the order of the log ([`ledger`], [`applying`]). A transaction
//! that makes no progress is chased or abandoned ([`abandoning`]), and no key's queue grows long ([`shedding`]); one that has ended is in time forgotten
//! ([`forgetting`]). What time each sees is fixed as it is proposed ([`timekeeping`]).
//! Reads of one shard bypass the log ([`reads`]), and so do [`walks`]. Expensive work is rate-limited ([`throttle`]).
//!
//! This is strictly serializable for the reason that two-phase locking is. A vote keeps conflicting
//! transactions from voting until it is delivered, so at the moment of a transaction's last vote it holds all
//! its keys, and that moment lies between the client's request and the answer. The stamps only see to it that
//! all shards grant their votes in one order, so there is no deadlock to detect.

mod abandoning;
mod applying;
mod conflicts;
mod counters;
mod ends;
mod forgetting;
mod inspecting;
mod ledger;
mod line;
mod overlay;
mod proposing;
mod reads;
mod scripts;
mod shedding;
mod shelf;
mod throttle;
mod timekeeping;
mod voting;
mod walks;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

pub(crate) use applying::{Applying, Written};
pub(crate) use ledger::Ledger;
pub use ledger::{Delivery, Entry, Proposed, VerdictMismatch};
use skein_data::limits::RECORD_COST_BYTES;
use skein_data::planted::{Bug, planted};
use skein_data::{Map, Stamp, Transaction, Verdict, View};

use self::conflicts::{Conflicts, Holder, PlaceId};
use self::forgetting::Forgetting;
use self::overlay::Overlay;
use self::reads::Reads;
use self::shedding::Patience;
use self::throttle::Throttle;
use self::timekeeping::Timekeeper;
use self::walks::WaitingLeg;
use crate::context::Context;
use crate::group::Group;
use crate::multicast::{Directory, Learner};
use crate::time::Backoff;
use crate::{Ballot, Event, Evidence, Index, NodeId, Outcome, Request, Share, TxnId, Vote};

/// A scheduler's environment: the rest of its replica.
pub(crate) struct Env<'a> {
    pub group: &'a mut Group,
    pub written: &'a mut Written,
    pub ledger: &'a Ledger,
    pub learner: &'a mut Learner,
    pub directory: &'a mut Directory,
    pub cx: &'a mut Context,
}

/// Decides when each part votes and is delivered. A replica has one while it leads, from the time that a majority holds
/// its start and its store has caught up with that. All of this is lost when it steps down; its successor rebuilds what
/// matters from the ledger.
#[derive(Clone, Debug)]
pub(crate) struct Scheduler {
    ballot: Ballot,
    /// Its next proposal lies above this, and so above every stamp that it has voted for.
    clock: u64,
    open: Map<TxnId, Open>,
    conflicts: Conflicts,
    overlay: Overlay,
    /// Transactions whose end it has logged, until the ledger has that too.
    ending: Map<TxnId, Ending>,
    ending_in_order: VecDeque<(Index, TxnId)>,
    /// How many at the front of that a majority holds.
    ending_held: usize,
    /// Who is to be told of those of them that were never proposed here.
    chasers: Map<TxnId, BTreeSet<NodeId>>,
    reads: Reads,
    legs: Vec<WaitingLeg>,
    forgetting: Forgetting,
    throttle: Throttle,
    patience: Patience,
    timekeeper: Timekeeper,
}

/// A logged end that the ledger does not have yet.
#[derive(Clone, Debug)]
enum Ending {
    /// The evidence proves it, whatever becomes of the entry, or else a majority holds that.
    Proven(Outcome),
    /// The entry itself makes it so. Nobody is told before a majority holds that.
    IfHeld(Outcome),
}

/// A transaction that is proposed and has not ended.
#[derive(Clone, Debug)]
struct Open {
    proposed: Proposed,
    part: Arc<Share>,
    /// The request, if it is a script that this leader may run again.
    program: Option<Arc<Transaction>>,
    /// A prefix of the log that contains the proposal.
    index: Index,
    /// The clock that the replicas were told to save for it.
    reserved: u64,
    /// The other leaders are not to be told that the majority holds it before their own proposals are in.
    withholds_summary: bool,
 lazy: bool,
    place: PlaceId,
    /// An earlier leader proposed it, and may have voted on it.
    inherited: bool,
    /// The largest proposal, once all are in.
    stamp: Option<Stamp>,
    is_final: bool,
    vote: Option<Vote>,
    /// The verdict with its outputs, if the vote has only their sizes.
    withheld: Option<Verdict>,
    outcome: Option<Outcome>,
    /// Its end is logged, and counts once a majority holds that. Until then it only keeps its place.
    is_ending: bool,
    opened_us: u64,
    /// When it was last voted on, or else opened.
    progress_us: u64,
    chase: Backoff,
}

impl Scheduler {
    pub fn new(start: Index, env: &mut Env) -> Self {
        let logged_us = env.ledger.window.now_ms * 1_000;
        env.cx.shard_clock.lead(env.group.promised(), logged_us, env.cx.monotonic_us, env.cx.wall_us);
        let mut leader = Self {
            ballot: env.group.promised(),
            clock: env.group.clock().max(env.ledger.highest),
            open: Map::default(),
            conflicts: Conflicts::new(env.cx.settings.order),
            overlay: Overlay::new(start, env.cx.wall_us),
            ending: Map::default(),
            ending_in_order: VecDeque::new(),
            ending_held: 0,
            chasers: Map::default(),
            reads: Reads::default(),
            legs: Vec::new(),
            throttle: Throttle::default(),
            patience: Patience::default(),
            forgetting: Forgetting::new(env.cx),
            timekeeper: Timekeeper::new(env.ledger),
        };
        for (&id, proposed) in &env.ledger.open {
            leader.inherit(id, proposed.clone(), start, env);
        }
        leader
    }

    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// The parts that it has proposed past `index`, as their delegates sent them.
    pub fn parts_after(self, index: Index) -> impl Iterator<Item = (NodeId, Request)> {
        self.open.into_iter().filter(move |(_, open)| open.index > index).map(|(id, open)| {
            let Proposed { destinations, origin, .. } = open.proposed;
            (id.delegate, Request::Part { id, destinations, part: open.part, origin: Some(origin) })
        })
    }

    /// The shard's time.
    pub fn time_ms(&mut self, cx: &Context) -> u64 {
        self.timekeeper.window(cx).now_ms
    }

    /// Takes note of whether any key has a deadline.
    pub fn set_has_deadlines(&mut self, has_deadlines: bool) {
        self.forgetting.has_deadlines = has_deadlines;
    }

    /// Whether anything is waiting that [`Scheduler::sweep`] should look at.
    pub fn needs_sweeping(&self) -> bool {
        !self.open.is_empty() || !self.reads.is_empty() || self.has_waiting_legs() || !self.throttle.is_idle()
    }

    pub fn receive(&mut self, from: NodeId, request: Request, store: &impl View, env: &mut Env) {
        self.throttle.charge(RECORD_COST_BYTES, env.cx);
        match request {
            Request::Part { id, destinations, part, origin } => {
                if self.is_new(id, env)
                    && !self.throttle.holds(id)
                    && self.is_addressed(id, origin, &destinations, env)
                {
                    self.on_part(id, destinations, part, store, env);
                }
            }
            Request::Read(id, part) => match part.walk() {
                Some(walk) => self.on_walk(id, walk.clone(), env),
                None => self.on_read(id, part, store, env),
            },
            Request::Chase(id) => self.on_chase(from, id, env),
            Request::TooOld(id) => self.on_too_old(id, env),
            Request::Release(horizon) => self.forgetting.on_release(horizon),
            Request::AskEnded(ids) => forgetting::answer_ended(from, ids, env),
            Request::Ended(ids) => self.forgetting.on_ended(from.shard, ids),
        }
    }

    /// Takes every step that has become possible, and returns whether there was any.
    pub fn run(&mut self, store: &impl View, env: &mut Env) -> bool {
        let mut ran = false;
        while self.has_time(env.cx)
            && let Some((place, holder)) = self.conflicts.poll_woken(&self.overlay, store, env.cx)
        {
            self.throttle.charge(RECORD_COST_BYTES, env.cx);
            env.cx.count_steps(1);
            match holder {
                Holder::Transaction(id) => self.step(id, store, env),
                Holder::Reads => self.step_reads(place, store, env),
            }
            ran = true;
        }
        ran || self.serve_throttled(store, env)
    }

    /// Acts on what the majority, the ledger and the store have taken in since the last call.
    pub fn catch_up(&mut self, applied: Index, env: &mut Env) {
        let absorbed = env.ledger.position.index;
        self.overlay.prune(if planted(Bug::OverlayPrunedEarly) { absorbed } else { applied });
        while let Some((_, id)) = self.ending_in_order.pop_front_if(|(index, _)| *index <= absorbed) {
            self.ending_held = self.ending_held.saturating_sub(1);
            if let Some(Ending::IfHeld(outcome)) = self.ending.remove(&id) {
                self.announce(id, outcome, env);
            }
        }
        // The ledger goes at the pace of the store, and no client needs to wait for that.
        while let Some(&(_, id)) =
            self.ending_in_order.get(self.ending_held).filter(|(index, _)| *index <= env.group.commit())
        {
            self.ending_held += 1;
            if let Some(Ending::IfHeld(outcome)) = self.ending.get(&id).cloned() {
                self.ending.insert(id, Ending::Proven(outcome.clone()));
                self.announce(id, outcome, env);
            }
        }
        self.throttle.on_applied(applied);
        self.timekeeper.on_committed(absorbed);
        self.answer_confirmed_reads(env);
        self.start_legs(applied, env);
    }

    /// Acts on the timers.
    pub fn sweep(&mut self, store: &impl View, env: &mut Env) {
        self.chase_overdue(env);
        self.shed(store, env);
        self.sweep_reads(env);
        self.clear_way_for_flush(env);
        self.shed_throttled(env);
        self.forgetting.sweep(&mut self.timekeeper, env);
    }

    /// Logs a transaction's end, and returns the entry's block.
    fn log_end(&mut self, id: TxnId, entry: Entry, ending: Ending, env: &mut Env) -> Index {
        let index = env.log(entry);
        self.forgetting.ends += 1;
        self.ending.insert(id, ending);
        self.ending_in_order.push_back((index, id));
        index
    }

    /// Tells of an outcome that this shard's log has settled alone.
    fn announce(&mut self, id: TxnId, outcome: Outcome, env: &mut Env) {
        if let Outcome::Decided(decision) = &outcome {
            env.cx.trace(|| Event::Delivered(id, decision.stamp));
        }
        let destinations = self.close(id).map(|open| open.proposed.destinations).unwrap_or_default();
        let mut audience = env.audience(id, &destinations);
        audience
            .extend(self.chasers.remove(&id).into_iter().flatten().filter(|&chaser| chaser != id.delegate));
        env.publish(&audience, Evidence::Outcome(id, outcome));
    }

    fn close(&mut self, id: TxnId) -> Option<Open> {
        let open = self.open.remove(&id)?;
        self.conflicts.leave(open.place, &mut self.overlay);
        Some(open)
    }
}

//! Ordering, certifying and applying a shard's part of a transaction.
//!
//! The leader's [`Scheduler`] takes a part through three steps. Read them in this order:
//!
//! 1. [`proposing`]: it proposes a timestamp above its clock, to its followers and to the other destinations.
//! 2. [`voting`]: once it has every destination's proposal, it waits in the lock table ([`conflicts`]) for the
//!    transactions that may come first, certifies the part, and votes.
//! 3. [`delivering`]: once it knows the outcome, it logs the decision and puts the writes in its [`overlay`].
//!
//! This is strictly serializable for the same reason as two-phase locking. A vote keeps conflicting transactions from
//! voting until it is delivered, so at its last vote a transaction holds all its keys, and that moment lies between the
//! client's request and the reply. The timestamps make all shards grant their locks in one order, so there is no
//! deadlock to detect.
//!
//! The other modules build on those three:
//!
//! - Replication: every replica applies the committed entries ([`TxnTable`], [`applying`]), and in time drops the
//!   records of ended transactions ([`forgetting`]).
//! - Failures: a transaction that makes no progress gets a [`status`] query, or is abandoned ([`abandoning`]).
//! - Other kinds of request: [`reads`] and [`walks`] of one shard bypass the log. See also [`cross_shard_reads`],
//!   [`key_snapshots`] and [`scripts`].
//! - Packets: [`publishing`] lets messages share them.
//! - Time: [`timekeeping`] fixes the time that a transaction sees, for expiry and for tokens. [`dating`] gives it a
//!   later one if it meets a key with a deadline.
//! - Overload and full disks: [`flow`] delays or refuses work. No safety rule depends on it.

mod abandoning;
mod applying;
mod conflicts;
mod cross_shard_reads;
mod dating;
mod delivering;
mod dense_slab;
mod flow;
mod forgetting;
mod inspecting;
mod key_snapshots;
mod overlay;
mod proposing;
mod publishing;
mod reads;
mod scripts;
mod status;
mod timekeeping;
mod voting;
mod walks;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

pub(crate) use applying::{ApplyQueue, LoggedEntries};
use skein_data::limits::RECORD_COST_BYTES;
use skein_data::{Map, Timestamp, Transaction, Verdict, View};
use skein_format::{Entry, TxnTable};

use self::conflicts::{Conflicts, LockId, Owner};
use self::flow::{Room, StallTimeout, Throttle};
use self::forgetting::Forgetting;
use self::key_snapshots::KeySnapshots;
use self::overlay::Overlay;
use self::reads::Reads;
use self::timekeeping::Timekeeper;
use self::walks::WaitingChunk;
use crate::context::Context;
use crate::group::Group;
use crate::multicast::Learner;
use crate::routing::Directory;
use crate::time::Backoff;
use crate::{
    Ballot, Dating, Index, NodeId, Outcome, PreparedPart, Proposed, Request, TimeLimit, TxnId, Vote,
};

/// A scheduler's environment: the rest of its replica.
pub(crate) struct Env<'a> {
    pub group: &'a mut Group,
    pub logged: &'a mut LoggedEntries,
    pub txn_table: &'a TxnTable,
    pub learner: &'a mut Learner,
    pub directory: &'a mut Directory,
    pub cx: &'a mut Context,
}

/// Decides when each part is voted on and delivered. A leader creates it once its first entry has committed and its
/// store has applied that. It is dropped when the leader steps down, and the next leader rebuilds what it needs from
/// the transaction table.
#[derive(Clone, Debug)]
pub(crate) struct Scheduler {
    ballot: Ballot,
    /// The Lamport clock. The next proposal is above it, and so above every timestamp voted for.
    clock: u64,
    open: Map<TxnId, Open>,
    conflicts: Conflicts,
    overlay: Overlay,
    /// Transactions whose end is logged, but not yet in the transaction table.
    ending: Map<TxnId, Ending>,
    ending_in_order: VecDeque<(Index, TxnId)>,
    /// How many entries at the front of `ending_in_order` have committed.
    ending_held: usize,
    /// The nodes to tell when a transaction that was rejected without a proposal has ended.
    queriers: Map<TxnId, BTreeSet<NodeId>>,
    /// The transactions that wait for their dates to commit, in the order of the log.
    dated: VecDeque<(Index, TxnId)>,
    /// The transactions that wait for the time that their scripts expect.
    early: BTreeSet<(u64, TxnId)>,
    reads: Reads,
    chunks: Vec<WaitingChunk>,
    pub key_snapshots: KeySnapshots,
    forgetting: Forgetting,
    throttle: Throttle,
    room: Room,
    stall_timeout: StallTimeout,
    timekeeper: Timekeeper,
}

/// A logged end that the transaction table does not have yet.
#[derive(Clone, Debug)]
enum Ending {
    /// The outcome is certain: the votes prove it, or its entry has committed.
    Proven(Outcome),
    /// The outcome depends on the entry, so nobody is told before that has committed.
    OnCommit(Outcome),
}

/// A transaction that is proposed and has not ended.
#[derive(Clone, Debug)]
struct Open {
    proposed: Proposed,
    part: Arc<PreparedPart>,
    /// The request, if it is a script that this leader may run again.
    program: Option<Arc<Transaction>>,
    /// It applies again if the proposal is lost before it is logged.
    limit: Option<TimeLimit>,
    /// The log up to this index contains the proposal.
    index: Index,
    /// The clock that the replicas were told to save for it.
    reserved: u64,
    /// The summary of acks is not sent to the other leaders until their proposals have arrived.
    withholds_summary: bool,
    lock: LockId,
    /// An earlier leader proposed it, and may have voted on it.
    inherited: bool,
    /// The largest proposal, once all are in.
    timestamp: Option<Timestamp>,
    is_final: bool,
    /// Another destination has a small disk.
    meets_small_disk: bool,
    /// The timestamp for which it has got its lock and no vote, because it must be dated first.
    locked_at: Option<Timestamp>,
    /// The time that a script expects, if it held its locks on all shards no later. That will be its date.
    awaited_ms: Option<u64>,
    /// A time of the shard that is not after the moment at which it takes effect.
    earliest_ms: Option<u64>,
    /// One that is not before that moment.
    latest_ms: Option<u64>,
    /// What this shard has said with that lock.
    dating: Dating,
    /// What the others have said, once it is locked everywhere.
    others_dating: Option<Dating>,
    /// The log up to this index contains its date, if it has one.
    date_index: Index,
    vote: Option<Vote>,
    /// The verdict with its outputs, if the vote has only their sizes.
    withheld: Option<Verdict>,
    outcome: Option<Outcome>,
    /// Its end is logged but has not committed. It keeps its lock until then.
    is_ending: bool,
    opened_us: u64,
    /// Its deadline counts from then: when it was opened, or another destination was last known to be receiving its part.
    counted_us: u64,
    /// When it was last voted on, or else opened.
    progress_us: u64,
    next_query: Backoff,
}

impl Scheduler {
    pub fn new(start: Index, env: &mut Env) -> Self {
        let logged_us = env.txn_table.window.now_ms * 1_000;
        env.cx.shard_clock.lead(env.group.promised(), logged_us, env.cx.monotonic_us, env.cx.wall_us);
        let mut leader = Self {
            ballot: env.group.promised(),
            clock: env.group.clock().max(env.txn_table.highest),
            open: Map::default(),
            conflicts: Conflicts::new(env.cx.settings.order),
            overlay: Overlay::new(start, env.cx.wall_us),
            ending: Map::default(),
            ending_in_order: VecDeque::new(),
            ending_held: 0,
            queriers: Map::default(),
            dated: VecDeque::new(),
            early: BTreeSet::new(),
            reads: Reads::default(),
            chunks: Vec::new(),
            key_snapshots: KeySnapshots::default(),
            throttle: Throttle::default(),
            room: Room::default(),
            stall_timeout: StallTimeout::default(),
            forgetting: Forgetting::new(env.cx),
            timekeeper: Timekeeper::new(env.txn_table.window, env.txn_table.token_history.clone()),
        };
        for (&id, proposed) in &env.txn_table.open {
            leader.inherit(id, proposed.clone(), start, env);
        }
        leader
    }

    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// The other delegates that wait for an answer which no successor would send unasked. It would for an open transaction,
    /// by repeating the proposal.
    pub fn unanswered_delegates(&self, me: NodeId) -> BTreeSet<NodeId> {
        let unannounced = self.ending.iter().filter(|(_, ending)| matches!(ending, Ending::OnCommit(_)));
        let reads = self.reads.ids().chain(self.chunks.iter().map(|chunk| chunk.id));
        let ids = unannounced.map(|(&id, _)| id).chain(reads).chain(self.throttle.ids());
        ids.map(|id| id.delegate).filter(|&delegate| delegate != me).collect()
    }

    /// The parts proposed after `index`, in the order of their timestamps.
    pub fn parts_after(self, index: Index) -> impl Iterator<Item = (NodeId, Request)> {
        let mut unlogged: Vec<_> = self.open.into_iter().filter(|(_, open)| open.index > index).collect();
        unlogged.sort_unstable_by_key(|(_, open)| open.proposed.timestamp);
        unlogged.into_iter().map(|(id, open)| {
            let Proposed { destinations, origin, .. } = open.proposed;
            (
                id.delegate,
                Request::Part { id, destinations, part: open.part, origin: Some(origin), limit: open.limit },
            )
        })
    }

    /// The shard's time.
    pub fn time_ms(&mut self, cx: &Context) -> u64 {
        self.timekeeper.window(cx).now_ms
    }

    /// Records whether any key has an expiry time.
    pub fn set_has_deadlines(&mut self, has_deadlines: bool) {
        self.forgetting.has_deadlines = has_deadlines;
    }

    /// Whether anything is waiting that [`Scheduler::sweep`] should look at.
    pub fn needs_sweeping(&self) -> bool {
        !self.open.is_empty()
            || !self.reads.is_empty()
            || self.has_waiting_chunks()
            || !self.throttle.is_idle()
            || self.room.needs_sweeping()
    }

    pub fn receive(&mut self, from: NodeId, request: Request, store: &impl View, env: &mut Env) {
        self.throttle.charge(RECORD_COST_BYTES, env.cx);
        match request {
            Request::Part { id, destinations, part, origin, limit } => {
                if self.is_new(id, env)
                    && !self.throttle.holds(id)
                    && self.is_addressed(id, origin, &destinations, env)
                    && limit.is_none_or(|limit| self.is_in_time(id, limit, &destinations, env))
                {
                    self.admit(id, destinations, part, limit, store, env);
                }
            }
            Request::Read(id, part) => match part.walk() {
                Some(walk) => self.on_walk(id, walk.clone(), env),
                None => self.on_read(id, part, store, env),
            },
            Request::KeepKeys(id, keep) => self.key_snapshots.on_keep(id, keep, env.cx),
            Request::QueryStatus(id) => self.on_status_query(from, id, env),
            Request::TooOld(id) => self.on_too_old(id, env),
            Request::Arriving(id) => self.on_part_arriving(id, env),
            Request::Release(horizon) => self.forgetting.on_release(horizon),
            Request::AskEnded(ids) => forgetting::answer_ended(from, ids, env),
            Request::Ended(ids) => self.forgetting.on_ended(from.shard, ids),
        }
    }

    /// Takes every step that has become possible, and returns whether there was any.
    pub fn run(&mut self, store: &impl View, env: &mut Env) -> bool {
        let mut ran = false;
        while self.has_time(env.cx)
            && let Some((lock, owner)) = self.conflicts.poll_woken(&self.overlay, store, env.cx)
        {
            self.throttle.charge(RECORD_COST_BYTES, env.cx);
            env.cx.count_steps(1);
            match owner {
                Owner::Transaction(id) => self.step(id, store, env),
                Owner::Reads => self.step_reads(lock, store, env),
            }
            ran = true;
        }
        ran || self.serve_throttled(store, env)
    }

    /// Acts on the entries that have been committed or applied since the last call.
    pub fn catch_up(&mut self, applied: Index, env: &mut Env) {
        let absorbed = env.txn_table.position.index;
        self.overlay.prune(applied);
        while let Some((_, id)) = self.ending_in_order.pop_front_if(|(index, _)| *index <= absorbed) {
            self.ending_held = self.ending_held.saturating_sub(1);
            if let Some(Ending::OnCommit(outcome)) = self.ending.remove(&id) {
                self.announce(id, outcome, env);
            }
        }
        // The transaction table advances only as fast as the store, so committed outcomes are announced ahead of it.
        while let Some(&(_, id)) =
            self.ending_in_order.get(self.ending_held).filter(|(index, _)| *index <= env.group.commit())
        {
            self.ending_held += 1;
            if let Some(Ending::OnCommit(outcome)) = self.ending.get(&id).cloned() {
                self.ending.insert(id, Ending::Proven(outcome.clone()));
                self.announce(id, outcome, env);
            }
        }
        self.wake_dated(env);
        self.throttle.on_applied(applied);
        self.timekeeper.on_committed(absorbed);
        self.answer_confirmed_reads(env);
        self.start_chunks(applied, env);
    }

    /// Acts on the timers.
    pub fn sweep(&mut self, store: &impl View, env: &mut Env) {
        self.query_overdue(env);
        self.shed(store, env);
        self.sweep_reads(env);
        self.sweep_key_snapshots(env);
        self.clear_way_for_flush(env);
        self.shed_throttled(env);
        self.sweep_room(env);
        self.forgetting.sweep(&mut self.timekeeper, env);
    }
}

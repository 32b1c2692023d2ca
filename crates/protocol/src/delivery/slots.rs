//! Keeping a leader to the slots that its shard serves, and running the [controls](skein_data::Control) that change them.
//!
//! A part is checked twice. On arrival it is rejected, with word of the new owners, unless all its keys and tokens are served. In its turn
//! it gets [`Verdict::Moved`] unless they still are. That verdict carries no news, because every leader must vote alike. A read is checked
//! when it is evaluated.
//!
//! A control's rows bypass the overlay, since nobody may read them yet. So a flip waits until the store has them all.

use std::ops::RangeInclusive;
use std::sync::Arc;

use skein_data::{
    Applied, Control, ControlOp, Database, Databases, MapChanges, MoveId, Ownership, Part, RestoreStage,
    ShardId, SlotRange, Timestamp, Verdict, Write,
};

use super::certify::Run;
use super::changes::Changes;
use super::flow::Objection;
use super::forgetting::{Forgetting, has_open_with};
use super::{Conflicts, Entry, Env, Open, OpenTxns, Queues, Scheduler, queues};
use crate::context::Context;
use crate::{Decision, Index, Mark, Notice, PreparedPart, TxnId};

/// A rejection names the owners of no more ranges than this. The next attempt hears of the others.
const MAX_HINTS: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Slots {
    /// As of the last delivery, which may not have committed yet.
    pub ownership: Ownership,
    /// The log up to this block has that state.
    pub index: Index,
    /// The same for its leftovers.
    pub left_index: Index,
    /// The last move out of this shard that this leader has seen begin.
    pub last_begun: MoveId,
    /// What has been written in that move's slots, while it lasts.
    pub changes: Option<Changes>,
    /// A part with a later proposal was admitted under the present state.
    changed_at: u64,
    /// The last block whose rows have bypassed the overlay.
    bypassed: Index,
    applied: Index,
    /// The controls that wait for the store to apply that block.
    awaiting_store: Vec<TxnId>,
    /// The controls that may be open.
    controls: Vec<TxnId>,
    /// No control is open, no move is under way, and every open part was admitted under the present state. Only a sweep sets it.
    pub(super) is_quiet: bool,
    /// The state lacks a [required move](crate::Settings::required_moves). No vote depends on this, for leaders may differ in it.
    pub(super) lacks_moves: bool,
}

/// What a delivery has meant for the slots.
#[derive(Default)]
struct Changed {
    /// The cost of a control's rows.
    bytes: u64,
    /// The slots that the shard has gained, and the time before which their tokens may have been forgotten.
    arrived: Vec<RangeInclusive<u16>>,
    token_floor_ms: u64,
}

impl Slots {
    pub(super) fn new(start: Index, clock: u64, env: &Env) -> Self {
        let state = skein_data::ShardState::clone(&env.txn_table.shard_state);
        let is_founding = env.cx.me.shard < env.cx.founding_slots.shards();
        let ownership = Ownership::new(env.cx.me.shard, &env.cx.founding_slots, state)
            .awaiting_restore(env.cx.settings.awaits_restore && is_founding);
        Self {
            lacks_moves: lacks_moves(&ownership, env.cx),
            ownership,
            index: start,
            left_index: start,
            last_begun: 0,
            changes: None,
            changed_at: clock,
            bypassed: 0,
            applied: start,
            awaiting_store: Vec::new(),
            controls: Vec::new(),
            is_quiet: false,
        }
    }

    pub fn awaits_store(&self) -> bool {
        !self.awaiting_store.is_empty()
    }

    pub(super) fn on_control_opened(&mut self, id: TxnId) {
        self.controls.push(id);
        self.is_quiet = false;
    }

    /// Whether an open transaction has keys that are no longer served. Once it has its lock, that cannot change.
    #[inline]
    pub(super) fn has_lost(&self, open: &Open) -> bool {
        let proposal = open.proposed.timestamp;
        proposal.counter <= self.changed_at
            && (!self.ownership.still_serves(&open.part, proposal)
                || self.misses_shards(&open.part, &open.proposed.destinations))
    }

    fn misses_shards(&self, part: &PreparedPart, destinations: &[ShardId]) -> bool {
        part.flushes()
            && part.flushed().contains(Database::ZERO)
            && self.ownership.has_shards_beyond(destinations)
    }

    /// Objects to a part that has just arrived, if its delegate has another list of shards.
    ///
    /// No transaction that names a leaving shard is proposed. So once it has confirmed the end of each, it may be removed, and not before.
    #[inline]
    pub(super) fn screen_shards(
        &self,
        id: TxnId,
        part: &PreparedPart,
        destinations: &[ShardId],
        forgetting: &Forgetting,
        env: &Env,
    ) -> Result<(), Objection> {
        let roster = &self.ownership.state().roster;
        if destinations.iter().any(|&shard| roster.is_closed(shard)) && !is_own_chore(part, destinations)
            || self.misses_shards(part, destinations)
        {
            let notice = moved(id, self.ownership.unserved(part, u64::MAX), env.cx);
            return Err(Objection { mark: Mark::AbandonedMoved, notice: Some(notice) });
        }
        let Some(action) = part.control().map(|it| &it.action) else { return Ok(()) };
        let Some(next) = action.next_roster() else { return Ok(()) };
        let committed = &env.txn_table.shard_state.roster;
        let mut removed = next.removed.iter().filter(|&&shard| !committed.is_removed(shard));
        // An evicted shard has no data that an outcome could change, so its confirmations are not awaited.
        let is_needed = |shard| match action {
            ControlOp::Evict { .. } => has_open_with(shard, env.txn_table),
            _ => forgetting.needs(shard, env.txn_table),
        };
        let is_early = removed.any(|&shard| !committed.is_closed(shard) || is_needed(shard));
        if is_early { Err(Mark::AbandonedControl.into()) } else { Ok(()) }
    }

    /// Objects to a part or a read that has just arrived, or is being evaluated, unless it is served.
    #[inline]
    pub(super) fn screen(&self, id: TxnId, part: &Part, cx: &Context) -> Result<(), Objection> {
        let may_be_wrong = self.lacks_moves && part.control().is_none();
        if self.ownership.serves(part) && !may_be_wrong {
            return Ok(());
        }
        let notice = moved(id, self.ownership.unserved(part, u64::MAX), cx);
        Err(Objection { mark: Mark::AbandonedMoved, notice: Some(notice) })
    }

    /// The most shards that any node can know to be closed. A change that is still open here may have been applied elsewhere.
    pub fn closed_shards(&self, queues: Queues) -> u16 {
        let controls = queues.open.iter().filter_map(|(_, open)| open.part.control());
        let proposed = controls.filter_map(|control| Some(control.action.next_roster()?.closed()));
        proposed.fold(self.ownership.state().roster.closed(), u16::max)
    }

    /// The run of a part that no executor need look at: a control, or one whose keys have moved.
    #[inline]
    pub(super) fn run_by_slots(&self, id: TxnId, all: &OpenTxns, run: Run) -> Option<Applied> {
        if self.is_quiet {
            return None;
        }
        let open = &all[&id];
        let (timestamp, voted) = match run {
            Run::Vote(timestamp) | Run::VoteAt(timestamp, _) => (timestamp, None),
            Run::Delivery(decision) => (decision.timestamp, Some(open.proposed.own_verdict(decision))),
        };
        let Some(control) = open.part.control() else {
            return (voted.is_none() && self.has_lost(open)).then(|| Applied::of(Verdict::Moved));
        };
        let verdict = match voted {
            Some(no @ Verdict::No(_)) => no.clone(),
            _ => self.ownership.certify(control, open.proposed.window, timestamp),
        };
        Some(Applied::of(verdict))
    }

    /// Whether a control must first wait for the store. A flip must, and so does a load without rows, by which the mover finds out that
    /// the target has caught up.
    fn awaits_rows(&mut self, id: TxnId, part: &Part, cx: &Context) -> bool {
        let Slots { bypassed, applied, awaiting_store, .. } = self;
        let needs_rows = |control: &Control| match &control.action {
            ControlOp::Load { rows, .. } => rows.is_empty(),
            ControlOp::Restore { next, .. } => !next.is_closed(),
            ControlOp::Flip { .. } | ControlOp::FlipRuns { .. } | ControlOp::Adopt(_) => {
                control.handover.to == cx.me.shard
            }
            _ => false,
        };
        let waits = bypassed > applied && part.control().is_some_and(needs_rows);
        awaiting_store.extend(waits.then_some(id));
        waits
    }

    pub(super) fn wake_controls(&mut self, applied: Index, open: &OpenTxns, conflicts: &mut Conflicts) {
        self.applied = applied;
        if self.bypassed <= applied {
            let woken = self.awaiting_store.drain(..).filter_map(|id| open.get(&id));
            woken.for_each(|open| conflicts.wake(open.lock));
        }
    }

    /// Changes the state by a delivery that is about to be logged, if that is a control, or a flush during a move. The new state goes into
    /// the same block. `part` is missing if it was never open.
    fn on_delivered(
        &mut self,
        part: Option<&Part>,
        decision: &Decision,
        writes: &[Write],
        clock: u64,
        env: &mut Env,
    ) -> Changed {
        let (index, mut changed) = (env.group.log().tail().index + 1, Changed::default());
        let leftovers = self.ownership.state().leftovers.len();
        let has_committed = || decision.verdicts.iter().all(|verdict| matches!(verdict, Verdict::Yes(_)));
        let control = part.and_then(|part| part.control()).filter(|it| !it.is_mark() && has_committed());
        if let Some(control) = control {
            changed = self.deliver_control(control, decision.timestamp, index, env.cx);
            // The mover's next step may wait for this block to commit.
            env.group.hurry();
        } else if self.ownership.is_move_flushed(Databases::flushed_by(writes)) {
            self.ownership.end_move();
        } else {
            self.changes.iter_mut().for_each(|changes| changes.add(index, writes));
            return changed;
        }
        let Slots { ownership, changes, left_index, .. } = self;
        if ownership.state().leftovers.len() > leftovers {
            *left_index = index;
        }
        changes.take_if(|_| ownership.state().moving.is_none());
        env.cx.learn_map(&ownership.state().roster, &ownership.state().moved);
        env.log_with_next(Entry::Slots(Arc::new(ownership.state().clone())));
        self.lacks_moves = lacks_moves(&self.ownership, env.cx);
        (self.index, self.changed_at) = (index, clock);
        changed
    }

    fn deliver_control(
        &mut self,
        control: &Control,
        timestamp: Timestamp,
        index: Index,
        cx: &mut Context,
    ) -> Changed {
        let is_target = control.handover.to == cx.me.shard;
        let mut changed =
            Changed { bytes: control.rows().map_or(0, |rows| rows.cost().bytes), ..Changed::default() };
        self.ownership.apply(control, timestamp);
        match control.action {
            ControlOp::Begin | ControlOp::BeginRuns(_) if !is_target => {
                cx.mark(Mark::MoveBegan);
                self.last_begun = timestamp.counter;
                self.changes = Some(Changes::new(control.handover.slots(), index));
            }
            ControlOp::LastFlush(..) => self.bypassed = index,
            ControlOp::Seal(_) => cx.mark(Mark::SlotsSealed),
            ControlOp::Cancel(..) => cx.mark(Mark::MoveCancelled),
            ControlOp::Flip { token_floor_ms, .. } | ControlOp::FlipRuns { token_floor_ms, .. }
                if is_target =>
            {
                cx.mark(Mark::SlotsArrived);
                (changed.token_floor_ms, changed.arrived) = (token_floor_ms, control.runs());
            }
            ControlOp::Adopt(_) if is_target => changed.arrived = control.runs(),
            ControlOp::Restore { next: RestoreStage::Restored(_), token_floor_ms: floor_ms, .. } => {
                (changed.token_floor_ms, changed.arrived) = (floor_ms, control.runs());
            }
            _ if control.rows().is_some_and(|rows| !rows.is_empty()) => self.bypassed = index,
            _ => {}
        }
        changed
    }

    /// Logs who owns slots that this shard neither gains nor loses, so that its nodes still know after a restart.
    pub(crate) fn log_owners(&mut self, news: &[SlotRange], env: &mut Env) {
        self.ownership.learn(news);
        env.log(Entry::Slots(Arc::new(self.ownership.state().clone())));
    }

    /// The transactions that wait for a removed shard. Every active shard had ended those before the removal, so only one that
    /// has lost commits has any.
    fn stranded(&self, open: &OpenTxns, env: &mut Env) -> Vec<TxnId> {
        let roster = &env.txn_table.shard_state.roster;
        if self.is_quiet || roster.removed.is_empty() || roster.is_closed(env.cx.me.shard) {
            return Vec::new();
        }
        env.cx.count_steps(open.len());
        let stranded = open.iter().filter(|(_, open)| open.others().any(|it| roster.is_removed(it)));
        stranded.map(|(&id, _)| id).collect()
    }

    /// Returns the controls that should be abandoned, since others wait behind them. Their senders try again.
    fn sweep(&mut self, Queues { open, conflicts, .. }: Queues, cx: &Context) -> Vec<TxnId> {
        self.controls.retain(|id| open.contains_key(id));
        self.is_quiet = self.is_quiet
            || (self.controls.is_empty()
                && self.ownership.state().moving.is_none()
                && open.values().all(|open| open.proposed.timestamp.counter > self.changed_at));
        let is_in_the_way = |open: &Open| {
            let is_slow = cx.now_us - open.timers.opened_us > cx.timing.failover_us()
                && conflicts.waits_for(open.lock).is_some();
            open.may_be_abandoned() && (is_slow || conflicts.waits_for_doubt(open.lock))
        };
        self.controls.iter().copied().filter(|id| is_in_the_way(&open[id])).collect()
    }
}

/// Whether the shard has an earlier roster than is required, or still owns slots as it did before a required move of them.
/// The same goes for any move that it has heard of, unless the slots are sealed for their flip.
fn lacks_moves(ownership: &Ownership, cx: &Context) -> bool {
    let MapChanges { roster, moved } = &cx.settings.required_moves;
    let serves = |news: &SlotRange| news.owner != cx.me.shard && ownership.served_from(news.first).is_some();
    ownership.state().roster.version() < roster.version()
        || ownership.news_in(&cx.settings.slots).0.iter().any(serves)
        || moved.iter().any(|required| {
            let known = ownership.map().ranges_in(required.slots());
            known.iter().any(|known| known.owner == cx.me.shard && known.epoch < required.epoch)
        })
}

/// A leaving shard still deletes its leftovers, and follows the roster.
fn is_own_chore(part: &Part, destinations: &[ShardId]) -> bool {
    destinations.len() == 1 && part.control().is_some()
}

/// Tells a delegate what this node knows of these slots.
#[cold]
pub(super) fn moved(id: TxnId, slots: impl Iterator<Item = u16>, cx: &Context) -> Notice {
    let mut hints = Vec::<SlotRange>::new();
    for range in slots.map(|slot| cx.settings.slots.range_of(slot)) {
        if hints.len() < MAX_HINTS && !hints.contains(range) {
            hints.push(*range);
        }
    }
    Notice::Moved(id, hints)
}

impl Scheduler {
    /// Whether a transaction whose turn has come must not go on yet. It is woken when it may.
    pub(super) fn is_held_by_slots(&mut self, id: TxnId, cx: &Context) -> bool {
        let open = &self.open[&id];
        // A script whose keys have gone is not run again, and so votes like any other part.
        if open.stage.script().is_some() && self.slots.has_lost(open) {
            self.leave_to_vote(id);
            return true;
        }
        self.slots.awaits_rows(id, &open.part, cx)
    }

    /// The time of the shard, and the time before which it may have forgotten a token's `SENT`.
    pub(crate) fn time_and_token_floor_ms(&mut self, cx: &Context) -> (u64, u64) {
        let window = self.timekeeper.window(cx);
        (window.now_ms, window.floor_ms.max(self.slots.ownership.state().token_floor_ms))
    }

    /// Tells the slots of a delivery that is about to be logged, and drops what is known of the keys of those that arrive. Returns the cost.
    #[inline]
    pub(super) fn change_slots(
        &mut self,
        id: TxnId,
        decision: &Decision,
        writes: &[Write],
        env: &mut Env,
    ) -> u64 {
        if self.slots.is_quiet {
            return 0;
        }
        let part = self.open.get(&id).map(|open| &**open.part);
        let changed = self.slots.on_delivered(part, decision, writes, self.leader.clock(), env);
        self.timekeeper.raise_floor(changed.token_floor_ms);
        if let Some((first, last)) = changed.arrived.first().zip(changed.arrived.last()) {
            let slots = *first.start()..=*last.end();
            self.awaited.on_arrived(&slots, env.cx);
            self.key_watches.clear();
            self.overlay.reload(&changed.arrived, self.slots.bypassed);
        }
        changed.bytes
    }

    pub(super) fn sweep_controls(&mut self, env: &mut Env) {
        self.slots.stranded(&self.open, env).into_iter().for_each(|id| self.on_too_old(id, env));
        let in_the_way = self.slots.sweep(queues!(self), env.cx);
        self.abandon_all(in_the_way, Mark::AbandonedControl, env);
    }
}

//! The **mover**, which hands slots to another shard. It runs in the source's leader, and sends [controls](Control) through its own
//! delegate, like any client.
//!
//! It keeps nothing but in memory, and may be slow, deposed or dead at any moment. Every control says which state it expects, so that
//! costs only time. An [`attempt`] carries out one order, and the [`janitor`] of each leader clears up after those that have ended.

mod attempt;
mod janitor;
mod loads;

use std::collections::VecDeque;

use skein_data::{Answer, Control, ControlOp, Due, Export, Exported, MapChanges, Ownership, RosterChange};

use self::attempt::Attempt;
use self::janitor::{Janitor, own_slots};
use crate::context::Context;
use crate::delegate::Delegate;
use crate::delivery::{Env, Scheduler};
use crate::{Effect, Event, Index, MoveError, MoveOrder, Refusal, Request, Tick};

/// Names a control or an export that is under way.
type Errand = u64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Mover {
    attempt: Option<Attempt>,
    /// The [margin](Attempt::margin) of the last attempt, if that has failed.
    margin: Option<(u16, u64)>,
    janitor: Janitor,
    /// The change of the roster that is under way. More of them would only wait for it, and be in each other's way.
    resizing: Option<Errand>,
    last_errand: Errand,
    /// The controls for which the delegate has had no room yet.
    unsent: VecDeque<(Errand, Control)>,
    exported: Vec<(Errand, Exported)>,
    /// It waits for a checkpoint of the log up to here.
    pub wanted_checkpoint: Index,
}

/// What the mover works with during one turn.
struct Tools<'a, 'e> {
    scheduler: &'a mut Scheduler,
    unsent: &'a mut VecDeque<(Errand, Control)>,
    env: &'a mut Env<'e>,
    last_errand: &'a mut Errand,
    wanted_checkpoint: &'a mut Index,
    /// Clients queue up for this shard, so controls are late whatever the target does.
    is_overloaded: bool,
    /// What has come since the last turn. What nobody takes is dropped.
    answers: Vec<(Errand, Result<Answer, Refusal>)>,
    exported: Vec<(Errand, Exported)>,
}

fn take<T>(results: &mut Vec<(Errand, T)>, errand: Errand) -> Option<T> {
    let at = results.iter().position(|(other, _)| *other == errand)?;
    Some(results.swap_remove(at).1)
}

impl Tools<'_, '_> {
    fn send(&mut self, control: Control) -> Errand {
        // Whoever reads this shard's changes will need the target's from the flip on, even if it is away until then.
        let (table, cx) = (self.env.txn_table, &mut *self.env.cx);
        if table.records()
            && control.handover.to != cx.me.shard
            && control.shards().contains(&control.handover.to)
        {
            let tick = Tick { keep_ms: table.records_until_ms - table.window.now_ms, ..Tick::default() };
            cx.send(self.env.directory.leader(control.handover.to), Request::Tick(tick));
        }
        *self.last_errand += 1;
        self.unsent.push_back((*self.last_errand, control));
        *self.last_errand
    }

    fn answer(&mut self, errand: Errand) -> Option<Result<Answer, Refusal>> {
        take(&mut self.answers, errand)
    }

    /// Whether the store's last durable checkpoint has the log up to `index`. If not, one is asked for.
    fn has_checkpoint(&mut self, index: Index) -> bool {
        *self.wanted_checkpoint = index.max(*self.wanted_checkpoint);
        self.env.group.retention.checkpointed >= index
    }

    /// The size of a load.
    fn chunk_bytes(&self) -> usize {
        (self.env.cx.settings.limits.block_bytes as usize / 2).max(1)
    }
}

/// An export that may be under way.
#[derive(Clone, Copy, Debug, Default)]
struct Reading(Option<(Errand, u64)>);

impl Reading {
    /// The answer, if it has come. Otherwise the store is asked, unless that has been done lately.
    fn poll(&mut self, export: impl FnOnce() -> Export, tools: &mut Tools) -> Option<Exported> {
        if let Some(exported) = self.0.and_then(|(errand, _)| take(&mut tools.exported, errand)) {
            self.0 = None;
            return Some(exported);
        }
        let cx = &mut *tools.env.cx;
        if self.0.is_none_or(|(_, again_us)| cx.now_us >= again_us) {
            *tools.last_errand += u64::from(self.0.is_none());
            let errand = self.0.map_or(*tools.last_errand, |(errand, _)| errand);
            self.0 = Some((errand, cx.now_us + cx.timing.refuse_us));
            cx.emit(Effect::Export(errand, export()));
        }
        None
    }
}

/// What a leader owns, if that may change. An added shard awaits no restore, and would serve its slots as empty ones.
/// Only a setting says that one is awaited, so this cannot be left to the verdicts.
fn open_ownership(scheduler: Option<&Scheduler>) -> Result<&Ownership, MoveError> {
    let ownership = &scheduler.ok_or(MoveError::NotLeader)?.slots.ownership;
    if ownership.awaits_restore() { Err(MoveError::AwaitsRestore) } else { Ok(ownership) }
}

impl Mover {
    /// Starts on an order, unless that fails at once.
    pub fn start(
        &mut self,
        order: MoveOrder,
        scheduler: Option<&Scheduler>,
        cx: &Context,
    ) -> Result<(), MoveError> {
        let ownership = open_ownership(scheduler)?;
        let slots = order.first..=order.last;
        let map = &cx.settings.slots;
        if !map.has(&slots, order.to) || !map.is_active(order.to) || order.to == cx.me.shard {
            return Err(MoveError::Invalid);
        }
        if self.attempt.is_some() || ownership.state().moving.is_some() {
            return Err(MoveError::Busy);
        }
        let may_have_gaps = cx.settings.level >= skein_data::Level::DATABASES;
        if !ownership.owns(if may_have_gaps { order.first..=order.first } else { slots.clone() }) {
            return Err(MoveError::NotOwner);
        }
        let runs = ownership.own_runs(slots);
        let order = MoveOrder { last: runs.last().map_or(order.last, |run| *run.end()), ..order };
        let margin_ms = self.margin.filter(|&(first, _)| first == order.first).map_or(0, |(_, ms)| ms);
        self.attempt = Some(Attempt::new(order, margin_ms, cx));
        Ok(())
    }

    /// A number for a control that the mover does not send itself.
    pub fn next_errand(&mut self) -> u64 {
        self.last_errand += 1;
        self.last_errand
    }

    /// Sends a change of the roster, and does not wait for the answer.
    pub fn change_roster(
        &mut self,
        change: &RosterChange,
        scheduler: Option<&Scheduler>,
        cx: &Context,
    ) -> Result<(), MoveError> {
        open_ownership(scheduler)?;
        if self.resizing.is_some() {
            return Ok(());
        }
        let map = &cx.settings.slots;
        if let RosterChange::Leave(shard) | RosterChange::Remove(shard) = *change {
            if shard != cx.me.shard {
                return Err(MoveError::Invalid);
            } else if map.slots(shard).next().is_some() {
                return Err(MoveError::Busy);
            }
        }
        let roster = map.roster_after(change).ok_or(MoveError::OtherRoster)?.into();
        let next = MapChanges { roster, moved: map.moved() }.into();
        let after = map.roster().version();
        let action = match change {
            RosterChange::Evict(gone) if gone.contains(&cx.me.shard) || !map.is_active(cx.me.shard) => {
                return Err(MoveError::Invalid);
            }
            RosterChange::Evict(gone) => {
                let shards = map.active().filter(|shard| !gone.contains(shard)).collect();
                ControlOp::Evict { next, shards, after }
            }
            RosterChange::Add(..) => ControlOp::Evict { next, shards: map.active().collect(), after },
            RosterChange::Leave(_) | RosterChange::Remove(_) => {
                ControlOp::Resize(next, map.active().collect())
            }
        };
        let errand = self.next_errand();
        self.resizing = Some(errand);
        self.unsent.push_back((errand, Control { handover: own_slots(0, 0, cx), action }));
        Ok(())
    }

    pub fn on_exported(&mut self, errand: u64, exported: Exported) {
        self.exported.push((errand, exported));
    }

    /// Takes out the entries of the expiry index whose keys are not served. Those of other shards' keys will be removed.
    pub fn keep_unserved(&mut self, due: &mut Vec<Due>, scheduler: &Scheduler) {
        self.janitor.keep_unserved(due, &scheduler.slots.ownership);
    }

    /// Whether it has timers.
    pub fn is_busy(&self) -> bool {
        self.attempt.is_some() || self.janitor.is_busy()
    }

    /// Gives up all that it has begun, because its scheduler is gone.
    pub fn stop(&mut self, cx: &mut Context) {
        if self.attempt.is_some() {
            cx.report(Event::Moved(Err(MoveError::NotLeader)));
        }
        *self =
            Self { last_errand: self.last_errand, janitor: self.janitor.for_next_term(), ..Self::default() };
    }

    #[inline]
    pub fn advance(&mut self, scheduler: Option<&mut Scheduler>, delegate: &mut Delegate, env: &mut Env) {
        let (answers, exported) = (delegate.take_control_answers(), std::mem::take(&mut self.exported));
        self.resizing.take_if(|errand| answers.iter().any(|(answered, _)| answered == errand));
        let Self { attempt, margin, janitor, unsent, last_errand, wanted_checkpoint, .. } = self;
        let Some(scheduler) = scheduler else { return };
        if attempt.is_none() && unsent.is_empty() && !janitor.has_work(&scheduler.slots.ownership, env.cx) {
            return;
        }
        let is_overloaded = delegate.is_saturated(env.cx.me.shard);
        let tools = &mut Tools {
            scheduler,
            unsent,
            env,
            last_errand,
            wanted_checkpoint,
            is_overloaded,
            answers,
            exported,
        };
        if let Some(result) = attempt.as_mut().and_then(|attempt| attempt.advance(tools).transpose()) {
            tools.env.cx.report(Event::Moved(result));
            *margin = attempt.take().filter(|_| result.is_err()).map(|failed| failed.margin());
        }
        janitor.advance(|id| attempt.as_ref().is_some_and(|attempt| attempt.may_have_begun(id)), tools);
        while let Some((errand, control)) = unsent.pop_front_if(|_| delegate.has_room(env.cx)) {
            delegate.control(errand, control, env.cx);
        }
    }
}

//! A leader **holds** a decided part whose verdict its own data contradicts. The cause is a bug, faulty memory or a forced recovery.
//!
//! It cannot drop the part, since the client may have its answer and the other shards their writes. Nor may it log the delivery, which
//! would stop every replica with the same data. So the part stays open with its lock: its keys are refused, and all others are served.
//!
//! - The leader gives way once, in case only its own data is wrong. A successor that agrees with the verdict delivers the part.
//! - Otherwise an operator [releases](crate::Replica::force) it.
//! - A deposed leader's data may contradict any decision. So nobody is told before a later entry has committed.
//! - The decision is logged by then, for the other shards may no longer give a successor the same: a forced recovery can make one forget it.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::Level;

use super::{Entry, Env, Scheduler};
use crate::learner::Learned;
use crate::{Decision, Event, Index, Outcome, TxnId};

/// The held parts, each with the block that must commit before it is reported. That is `None` once it has been.
#[derive(Clone, Debug, Default)]
pub(crate) struct Held(BTreeMap<TxnId, Option<Index>>);

impl Held {
    /// Those that have been reported.
    pub fn ids(&self) -> impl Iterator<Item = TxnId> {
        self.0.iter().filter(|(_, index)| index.is_none()).map(|(id, _)| *id)
    }

    pub(super) fn contains(&self, id: TxnId) -> bool {
        self.0.contains_key(&id)
    }
}

/// Whether an operator wants it delivered, whatever the data says.
pub(super) fn is_forced(id: TxnId, env: &Env) -> bool {
    env.cx.settings.forced.iter().any(|name| name == "all" || *name == format!("{id:?}"))
}

/// Gives a new leader the decisions that its predecessors have held, before it can hear anything else.
pub(super) fn inherit_decisions(scheduler: &mut Scheduler, env: &mut Env) {
    for (&id, decision) in &env.txn_table.held {
        scheduler.on_learned(id, &Learned::Outcome(Outcome::Decided(decision.clone())), env);
    }
}

/// Takes the place of a contradicted part's delivery, now and whenever it is woken.
#[cold]
pub(super) fn hold(scheduler: &mut Scheduler, id: TxnId, decision: Arc<Decision>, env: &mut Env) {
    let Some(awaited) = scheduler.held.0.get_mut(&id) else {
        if env.cx.settings.level >= Level::FIXES {
            env.log_with_next(Entry::Hold(id, decision));
        }
        let index = scheduler.confirm_leadership(id, env);
        scheduler.held.0.insert(id, Some(index));
        return;
    };
    if awaited.take_if(|index| *index <= env.group.commit()).is_some() {
        let open = &scheduler.open[&id];
        scheduler.conflicts.doubt(open.lock, env.cx.now_us);
        env.group.leadership.on_contradicted();
        let keys = open.part.claims().into_iter().map(|(key, _)| key).collect();
        env.cx.report(Event::Held(id, open.proposed.destinations.clone(), keys));
    }
}

//! Keeping the failure of one shard from locking the keys of a pipeline's other shards.
//!
//! The units of a pipeline share a transaction only to keep their order. So a leader votes on one only once its timestamp is final, and
//! until then can [abandon](super::abandoning) it. If another shard fails after that vote, and the transaction is
//! [loose](skein_data::Sharing::is_loose), the leader **withdraws**: it logs its **fate**, which names the shards that it takes for
//! healthy. The units that need only shards which have all said so of each other are dropped from the part, and their keys are released.
//! They are refused, and the rest still takes effect at one instant.
//!
//! - The vote stays, because it may have counted. The withdrawal's entry carries it, so all shards still reach the same decision.
//! - Only the leader that has proposed a part withdraws, for no other can know that it has not been delivered in memory. So a proposal is
//!   [logged](crate::PreparedPart::packed_whole) as if it were not loose, and a successor keeps whatever it inherits without a withdrawal.
//! - A withdrawal is told once it has committed. A delivery without one keeps the whole part, and is told at once, because the proposal
//!   has committed by then. So a shard has one fate.
//! - The delegate needs all fates, and a leader that has withdrawn needs those of its spans.

use std::sync::Arc;

use skein_data::{Map, Part, ShardId, Sharing, Verdict};

use super::{Alarms, Entry, Env, Open, Queues, Reporter, Scheduler, Stage};
use crate::context::Context;
use crate::routing::Directory;
use crate::{Destinations, Evidence, Fate, Index, NodeId, Outcome, TxnId};

/// The open and ending transactions whose parts are withdrawn, each with a prefix of the log that says so.
#[derive(Clone, Debug, Default)]
pub(super) struct Withdrawals(Map<TxnId, Index>);

impl Open {
    /// Its fate, if it has withdrawn.
    pub(super) fn withdrawal(&self) -> Option<&Destinations> {
        self.part.sharing()?.fates.get(&self.proposed.timestamp.shard)
    }

    pub(super) fn may_be_withdrawn(&self) -> bool {
        self.part.is_loose()
            && self.progress.vote().is_some()
            && self.progress.is_undecided()
            && self.withdrawal().is_none()
    }

    /// Whether others may wait for its fate. The log does not say whether an inherited part was loose.
    pub(super) fn has_fate(&self) -> bool {
        self.part.is_loose() || (self.progress.is_inherited() && self.part.sharing().is_some())
    }

    /// What its shard has voted, if this leader did so or it has withdrawn.
    pub(super) fn known_verdict(&self) -> Option<Verdict> {
        self.progress.vote().map(|vote| vote.verdict.clone()).or_else(|| self.proposed.part.vote())
    }

    /// Whether it has withdrawn, and does not know yet what that leaves.
    fn awaits_fates(&self) -> bool {
        let is_unknown = |sharing: &Sharing| self.part.steps.iter().any(|step| sharing.drops(step).is_none());
        self.withdrawal().is_some() && self.part.sharing().is_some_and(is_unknown)
    }
}

impl Scheduler {
    /// The leader of `shard` still answers, but has lost its followers.
    pub fn on_no_majority(&mut self, shard: ShardId, env: &mut Env) {
        let is_stuck = |open: &Open| {
            open.may_be_withdrawn()
                && open.others().any(|other| other == shard)
                && env.cx.now_us - open.timers.opened_us > env.cx.timing.retry_us
        };
        let stuck = Vec::from_iter(self.open.iter().filter(|(_, open)| is_stuck(open)).map(|(&id, _)| id));
        for id in stuck {
            self.withdrawals.withdraw(id, &mut self.open[&id], Some(shard), &mut self.alarms, env);
        }
    }

    /// Acts on a withdrawal, once that has committed. Returns whether the transaction may take its next step.
    pub(super) fn step_withdrawn(&mut self, id: TxnId, env: &mut Env) -> bool {
        let Some(&index) = self.withdrawals.0.get(&id) else { return true };
        let open = self.open.get_mut(&id).expect("only an open transaction takes a step");
        if index > env.group.commit() || open.progress.is_ending() {
            return false;
        }
        let claims = open.part.claims_by(|key| Some(self.overlay.row(key)));
        open.lock = self.conflicts.narrow(open.lock, claims, &mut self.overlay);
        let must_wait = open.awaits_fates() && matches!(open.outcome(), Some(Outcome::Decided(_)));
        let destinations = open.proposed.destinations.clone();
        self.reporter().tell_fate(id, &destinations, true, env);
        !must_wait
    }

    /// Asks again for the fates that withdrawn parts wait for. A shard that has been removed has kept its part.
    pub(super) fn query_fates(&mut self, env: &mut Env) {
        env.cx.count_steps(self.withdrawals.0.len());
        for id in Vec::from_iter(self.withdrawals.0.keys().copied()) {
            let Some(open) = self.open.get_mut(&id) else { continue };
            if env.cx.now_us < open.timers.fates_queried_us + env.cx.timing.failover_us() {
                continue;
            }
            open.timers.fates_queried_us = env.cx.now_us;
            if open.awaits_fates() {
                let (removed, others): (Vec<_>, Vec<_>) =
                    open.others().partition(|&it| env.cx.is_removed(it));
                for shard in removed {
                    self.withdrawals.log_fate(id, open, (shard, Destinations::new()), &mut self.alarms, env);
                }
                self.reporter().tell_fate(id, &others, true, env);
            }
        }
    }

    pub(super) fn on_fate(&mut self, id: TxnId, shard: ShardId, fate: &Fate, env: &mut Env) {
        if shard == env.cx.me.shard {
            return;
        }
        if fate.asks.contains(&env.cx.me.shard) {
            // Only a shard that has lost commits lacks a transaction with a final timestamp.
            if !self.reporter().has_record(id, env) {
                self.on_status_query(env.directory.leader(shard), id, env);
            }
            self.reporter().tell_fate(id, &[shard], false, env);
        }
        if let Some(open) = self.open.get_mut(&id).filter(|open| open.awaits_fates()) {
            self.withdrawals.log_fate(id, open, (shard, fate.healthy.clone()), &mut self.alarms, env);
        }
    }
}

impl Reporter<'_> {
    /// Tells the delegate the fate of a part whose delivery has just become certain.
    pub(super) fn announce_fate(&self, id: TxnId, env: &mut Env) {
        if let Some(open) = self.open.get(&id).filter(|open| open.has_fate()) {
            let fate = Fate { healthy: open.withdrawal().cloned().unwrap_or_default(), ..Fate::default() };
            env.publish(&env.audience(id, &[]), Evidence::Fate(id, fate.into()));
        }
    }

    /// Tells the delegate of a loose transaction and the leaders of `shards` this shard's fate, if no leader can change that.
    pub(super) fn tell_fate(&mut self, id: TxnId, shards: &[ShardId], may_ask: bool, env: &mut Env) {
        let mut fate = Fate::default();
        if let Some(open) = self.open.get(&id) {
            let is_committed = |_: &_| self.withdrawals.0[&id] <= env.group.commit();
            let Some(healthy) = open.withdrawal().filter(is_committed) else { return };
            fate.healthy.clone_from(healthy);
            if may_ask && open.awaits_fates() {
                fate.asks.clone_from(healthy);
            }
        } else if let Some(ended) = env.txn_table.ended.get(id) {
            fate.healthy = ended.fate();
        } else if shards.is_empty() || self.ends.contains_key(&id) || !env.txn_table.is_released(id) {
            return;
        }
        env.publish(&env.audience(id, shards), Evidence::Fate(id, fate.into()));
    }
}

impl Queues<'_> {
    /// The leaders that may be waiting for a vote which this one cannot cast without its followers.
    pub fn leaders_awaiting_votes(&self, directory: &Directory, cx: &mut Context) -> Vec<NodeId> {
        let loose = self.open.values().filter(|open| open.has_fate()).inspect(|_| cx.count_steps(1));
        loose.flat_map(Open::others).map(|shard| directory.leader(shard)).collect()
    }
}

impl Withdrawals {
    /// Takes over a part that is logged as loose. It takes no step before the log says for good what is left of it.
    pub(super) fn inherit_loose(
        &mut self,
        id: TxnId,
        open: &mut Open,
        start: Index,
        alarms: &mut Alarms,
        env: &mut Env,
    ) {
        let mut index = start;
        // Release 0.3.0 has proposed it. A successor of that release would feel free to abandon it, or to withdraw.
        if open.withdrawal().is_none() {
            open.proposed.part = open.part.packed_whole();
            open.part = Arc::new((&open.proposed.part).into());
            index = env.log(Entry::Amend(id, open.proposed.part.clone()));
        } else {
            open.stage = Stage::RepeatVote;
        }
        self.0.insert(id, index);
        alarms.wake_on_commit(index, id);
    }

    /// It takes for healthy the shards that are neither suspected nor `failed`.
    pub(super) fn withdraw(
        &mut self,
        id: TxnId,
        open: &mut Open,
        failed: Option<ShardId>,
        alarms: &mut Alarms,
        env: &mut Env,
    ) {
        let mut healthy = open.proposed.destinations.clone();
        let answers = |shard| Some(shard) != failed && env.directory.suspected_us(shard, env.cx).is_none();
        healthy.retain(|&mut shard| shard == env.cx.me.shard || answers(shard));
        self.log_fate(id, open, (env.cx.me.shard, healthy), alarms, env);
    }

    /// Logs the part without the steps that the fate of `shard` drops.
    fn log_fate(
        &mut self,
        id: TxnId,
        open: &mut Open,
        (shard, healthy): (ShardId, Destinations),
        alarms: &mut Alarms,
        env: &mut Env,
    ) {
        let is_news = |sharing: &&Sharing| !sharing.fates.contains_key(&shard);
        let Some(mut sharing) = open.part.sharing().filter(is_news).cloned() else { return };
        if open.progress.is_ending() || env.group.is_log_full(env.cx) {
            return;
        }
        sharing.fates.insert(shard, healthy);
        let verdict = open.known_verdict().expect("a withdrawal follows the vote");
        let mut rest = Part::clone(&open.part);
        rest.steps.retain(|step| verdict.allows(step) && sharing.drops(step) != Some(true));
        let mut rest = open.part.with_steps_of(rest);
        rest.set_sharing(Some(sharing));
        (open.proposed.part, open.kept_run) = (rest.packed().with_vote(&verdict), None);
        let index = env.log(Entry::Amend(id, open.proposed.part.clone()));
        env.group.hurry();
        open.part = Arc::new(rest);
        self.0.insert(id, index);
        alarms.wake_on_commit(index, id);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The transaction table has its end.
    #[inline]
    pub(super) fn forget(&mut self, id: TxnId) {
        if !self.0.is_empty() {
            self.0.remove(&id);
        }
    }
}

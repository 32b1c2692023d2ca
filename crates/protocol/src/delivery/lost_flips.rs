//! Finishing a flip that its other shard has lost.
//!
//! A shard that was forced to start refuses the transactions that it has lost. But it [must know](crate::Settings::required_moves) each move
//! of which any node has heard, and both ends of that will act on it. A target that abandoned the flip would first delete the rows, and a
//! source would first serve the slots again. So news of the move overrules the refusal.
//!
//! That news comes just before the refusal, but may be lost alone. So a leader asks for it before it gives a flip up.

use std::cmp::Reverse;
use std::sync::Arc;

use skein_data::{Control, Handover, MapChanges, Timestamp, Verdict};
use skein_multicast::Phase;

use super::{Env, Open, OpenTxns, Scheduler, Slots};
use crate::learner::Learned;
use crate::{Decision, NodeId, Outcome, Request, Routing, TxnId};

/// A shard takes part in one move at a time, so one that is still open there is among the latest.
const LATEST_MOVES: usize = 64;

impl Scheduler {
    /// Whether a refusal is not to be acted on. If the question or its answer is lost, the next status query brings another refusal.
    pub(super) fn doubts_refusal(&mut self, id: TxnId, env: &mut Env) -> bool {
        let flip = self.open.get(&id).filter(|open| self.slots.flipped(open).is_some());
        let Some(open) = flip else { return false };
        let may_be_decided = open.progress.is_undecided() && !open.may_be_abandoned();
        let other = open.others().next().filter(|_| may_be_decided);
        self.finish_lost_flip(id, env)
            || other.inspect(|&shard| env.directory.ask(shard, Request::AskMoves(id), env.cx)).is_some()
    }

    /// The shard that has refused the flip knows of these moves.
    pub(super) fn on_moves(&mut self, id: TxnId, moves: &MapChanges, env: &mut Env) {
        env.cx.learn_map(&moves.roster, &moves.moved);
        if !self.finish_lost_flip(id, env) {
            self.on_too_old(id, env);
        }
    }

    /// Takes a transaction that the other shard has refused to be decided, if it is a flip that is known to have been. Returns whether so.
    fn finish_lost_flip(&mut self, id: TxnId, env: &mut Env) -> bool {
        let epoch_of = |open| self.slots.known_epoch(open, env);
        let Some(timestamp) = self.open.get(&id).and_then(epoch_of) else { return false };
        // Of several attempts at one flip, another may be the one that was decided.
        env.cx.count_steps(self.open.len());
        if self.open.values().filter_map(|open| self.slots.known_epoch(open, env)).count() > 1 {
            return false;
        }
        let verdicts = [(); 2].map(|()| Verdict::Yes(Vec::new())).into();
        let decision = Arc::new(Decision { spans_origins: true, ..Decision::new(timestamp, verdicts) });
        self.on_learned(id, &Learned::Outcome(Outcome::Decided(decision)), env);
        true
    }
}

impl Slots {
    /// The slots, if this is a flip of the shard's move.
    fn flipped(&self, open: &Open) -> Option<Handover> {
        let Control { handover, action } = open.part.control()?;
        self.ownership.state().moving.filter(|moving| Some(moving.id) == action.flipped()).map(|_| *handover)
    }

    /// When the slots are known to have gone to the target, if this is an undecided flip of the shard's move that can have had that timestamp.
    fn known_epoch(&self, open: &Open, env: &Env) -> Option<Timestamp> {
        // No attempt is decided without this shard's vote.
        let handover = self.flipped(open).filter(|_| !open.may_be_abandoned())?;
        let hint = env.cx.settings.slots.range_of(handover.first);
        let fits = match open.progress.phase() {
            Phase::Final(timestamp) => *timestamp == hint.epoch,
            _ => open.progress.is_undecided() && open.proposed.timestamp <= hint.epoch,
        };
        (fits && hint.owner == handover.to).then_some(hint.epoch)
    }
}

/// Comes before the answer to a status query.
pub(super) fn tell_of_lost_flips(asker: NodeId, id: TxnId, open: &OpenTxns, env: &mut Env) {
    let MapChanges { roster, moved } = &env.cx.settings.required_moves;
    let ends = [asker.shard, env.cx.me.shard];
    let mut moved = Vec::from_iter(moved.iter().copied().filter(|range| ends.contains(&range.owner)));
    moved.sort_by_key(|range| Reverse(range.epoch));
    moved.truncate(LATEST_MOVES);
    moved.sort_by_key(|range| range.first);
    if !moved.is_empty() && !open.contains_key(&id) {
        let news = MapChanges { roster: roster.clone(), moved };
        env.cx.send(asker, Routing::Roster(news.into()));
    }
}

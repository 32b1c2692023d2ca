//! The ends of transactions, from when a leader logs them until the transaction table has [applied](super::applying) them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use skein_data::Map;

use crate::{Decision, Index, NodeId, Outcome, TxnId};

/// A logged end that the transaction table does not have yet.
#[derive(Clone, Debug)]
pub(super) enum Ending {
    /// The outcome is certain: the votes prove it, or its entry has committed.
    Proven(Outcome),
    /// The outcome depends on the entry, so nobody is told before that has committed.
    OnCommit(Outcome),
}

/// A delivery without a vote, and the block that must commit before anybody is told of it.
pub(super) type Unannounced = (Index, Arc<Decision>);

#[derive(Clone, Debug, Default)]
pub(super) struct Ends {
    all: Map<TxnId, Ending>,
    in_order: VecDeque<(Index, TxnId)>,
    /// How many entries at the front of `in_order` have committed.
    held: usize,
    /// The nodes to tell when a transaction that was rejected without a proposal has ended.
    pub queriers: Map<TxnId, BTreeSet<NodeId>>,
}

impl Ends {
    #[inline]
    pub fn get(&self, id: &TxnId) -> Option<&Ending> {
        self.all.get(id)
    }

    #[inline]
    pub fn contains_key(&self, id: &TxnId) -> bool {
        self.all.contains_key(id)
    }

    /// Those that nobody has been told of.
    pub fn unannounced(&self) -> impl Iterator<Item = TxnId> {
        self.all.iter().filter(|(_, ending)| matches!(ending, Ending::OnCommit(_))).map(|(&id, _)| id)
    }

    pub fn note_end(&mut self, id: TxnId, index: Index, ending: Ending) {
        assert!(self.all.insert(id, ending).is_none(), "{id:?} ends twice");
        assert!(self.in_order.back().is_none_or(|&(last, _)| last <= index), "the log went back");
        self.in_order.push_back((index, id));
    }

    #[inline]
    pub fn announce_on_commit(&mut self, id: TxnId, delivered: Option<Unannounced>) {
        if let Some((index, decision)) = delivered {
            self.note_end(id, index, Ending::OnCommit(Outcome::Decided(decision)));
        }
    }

    /// The next outcome that has become certain by committing. The caller must announce it.
    pub fn poll_committed(&mut self, commit: Index) -> Option<(TxnId, Outcome)> {
        while let Some(&(_, id)) = self.in_order.get(self.held).filter(|(index, _)| *index <= commit) {
            self.held += 1;
            if let Some(Ending::OnCommit(outcome)) = self.all.get(&id) {
                let outcome = outcome.clone();
                self.all.insert(id, Ending::Proven(outcome.clone()));
                return Some((id, outcome));
            }
        }
        None
    }

    /// Drops the next end that the transaction table has. That advances only as fast as the store.
    pub fn poll_absorbed(&mut self, absorbed: Index) -> Option<TxnId> {
        let (_, id) = self.in_order.pop_front_if(|(index, _)| *index <= absorbed)?;
        assert!(
            matches!(self.all.remove(&id), Some(Ending::Proven(_))),
            "{id:?} is applied before it commits"
        );
        self.held -= 1;
        Some(id)
    }
}

//! The transactions that a node makes for itself: expiring keys, and the batches of a [`Walk`].

use crate::{Blob, Due, ExpiryOp, KeySource, Op, Part, Step, Transaction, Walk, WalkResult};

impl Due {
    /// The transaction that expires these keys.
    pub fn expire(all: impl IntoIterator<Item = Self>) -> Transaction {
        let step = |(Self { deadline_ms, key }, position)| Step {
            position,
            key,
            op: ExpiryOp::Expire(deadline_ms).into(),
        };
        Transaction { steps: all.into_iter().zip(0..).map(step).collect(), token: None }
    }
}

impl Walk {
    /// The request for this walk.
    pub fn request(self) -> Transaction {
        let step = Step { position: 0, key: self.database.all_keys(), op: Op::Walk(Box::new(self)) };
        Transaction { steps: vec![step], token: None }
    }
}

impl WalkResult {
    /// The read that tells what has become of the due keys, if there are any.
    pub fn read_due(&self, walk: &Walk) -> Option<Transaction> {
        let step = |(name, position): (&Blob, _)| Step {
            position,
            key: walk.database.key(name.clone()),
            op: Op::Type,
        };
        let steps: Vec<_> = self.due.iter().zip(0..).map(step).collect();
        (!steps.is_empty()).then_some(Transaction { steps, token: None })
    }
}

impl Part {
    /// The walk, if the part belongs to one.
    pub fn walk(&self) -> Option<&Walk> {
        if let [Step { op: Op::Walk(walk), .. }] = &self.steps[..] { Some(walk) } else { None }
    }

    /// The walk, if the part takes the snapshot for one.
    pub fn takes_snapshot(&self) -> Option<&Walk> {
        self.walk().filter(|walk| walk.source == KeySource::NewSnapshot)
    }
}

//! Rewrites expiries and scans as ordinary requests, so that the reference model in
//! [`serializability`](super::serializability) can check them.

use std::collections::BTreeSet;

use skein_data::{Answer, ExpiryOp, Key, KeySource, Op, Output, Space, Step, Transaction};

use super::history::Call;

impl Call {
    /// A request within the same span of time, which committed with these integers as its outputs.
    fn with_steps(&self, steps: impl IntoIterator<Item = (Key, Op, i64)>) -> Self {
        let numbered =
            |((key, op, output), position)| (Step { position, key, op }, (position, Output::Integer(output)));
        let (steps, outputs) = steps.into_iter().zip(0..).map(numbered).unzip();
        Self {
            transaction: Transaction { steps, token: None },
            reply: Some(Ok(Answer::Committed(outputs))),
            batch_answers: Vec::new(),
            ..*self
        }
    }

    /// An expiry as a deletion of those keys that it ended, each of which must have had a deadline.
    pub(super) fn as_deletion(&self, outputs: &[(u32, Output)]) -> Self {
        let ended = self
            .transaction
            .steps
            .iter()
            .filter(|step| outputs.contains(&(step.position, Output::Integer(1))));
        self.with_steps(
            ended.flat_map(|step| [ExpiryOp::Persist.into(), Op::Delete].map(|op| (step.key.clone(), op, 1))),
        )
    }

    pub(super) fn is_walk(&self) -> bool {
        matches!(self.transaction.steps[..], [Step { op: Op::Walk(_), .. }])
    }
}

/// A scan is not a snapshot, but what it reports about each single key must be as consistent as a read of that key. A walk over
/// a snapshot must be as consistent as one read of all keys. It may leave out a due key before that is deleted, which the model
/// cannot do, so of the `mortal` keys only those that it shows are checked, each by itself.
pub(super) fn reads_in_walks(calls: &[Call], mortal: &BTreeSet<Key>) -> Vec<Call> {
    let steps =
        || calls.iter().flat_map(|call| &call.transaction.steps).filter(|step| step.key.space == Space::Data);
    let mut reads = Vec::new();
    for call in calls {
        let Some(Ok(Answer::Committed(outputs))) = &call.reply else { continue };
        let [(_, Output::Walked(walked))] = &outputs[..] else { continue };
        let read = |key: &Key| {
            let times_met = walked.keys.iter().filter(|(name, _)| *name == key.name).count();
            (key.clone(), Op::Exists, times_met as i64)
        };
        let database = call.transaction.steps[0].key.database;
        let keys = BTreeSet::from_iter(steps().map(|step| &step.key).filter(|key| key.database == database))
            .into_iter();
        if walked.source == KeySource::Store {
            reads.extend(keys.map(|key| call.with_steps([read(key)])));
        } else {
            let (mortal, lasting): (Vec<_>, Vec<_>) =
                keys.map(read).partition(|(key, ..)| mortal.contains(key));
            reads.push(call.with_steps(lasting));
            reads.extend(
                mortal.into_iter().filter(|(.., times_met)| *times_met > 0).map(|met| call.with_steps([met])),
            );
        }
    }
    reads
}

//! Lets the blocking pops of a pipeline share a transaction, as far as none of them would block.
//!
//! As for [a single one](super::blocked), a read comes first, so that no write is sent to an empty queue. It counts each key's elements. The
//! pops that those suffice for get steps that take from the right key, and decline their whole transaction if another client was quicker.

use std::collections::BTreeMap;

use skein_data::{Answer, Blob, CollectionOp, Condition, ListOp, Op, Output, SortedSetOp, Span, Transaction};

use super::blocked::transaction;
use crate::error::Error;
use crate::limits::MAX_MERGED_COMMANDS;
use crate::plan::{Goal, Plan};

/// How many elements each key has.
#[derive(Default)]
pub(super) struct Stock(BTreeMap<Blob, u64>);

fn on_collection(op: &Op) -> Option<&CollectionOp> {
    if let Op::Collection(op) = op { Some(op) } else { None }
}

/// The keys of a blocking pop, the read that counts their elements, and the most that it takes.
fn demand(plan: &Plan) -> Option<(&[Blob], Op, u64)> {
    match &plan.waiting.as_ref()?.goal {
        Goal::Move(source) => Some((std::slice::from_ref(source), ListOp::Length.into(), 1)),
        Goal::Pop { keys, pop, .. } => match *on_collection(pop)? {
            CollectionOp::List(ListOp::Pop(_, count)) => Some((keys, ListOp::Length.into(), count)),
            CollectionOp::SortedSet(SortedSetOp::Pop(_, count)) => {
                Some((keys, SortedSetOp::Count(Span::Indexes(0, -1)).into(), count))
            }
            _ => None,
        },
        Goal::Read { .. } | Goal::ReadNew(_) => None,
    }
}

impl Stock {
    /// The keys of the pops among `plans` and the read that counts their elements, if the first plan is one of several pops.
    pub fn ask<'a>(mut plans: impl Iterator<Item = &'a Plan>) -> Option<(Self, Transaction)> {
        let (first, mut reads, mut pops) = (demand(plans.next()?)?, BTreeMap::new(), 0);
        for (keys, read, _) in [first].into_iter().chain(plans.filter_map(demand)) {
            if reads.len() + keys.len() > MAX_MERGED_COMMANDS {
                break;
            }
            reads.extend(keys.iter().map(|key| (key, read.clone())));
            pops += 1;
        }
        (pops > 1).then(|| {
            (Self(reads.keys().map(|&key| (key.clone(), 0)).collect()), transaction(reads.into_iter()))
        })
    }

    /// Takes the answer to that read. Returns false if it has failed.
    pub fn on_answer(&mut self, answer: &Result<Answer, Error>) -> bool {
        let Ok(Answer::Committed(outputs)) = answer else { return false };
        for (count, (_, output)) in self.0.values_mut().zip(outputs) {
            *count = if let Output::Integer(elements) = *output { elements as u64 } else { 0 };
        }
        true
    }

    /// Accounts for the next unit of the pipeline, and gives a pop its steps. Returns false if it might block.
    pub fn serve(&mut self, plan: &mut Plan) -> bool {
        let Some(waiting) = &plan.waiting else {
            self.note_pushes(plan);
            return true;
        };
        let Some((keys, _, taken)) = demand(plan) else { return false };
        let at = keys.iter().take_while(|key| self.0.get(*key) == Some(&0)).count();
        let Some(count) = keys.get(at).and_then(|key| self.0.get_mut(key)) else { return false };
        *count = count.saturating_sub(taken);
        let take = match (&waiting.goal, plan.steps()) {
            (Goal::Pop { pop, .. }, _) => (&keys[at], pop.clone()),
            (_, [.., procedure]) => (&procedure.key.name, procedure.op.clone()),
            _ => unreachable!("a move has a step"),
        };
        let empty = keys[..at].iter().map(|key| (key, Op::Require(Condition::Absent)));
        plan.transaction = transaction(empty.chain([(&keys[at], Op::Require(Condition::Exists)), take]));
        true
    }

    fn note_pushes(&mut self, plan: &Plan) {
        for step in plan.steps() {
            let added = match on_collection(&step.op) {
                Some(CollectionOp::List(ListOp::Push { elements, creates: true, .. })) => elements.len(),
                _ => continue,
            };
            self.0.get_mut(&step.key.name).into_iter().for_each(|count| *count += added as u64);
        }
    }
}

/// What a pop would have output alone, given the `outputs` of the steps that it was [served](Stock::serve).
pub(super) fn popped(plan: &Plan, outputs: &[(u32, Output)]) -> Option<[(u32, Output); 1]> {
    let Goal::Pop { output, .. } = plan.waiting.as_ref()?.goal else { return None };
    Some([(0, output(plan.steps().last()?.key.name.clone(), outputs.last()?.1.clone()))])
}

//! Lets the blocking commands of a pipeline share a transaction, as far as none of them would block.
//!
//! As for [a single one](super::blocked), a read comes first, so that no write is sent to an empty queue. It counts each key's elements. The
//! pops that those suffice for get steps that take from the right key, and decline their whole transaction if another client was quicker.
//! A read of streams instead [expects](Op::Expect) to find an entry, and its transaction is stale otherwise.

use std::collections::BTreeMap;

use skein_data::script::Expected;
use skein_data::{
    Answer, AwaitedKey, Blob, CollectionOp, Condition, GroupAction, GroupsQuery, Level, ListOp, Op, Output,
    SortedSetOp, Span, StreamOp, Transaction, Want,
};

use super::blocked::{transaction, unguarded};
use crate::error::Error;
use crate::limits::MAX_MERGED_COMMANDS;
use crate::plan::{Goal, Plan};

#[derive(Default)]
pub(super) struct Stock {
    /// How many each key has.
    elements: BTreeMap<Blob, u64>,
    /// At most how many entries a stream has for a reader, and what its [`probe`] has found. `None` if it has none.
    entries: BTreeMap<AwaitedKey, Option<(u64, Expected)>>,
}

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

/// What a blocking read wants of each stream, and the most that it takes.
fn wants(plan: &Plan) -> Vec<(AwaitedKey, u64)> {
    let steps = unguarded(plan.steps()).iter();
    match plan.waiting.as_ref().map(|waiting| &waiting.goal) {
        Some(Goal::Read { after, .. }) => Vec::from_iter(
            steps
                .zip(after)
                .filter_map(|(step, id)| Some(((step.key.name.clone(), Want::EntryAfter((*id)?)), 0))),
        ),
        Some(Goal::ReadNew(group)) if plan.level >= Level::THIRD => {
            Vec::from_iter(steps.filter_map(|step| {
                let CollectionOp::Stream(StreamOp::Group(op)) = on_collection(&step.op)? else { return None };
                let GroupAction::ReadNew { limit, .. } = op.action else { return None };
                Some(((step.key.name.clone(), Want::NewTo(group.clone())), limit))
            }))
        }
        _ => Vec::new(),
    }
}

/// The read that shows whether a stream has anything that is wanted.
fn probe(want: &Want) -> Op {
    match want {
        Want::EntryAfter(id) => StreamOp::after(*id, 1).into(),
        Want::NewTo(group) => StreamOp::on_group(group.clone(), GroupAction::Peek).into(),
        Want::Element | Want::Member => unreachable!("no stream has those"),
    }
}

/// The lag in the `figures` of a stream's groups. Deleted entries can make it unknown, and trimmed ones too high.
fn lag(figures: &Output, group: &Blob) -> Option<u64> {
    let row = figures.items().iter().map(Output::items).find(|row| row[0].string() == Some(group))?;
    if let Output::Integer(lag @ 1..) = *row.last()? { Some(lag as u64) } else { None }
}

impl Stock {
    /// The keys of the blocking commands among `plans` and the read that counts what they have, if the first plan is one of several.
    pub fn ask<'a>(plans: impl Iterator<Item = &'a Plan>) -> Option<(Self, Transaction)> {
        let (mut stock, mut lengths, mut blocking) = (Self::default(), BTreeMap::new(), 0);
        for plan in plans {
            let ((keys, length, _), wants) = (demand(plan).unwrap_or((&[], Op::Exists, 0)), wants(plan));
            let more = keys.len() + wants.len();
            if blocking + more == 0 || lengths.len() + stock.entries.len() + more > MAX_MERGED_COMMANDS {
                break;
            }
            lengths.extend(keys.iter().map(|key| (key, length.clone())));
            stock.entries.extend(wants.into_iter().map(|(wanted, _)| (wanted, None)));
            blocking += usize::from(more > 0);
        }
        stock.elements = lengths.keys().map(|&key| (key.clone(), 0)).collect();
        let probes = stock.entries.keys().flat_map(|(key, want)| {
            let figures =
                matches!(want, Want::NewTo(_)).then(|| StreamOp::Groups(GroupsQuery::Figures).into());
            [probe(want)].into_iter().chain(figures).map(move |op| (key, op))
        });
        let read = (blocking > 1).then(|| transaction(lengths.into_iter().chain(probes)))?;
        Some((stock, read))
    }

    /// Takes the answer to that read. Returns false if it has failed.
    pub fn on_answer(&mut self, answer: &Result<Answer, Error>) -> bool {
        let Ok(Answer::Committed(outputs)) = answer else { return false };
        let mut outputs = outputs.iter().map(|(_, output)| output);
        let mut next = || outputs.next().expect("each read has an output");
        for count in self.elements.values_mut() {
            *count = if let Output::Integer(elements) = *next() { elements as u64 } else { 0 };
        }
        for ((_, want), found) in &mut self.entries {
            let probed = next();
            let count = if let Want::NewTo(group) = want { lag(next(), group) } else { None };
            let has_any = *probed == Output::flag(true) || !probed.items().is_empty();
            *found = has_any.then(|| (count.unwrap_or(u64::MAX), Expected::of(&Ok(probed.clone()))));
        }
        true
    }

    /// Accounts for the next unit of the pipeline, and gives a pop its steps. Returns false if it might block.
    pub fn serve(&mut self, plan: &mut Plan) -> bool {
        let Some(waiting) = &plan.waiting else {
            self.note_pushes(plan);
            return true;
        };
        let Some((keys, _, taken)) = demand(plan) else { return self.serve_read(plan) };
        let at = keys.iter().take_while(|key| self.elements.get(*key) == Some(&0)).count();
        let Some(count) = keys.get(at).and_then(|key| self.elements.get_mut(key)) else { return false };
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

    fn serve_read(&mut self, plan: &mut Plan) -> bool {
        let mut guard = None;
        for (wanted, taken) in wants(plan) {
            if let Some(Some((count, expected))) = self.entries.get_mut(&wanted)
                && *count > 0
            {
                *count = count.saturating_sub(taken);
                guard.get_or_insert((wanted, expected.clone()));
            }
        }
        let Some(((key, want), expected)) = guard else { return false };
        let reads = unguarded(plan.steps()).iter().map(|step| (&step.key.name, step.op.clone()));
        plan.transaction =
            transaction([(&key, probe(&want)), (&key, Op::Expect(expected))].into_iter().chain(reads));
        true
    }

    fn note_pushes(&mut self, plan: &Plan) {
        for step in plan.steps() {
            let added = match on_collection(&step.op) {
                Some(CollectionOp::List(ListOp::Push { elements, creates: true, .. })) => elements.len(),
                _ => continue,
            };
            self.elements.get_mut(&step.key.name).into_iter().for_each(|count| *count += added as u64);
        }
    }
}

/// What a pop would have output alone, given the `outputs` of the steps that it was [served](Stock::serve).
pub(super) fn popped(plan: &Plan, outputs: &[(u32, Output)]) -> Option<[(u32, Output); 1]> {
    let Goal::Pop { output, .. } = plan.waiting.as_ref()?.goal else { return None };
    Some([(0, output(plan.steps().last()?.key.name.clone(), outputs.last()?.1.clone()))])
}

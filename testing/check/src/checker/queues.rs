//! A queue keeps every acknowledged element once, in order, in all four of its keys.
//!
//! An element is pushed to a list and added to a set and a sorted set in one transaction. `LMOVE` later takes it to a second
//! list, mostly on another shard. So the second list followed by the first shows all pushes, in the order of their commits.

use std::collections::{BTreeMap, BTreeSet};

use skein_cluster::resp::Reply;

use super::violation::Violation;
use crate::history::{Ending, Operation};
use crate::workload::{Intent, QueueOp};

/// The committed operations on one queue.
#[derive(Default)]
struct Queue<'a> {
    pushes: BTreeMap<u64, &'a Operation>,
    moves: Vec<&'a Operation>,
    reads: Vec<(&'a Operation, Contents)>,
}

/// What one read saw. An element is the id of the operation that pushed it.
struct Contents {
    /// The moved elements, followed by those that wait.
    all: Vec<u64>,
    moved: usize,
    set: Vec<u64>,
    sorted_set: Vec<u64>,
}

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    let mut queues = BTreeMap::<u64, Queue>::new();
    for operation in operations.iter().filter(|operation| operation.ending() == Ending::Done) {
        let Intent::Queue { queue, op } = operation.intent else { continue };
        let queue = queues.entry(queue).or_default();
        match op {
            QueueOp::Push => _ = queue.pushes.insert(operation.id, operation),
            QueueOp::Move => queue.moves.push(operation),
            QueueOp::Read => {
                queue.reads.extend(operation.results().map(|replies| (operation, contents(replies))))
            }
        }
    }
    let mut violations = Vec::new();
    for (number, queue) in &queues {
        let longest =
            queue.reads.iter().map(|(_, seen)| &seen.all[..]).max_by_key(|all| all.len()).unwrap_or_default();
        let reads = queue.reads.iter().map(|(read, seen)| (read, queue.read_flaw(read, seen, longest)));
        for (operation, flaw) in
            reads.chain(queue.moves.iter().map(|one| (one, queue.move_flaw(one, longest))))
        {
            let evidence =
                || format!("operation {} shows it; queue {number} came to hold {longest:?}", operation.id);
            violations.extend(flaw.map(|flaw| Violation::new(flaw, evidence())));
        }
    }
    violations
}

/// Anything that is no element becomes one that nobody pushed.
fn element(reply: &Reply) -> u64 {
    if let Reply::Text(text) = reply { text.parse().unwrap_or(u64::MAX) } else { u64::MAX }
}

fn contents(replies: &[Reply]) -> Contents {
    let [moved, waiting, mut set, sorted_set] = [0, 1, 2, 3].map(|at| match replies.get(at) {
        Some(Reply::Array(items)) => items.iter().map(element).collect(),
        _ => vec![u64::MAX],
    });
    set.sort_unstable();
    Contents { moved: moved.len(), all: [moved, waiting].concat(), set, sorted_set }
}

impl Queue<'_> {
    /// How many elements must have been moved, and how many may have been, at the instant of `operation`.
    fn moved_before(&self, operation: &Operation) -> (usize, usize) {
        let others =
            self.moves.iter().filter(|one| one.id != operation.id && one.results() != Some(&[Reply::Null]));
        let least = others
            .clone()
            .filter(|one| one.results().is_some() && one.ended_us() < operation.began_us())
            .count();
        (least, others.filter(|one| one.began_us() < operation.ended_us()).count())
    }

    fn pushed_before(&self, operation: &Operation) -> impl Iterator<Item = &u64> {
        self.pushes.iter().filter(|(_, push)| push.ended_us() < operation.began_us()).map(|(id, _)| id)
    }

    fn read_flaw(&self, read: &Operation, seen: &Contents, longest: &[u64]) -> Option<&'static str> {
        let distinct = Vec::from_iter(BTreeSet::from_iter(seen.all.iter().copied()));
        let was_pushed = |id| self.pushes.get(id).is_some_and(|push| push.began_us() < read.ended_us());
        let is_in_time =
            |(at, id)| self.pushed_before(self.pushes[id]).all(|earlier| seen.all[..at].contains(earlier));
        let (least, most) = self.moved_before(read);
        if distinct.len() < seen.all.len() || !distinct.iter().all(was_pushed) {
            Some("element from nowhere")
        } else if !self.pushed_before(read).all(|id| distinct.contains(id)) {
            Some("lost element or stale read")
        } else if seen.set != distinct || seen.sorted_set != distinct {
            Some("partial push")
        } else if !longest.starts_with(&seen.all) || !seen.all.iter().enumerate().all(is_in_time) {
            Some("elements out of order")
        } else {
            (!(least..=most).contains(&seen.moved)).then_some("lost or doubled move")
        }
    }

    fn move_flaw(&self, own: &Operation, longest: &[u64]) -> Option<&'static str> {
        let ((least, most), reply) = (self.moved_before(own), own.results()?.first()?);
        if *reply == Reply::Null {
            return (self.pushed_before(own).count() > most).then_some("queue wrongly empty");
        }
        let is_shared = self.moves.iter().any(|other| other.id != own.id && other.results() == own.results());
        let rank = longest.iter().position(|&id| id == element(reply));
        let is_first = self.pushes.contains_key(&element(reply))
            && rank.is_none_or(|rank| (least..=most).contains(&rank));
        (is_shared || !is_first).then_some("wrong element moved")
    }
}

//! Replays the crowd's units on the model, in the order of the numbers that they took.
//!
//! Each connection's units go in the order of their sending. The model's own counter says which connection is next. A unit that took no
//! number goes as soon as it can: one that failed must fail in the model too, at some instant between its request and its reply.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::model::Model;
use super::unit::Unit;
use super::value::Value;
use crate::check::Invariant::{DefiniteOutcomes, StrictSerializability};
use crate::check::{CheckResult, Violation, ensure};

/// The replay of one train.
pub(super) struct Replay<'a> {
    model: &'a mut Model,
    home: u8,
    counter: &'a str,
    /// The numbers that units have taken, by the units' own.
    taken: BTreeMap<usize, i64>,
    /// When those were answered that are still to come.
    answers: BTreeSet<(u64, usize)>,
    /// When the latest was sent that has been replayed.
    sent_us: u64,
}

/// Runs a unit whose place in the order is known, and compares its reply.
pub(super) fn run_next(model: &mut Model, unit: &Unit, home: u8) -> CheckResult {
    if unit.reply.as_ref().is_some_and(Value::is_error) && may_fail(model, unit) {
        return Ok(());
    }
    let expected = model.run(unit, false);
    let is_right = match (&expected, &unit.reply) {
        (Ok(_), None) => true,
        (Ok(items), Some(_)) => {
            items.len() == unit.told().len()
                && items.iter().zip(unit.told()).all(|(it, told)| it.allows(told))
        }
        (Err(_), _) => false,
    };
    ensure!(is_right, StrictSerializability, "{}, but in the model {expected:?}", unit.describe(home));
    Ok(())
}

/// An error does not show what the unit's probes have found, so they may have found anything.
fn may_fail(model: &mut Model, unit: &Unit) -> bool {
    let probes = unit.shape.calls().filter(|call| call.is_probe).count();
    (0..1 << probes).any(|found| model.run(&unit.having_found(found), true).is_err())
}

impl<'a> Replay<'a> {
    pub fn new(model: &'a mut Model, home: u8, counter: &'a str) -> Self {
        Self { model, home, counter, taken: BTreeMap::new(), answers: BTreeSet::new(), sent_us: 0 }
    }

    /// The `ledger` has the units that have taken the numbers from 1 on. Without one, every unit must have its reply.
    pub fn run(mut self, connections: &[Vec<&Unit>], ledger: Option<&[Value]>) -> CheckResult {
        let listed = ledger.iter().flat_map(|it| *it).map(|unit| unit.number() as usize).zip(1..);
        let listed: BTreeMap<_, i64> = listed.collect();
        for unit in connections.iter().flatten() {
            let (told, listed) = (unit.taken(), listed.get(&unit.number).copied());
            let is_true = match (ledger, &unit.reply) {
                (Some(_), Some(_)) => listed == told.filter(|&taken| taken > 0),
                (None, None) => false,
                _ => true,
            };
            ensure!(is_true, DefiniteOutcomes, "{}, and the ledger has {listed:?}", unit.describe(self.home));
            if let Some(taken) = told.or(listed) {
                self.taken.insert(unit.number, taken);
                self.answers.insert((unit.answered_us, unit.number));
            }
        }
        let counts = |unit: &&Unit| {
            self.taken.contains_key(&unit.number) || (unit.reply.is_some() && !unit.is_refused())
        };
        let mut queues = Vec::from_iter(
            connections.iter().map(|it| VecDeque::from_iter(it.iter().copied().filter(counts))),
        );
        loop {
            let (count, to_come) = (self.model.ask(&["GET", self.counter]).number(), self.answers.len());
            for queue in &mut queues {
                while let Some(unit) = queue.front()
                    && self.passes_at(unit, count)?
                {
                    queue.pop_front();
                }
            }
            // One that has only read may have let another begin.
            if self.answers.len() < to_come {
                continue;
            }
            let is_next = |unit: &mut &Unit| self.taken.get(&unit.number) == Some(&(count + 1));
            match queues.iter_mut().find_map(|queue| queue.pop_front_if(is_next)) {
                Some(unit) => self.place(unit)?,
                None => return self.explain(&queues, count).map_or(Ok(()), Err),
            }
        }
    }

    /// Replays a unit that takes no number, if it belongs here.
    fn passes_at(&mut self, unit: &Unit, count: i64) -> CheckResult<bool> {
        match self.taken.get(&unit.number) {
            Some(&taken) if taken == -1 - count => self.place(unit).map(|()| true),
            Some(_) => Ok(false),
            // Its keys are its client's own.
            None if unit.shape.taker.is_none() => run_next(self.model, unit, self.home).map(|()| true),
            None => {
                let has_begun = self.answers.first().is_none_or(|&(at_us, _)| unit.sent_us <= at_us);
                Ok(has_begun && self.sent_us <= unit.answered_us && may_fail(self.model, unit))
            }
        }
    }

    fn place(&mut self, unit: &Unit) -> CheckResult {
        ensure!(
            self.sent_us <= unit.answered_us,
            StrictSerializability,
            "{}, but follows one that was sent at {} us",
            unit.describe(self.home),
            self.sent_us
        );
        self.answers.remove(&(unit.answered_us, unit.number));
        // Those that only read the same count may have done so in any order.
        if self.taken[&unit.number] > 0 {
            self.sent_us = self.sent_us.max(unit.sent_us);
        }
        run_next(self.model, unit, self.home)
    }

    /// Says why the replay is stuck, unless it is done.
    fn explain(&self, queues: &[VecDeque<&Unit>], count: i64) -> Option<Violation> {
        let has_next = |queue: &&VecDeque<&Unit>| {
            queue.iter().any(|unit| self.taken.get(&unit.number) == Some(&(count + 1)))
        };
        let heads = || queues.iter().filter_map(|queue| queue.front());
        let (invariant, why, unit) = match queues.iter().find(has_next) {
            Some(queue) => (StrictSerializability, "has no place before its pipeline's next", queue[0]),
            None => match heads()
                .filter(|it| self.taken.contains_key(&it.number))
                .min_by_key(|it| it.answered_us)
            {
                Some(unit) => (DefiniteOutcomes, "is left, since no client was told the next number", *unit),
                None => (StrictSerializability, "never fails in the model", *heads().next()?),
            },
        };
        Some(Violation {
            invariant,
            evidence: format!("after number {count}, {} {why}", unit.describe(self.home)),
        })
    }
}

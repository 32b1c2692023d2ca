//! Keeps the deadlines of a pipeline's entries from adding up.
//!
//! A request's deadline counts from when it leaves the session. Beside a shard that refuses slowly, a pipeline would be
//! answered at one entry for each deadline. So the time that a refusal took is charged to the entries that waited behind it
//! and need one of its shards. Once that comes to a deadline, they get the same refusal without being sent. Time that is spent
//! behind successful requests does not count, or long pipelines would be refused on a healthy cluster.

use skein_data::{Answer, Op, ShardId, SlotMap, Space};

use crate::NodeInfo;
use crate::error::Error;
use crate::interpreter::Work;
use crate::plan::Plan;

/// A little less than a request's deadline.
const OVERDUE_US: u64 = 600_000;

/// A quicker refusal delays a pipeline no more than an answer does.
const SLOW_REFUSAL_US: u64 = 50_000;

/// What an entry has lost behind refusals.
#[derive(Default)]
pub(super) struct Delay {
    charged_us: u64,
    refusal: Option<Box<Error>>,
}

impl Delay {
    /// The entry's answer, if it is overdue.
    pub fn refusal(&self) -> Option<&Error> {
        self.refusal.as_deref()
    }
}

/// An entry that was sent alone.
pub(super) struct Started {
    shards: Vec<ShardId>,
    at_us: u64,
    /// How many entries were behind it.
    waiting: usize,
    refusal: Option<Error>,
    /// It is refused where a request without a token would [wait](super::patience), so those are not charged.
    spares_tokenless: bool,
}

impl Started {
    pub fn new(plan: &Plan, waiting: usize, node: &dyn NodeInfo) -> Self {
        Self {
            shards: shards_of(plan, node.slot_map()),
            at_us: node.unix_us(),
            waiting,
            refusal: None,
            spares_tokenless: !plan.database().is_zero() && plan.transaction.token.is_some(),
        }
    }

    pub fn on_answer(&mut self, answer: &Result<Answer, Error>) {
        self.refusal = answer.as_ref().err().filter(|error| matches!(error, Error::Refused(_))).cloned();
    }

    /// If it was refused, charges the entries behind it.
    pub fn charge<'a>(self, queue: impl Iterator<Item = (&'a Work, &'a mut Delay)>, node: &dyn NodeInfo) {
        let Some(refusal) = self.refusal else { return };
        let took_us = node.unix_us().saturating_sub(self.at_us).min(OVERDUE_US);
        if took_us < SLOW_REFUSAL_US {
            return;
        }
        for (work, delay) in queue.take(self.waiting) {
            let Work::Run(plan, _) = work else { continue };
            if self.spares_tokenless && plan.transaction.token.is_none() {
                continue;
            }
            let shards = shards_of(plan, node.slot_map());
            // A refusal does not say which shard caused it. An entry that may not need that one is charged half.
            delay.charged_us += match self.shards.iter().filter(|it| shards.binary_search(it).is_ok()).count()
            {
                0 => 0,
                common if common == self.shards.len() => took_us,
                _ => took_us / 2,
            };
            if delay.charged_us >= OVERDUE_US {
                delay.refusal.get_or_insert_with(|| Box::new(refusal.clone()));
            }
        }
    }
}

/// The shards that a plan needs, in order. One that names no keys may need any.
pub(super) fn shards_of(plan: &Plan, slots: &SlotMap) -> Vec<ShardId> {
    let mut keys: Vec<_> = plan.transaction.token.iter().map(|token| token.key.clone()).collect();
    for step in plan.steps() {
        match &step.op {
            Op::Eval(eval) if eval.keys > 0 => keys.extend(step.declared_keys()),
            _ if !step.key.database.is_zero() => keys.push(step.key.clone()),
            Op::Eval(_) => return slots.active().collect(),
            _ if step.key.space == Space::All => return slots.active().collect(),
            _ => keys.push(step.key.clone()),
        }
    }
    // Thousands of steps can share one long key.
    keys.dedup();
    let mut shards: Vec<_> = keys.iter().map(|key| slots.shard_of(key)).collect();
    shards.sort_unstable();
    shards.dedup();
    shards
}

//! Combines the units at the front of a pipeline, which are commands and whole blocks, into one transaction.
//!
//! There are two ways:
//!
//! - **Merging** concatenates their steps. It costs the shards nothing extra, but the result commits or fails as a whole. So
//!   it is for units without conditions and tokens, which can only be rejected by an error, and seldom are.
//! - A [**batch**](Transaction::batch) keeps them apart, and each gets its own answer. It is used as soon as one unit needs that,
//!   and for scripts that are in blocks or beside other commands.

use skein_data::limits::{MAX_RUNS_IN_BATCH, MAX_STEPS, MAX_TRANSACTION_BYTES};
use skein_data::{Level, Op, Step, Transaction, WriteDeadline};

use crate::added_entries::AddedEntries;
use crate::interpreter::Work;
use crate::limits::{MAX_COMBINED_BYTES, MAX_MERGED_COMMANDS, MAX_MERGED_SCRIPTS};
use crate::node::NodeInfo;
use crate::one_clock::FewClocks;
use crate::plan::Plan;
use crate::reply::{ReplyFormat, Shape};

/// A transaction for the first `entries` of a pipeline.
pub(super) struct Combined {
    pub entries: usize,
    pub transaction: Transaction,
}

/// What a unit, or any of several, does that limits how it can be combined.
#[derive(Clone, Copy, Default)]
struct Traits {
    is_block: bool,
    /// It has a token or a condition.
    needs_batch: bool,
    /// It flushes, or is a `WATCH`.
    needs_merge: bool,
    /// It has a step that the session must run before a shard can.
    is_script: bool,
    /// Its node does not have that script.
    lacks_source: bool,
    /// It is anything but a script by itself.
    is_other: bool,
    writes: bool,
    is_watch: bool,
}

impl Traits {
    fn of(plan: &Plan, format: &ReplyFormat) -> Self {
        let is_watch = matches!(format, ReplyFormat::Command(Shape::Watch(_)));
        let mut traits = Self {
            is_block: matches!(format, ReplyFormat::Block(_)),
            needs_batch: plan.transaction.token.is_some(),
            needs_merge: is_watch,
            is_watch,
            ..Self::default()
        };
        for Step { op, .. } in plan.steps() {
            traits.needs_batch |= op.traits().is_condition;
            traits.needs_merge |= op.flushes();
            traits.is_script |= matches!(op, Op::Eval(_));
            traits.lacks_source |= matches!(op, Op::Eval(eval) if eval.source.is_none());
            traits.writes |= op.writes();
        }
        traits.is_other = traits.is_block || !traits.is_script;
        traits
    }

    /// Only a batch can have these together. A plain command is never stale, and must not wait while a later script is retried. And a
    /// block's script has its own positions.
    fn mixes_scripts(self) -> bool {
        self.is_script && self.is_other
    }

    fn union(self, other: Self) -> Self {
        Self {
            is_block: self.is_block || other.is_block,
            needs_batch: self.needs_batch || other.needs_batch,
            needs_merge: self.needs_merge || other.needs_merge,
            is_script: self.is_script || other.is_script,
            lacks_source: self.lacks_source || other.lacks_source,
            is_other: self.is_other || other.is_other,
            writes: self.writes || other.writes,
            is_watch: self.is_watch || other.is_watch,
        }
    }
}

/// The units that have been chosen so far.
pub(super) struct Combination<'a> {
    plans: Vec<&'a Plan>,
    added: AddedEntries,
    traits: Traits,
    max_units: usize,
    steps: usize,
    payload_bytes: usize,
    /// The entries that were offered, and those up to the last unit.
    offered: usize,
    entries: usize,
    has_watches: bool,
    batches_scripts: bool,
    written_bytes: usize,
    /// See [`LargeRounds`](super::window::LargeRounds).
    pub most_written_bytes: usize,
    pub clocks: FewClocks<'a>,
    host: &'a dyn NodeInfo,
}

impl<'a> Combination<'a> {
    /// `has_watches` says that the next block needs guards, which it gets only once it is at the front.
    pub fn new(
        max_units: usize,
        has_watches: bool,
        may_batch_scripts: bool,
        (most_exact, has_timed_scripts): (usize, bool),
        host: &'a dyn NodeInfo,
    ) -> Self {
        let traits = Traits { is_other: has_timed_scripts, ..Traits::default() };
        let clocks = FewClocks::new(host.slot_map(), most_exact);
        Self {
            plans: Vec::new(),
            added: AddedEntries::default(),
            traits,
            max_units,
            steps: 0,
            payload_bytes: 0,
            offered: 0,
            entries: 0,
            has_watches,
            batches_scripts: may_batch_scripts && host.level() >= Level::DATABASES,
            written_bytes: 0,
            most_written_bytes: MAX_TRANSACTION_BYTES,
            clocks,
            host,
        }
    }

    pub fn units(&self) -> usize {
        self.plans.len()
    }

    pub fn could_lose_entries_to(&self, plan: &Plan) -> bool {
        self.added.could_be_lost_to(plan.steps(), || self.host.unix_us())
    }

    /// Goes past the next entry of the pipeline, which is answered after the transaction.
    pub fn pass(&mut self) {
        self.offered += 1;
    }

    /// Takes the next entry of the pipeline, or returns false if the transaction must end before it.
    pub fn add(&mut self, work: &'a Work) -> bool {
        self.offered += 1;
        let (plan, format) = match work {
            Work::Reply(_) => return true,
            Work::Run(plan, _) if plan.level_refusal(self.host).is_some() => return false,
            Work::Run(plan, format) if !plan.is_empty() && !plan.walks() && plan.waiting.is_none() => {
                (plan, format)
            }
            _ => return false,
        };
        let unit = Traits::of(plan, format);
        let token = plan.transaction.token.as_ref();
        self.steps += plan.steps().len() + usize::from(token.is_some());
        self.payload_bytes += plan.payload_bytes() + token.map_or(0, |token| token.key.name.len());
        self.written_bytes += WriteDeadline::carried_bytes(plan.steps());
        if !self.allows(unit)
            || !self.has_room(self.traits.union(unit))
            || !self.clocks.admits(plan.steps(), self.host)
        {
            return false;
        }
        self.plans.push(plan);
        self.added.note(plan.steps(), || self.host.unix_us());
        (self.traits, self.entries) = (self.traits.union(unit), self.offered);
        true
    }

    fn allows(&self, unit: Traits) -> bool {
        let (earlier, all) = (self.traits, self.traits.union(unit));
        let mixes_scripts =
            all.mixes_scripts() && (!self.batches_scripts || all.needs_merge || all.lacks_source);
        // Versions are read from before the transaction, and would miss its own writes.
        let watches_too_early = unit.is_watch && earlier.writes;
        let lacks_guards = unit.is_block && (self.has_watches || earlier.is_watch);
        !(mixes_scripts || watches_too_early || lacks_guards || (all.needs_batch && all.needs_merge))
    }

    fn has_room(&self, all: Traits) -> bool {
        let max_units = self.max_units.min(match all.is_script {
            true if all.mixes_scripts() => MAX_RUNS_IN_BATCH,
            true => MAX_MERGED_SCRIPTS,
            false => usize::MAX,
        });
        // A few large values may share a round, which bulk loads need. Otherwise a large transaction only delays others.
        let is_short = self.units() < MAX_MERGED_COMMANDS && !all.is_block && !all.mixes_scripts();
        let max_bytes = if is_short { MAX_TRANSACTION_BYTES } else { MAX_COMBINED_BYTES };
        self.units() < max_units
            && self.steps <= MAX_STEPS
            && self.payload_bytes <= max_bytes
            && self.written_bytes <= self.most_written_bytes
    }

    /// `None` unless there are several units.
    pub fn finish(self) -> Option<Combined> {
        if self.units() < 2 {
            return None;
        }
        let members = self.plans.iter().map(|plan| &plan.transaction);
        let transaction = if self.traits.needs_batch || self.traits.mixes_scripts() {
            Transaction::batch(members)
        } else {
            merge(members, self.steps)
        };
        Some(Combined { entries: self.entries, transaction })
    }
}

fn merge<'a>(units: impl Iterator<Item = &'a Transaction>, capacity: usize) -> Transaction {
    let mut steps = Vec::with_capacity(capacity.min(MAX_STEPS));
    for (position, step) in (0..).zip(units.flat_map(|unit| &unit.steps)) {
        let mut step = Step { position, ..step.clone() };
        if let Op::Eval(eval) = &mut step.op {
            eval.is_merged = true;
        }
        steps.push(step);
    }
    Transaction { steps, token: None }
}

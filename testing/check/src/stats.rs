//! Counts of what a round exercised.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Answer, Ending, Operation};
use crate::workload::{Booking, Intent};
use crate::{FaultKind, InjectedFault};

/// What a round exercised.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    /// Faults of each kind. A kill of all nodes is one fault.
    pub faults: BTreeMap<FaultKind, usize>,
    /// How often a shard had lost most of its disks.
    pub lost_majorities: usize,
    /// The commands that have changed the shards or their slots.
    pub commands: Vec<&'static str>,
    /// Transactions that committed.
    pub committed: usize,
    /// Transactions that were declined, met a conflict, or were closed by `OUTCOME`.
    pub rejected: usize,
    /// Plain reads that were answered.
    pub reads: usize,
    /// Of those three, the scripts.
    pub scripts: usize,
    /// Transactions that lost a reply, and learnt their fate by resending or asking.
    pub resolved: usize,
    /// `REFUSED` replies.
    pub refusals: usize,
}

impl Stats {
    pub(crate) fn of(operations: &[Operation], fault_log: &[InjectedFault]) -> Self {
        let mut stats = Self::default();
        for (kind, _) in
            fault_log.iter().map(|injected| (injected.kind, injected.from_us)).collect::<BTreeSet<_>>()
        {
            *stats.faults.entry(kind).or_default() += 1;
        }
        for operation in operations {
            let rewrites = matches!(&operation.intent, Intent::Script(script) if !script.elements.is_empty());
            let is_settled = operation.answers().any(Answer::is_verdict);
            match operation.ending() {
                Ending::Done if is_settled || rewrites => stats.committed += 1,
                Ending::Done => stats.reads += 1,
                Ending::Rejected => stats.rejected += 1,
                Ending::Dropped | Ending::Unknown => {}
            }
            let is_script =
                matches!(operation.intent, Intent::Script(_) | Intent::Book(Booking { is_script: true, .. }));
            stats.scripts +=
                usize::from(is_script && matches!(operation.ending(), Ending::Done | Ending::Rejected));
            let mut until_verdict = operation.answers().take_while(|answer| !answer.is_verdict());
            stats.resolved += usize::from(is_settled && until_verdict.any(|answer| answer == Answer::Lost));
            stats.refusals += operation.answers().filter(|answer| *answer == Answer::Refused).count();
        }
        stats
    }

    /// Adds another round's counts to these.
    pub fn add(&mut self, other: &Self) {
        for (kind, count) in &other.faults {
            *self.faults.entry(*kind).or_default() += count;
        }
        self.lost_majorities += other.lost_majorities;
        self.commands.extend(&other.commands);
        self.committed += other.committed;
        self.rejected += other.rejected;
        self.reads += other.reads;
        self.resolved += other.resolved;
        self.scripts += other.scripts;
        self.refusals += other.refusals;
    }
}

impl std::fmt::Display for Stats {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            faults,
            lost_majorities,
            commands,
            committed,
            rejected,
            reads,
            resolved,
            scripts,
            refusals,
        } = self;
        let kinds: Vec<_> = faults.iter().map(|(kind, count)| format!("{count} {}", kind.name())).collect();
        writeln!(f, "{} faults: {}.", faults.values().sum::<usize>(), kinds.join(", "))?;
        if commands.is_empty() {
            writeln!(f, "A shard had lost most of its disks {lost_majorities} times.")?;
        } else {
            let counted = |name| format!("{} {name}", commands.iter().filter(|other| *other == name).count());
            writeln!(
                f,
                "Commands: {}.",
                Vec::from_iter(BTreeSet::from_iter(commands).into_iter().map(counted)).join(", ")
            )?;
        }
        write!(
            f,
            "{committed} commits, {rejected} declines or conflicts, {reads} reads, among them {scripts} scripts; \
             {resolved} lost replies resolved, {refusals} refusals."
        )
    }
}

//! Failures that clients cannot see, because the other replicas cover for them.

use super::violation::Violation;
use crate::{FaultKind, InjectedFault};

/// A node must never panic. Nor may it find its data damaged more often than we damaged it: it would rebuild
/// and carry on, but a kill that can ruin one disk can ruin all three.
pub fn check_log(node: &str, log: &str, fault_log: &[InjectedFault]) -> Vec<Violation> {
    let damaged = fault_log
        .iter()
        .filter(|injected| injected.node == node && injected.kind == FaultKind::Corrupt)
        .count();
    let violation = |kind, line| Violation::new(kind, format!("{node} logged: {line}"));
    let panics = log.lines().filter(|line| line.contains("panicked at"));
    // Several layers may log one discovery, so it counts once between two starts.
    let discoveries =
        log.split(": started ").filter_map(|life| life.lines().find(|line| line.contains(" is damaged (")));
    // A table stays damaged through a restart that comes before its repair.
    let mut tables = std::collections::HashSet::new();
    let is_new = |line: &&str| {
        line.split(' ')
            .find(|word| word.ends_with(".table"))
            .is_none_or(|table| tables.insert(table.to_owned()))
    };
    let unexplained =
        discoveries.filter(is_new).skip(damaged).map(|line| violation("damage from nowhere", line));
    panics.map(|line| violation("panic", line)).chain(unexplained).collect()
}

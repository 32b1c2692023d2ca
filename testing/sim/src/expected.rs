//! The list of load seeds that are expected to fail. Each line is a seed and the invariant that it breaks, or a comment.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::Violation;

/// The seeds that are known to miss a bound on speed.
pub struct ExpectedFailures {
    comments: String,
    entries: BTreeSet<(u64, String)>,
}

fn entry((seed, violation): &(u64, Violation)) -> (u64, String) {
    (*seed, format!("{:?}", violation.invariant))
}

impl ExpectedFailures {
    /// Reads a list.
    pub fn parse(text: &str) -> Result<Self, String> {
        let (comments, lines): (Vec<_>, Vec<_>) = text.lines().partition(|line| line.starts_with('#'));
        let parse = |line: &str| {
            let entry = line.split_once(' ').and_then(|(seed, name)| Some((seed.parse().ok()?, name.into())));
            entry.ok_or_else(|| format!("`{line}` is not a seed and an invariant"))
        };
        let entries = lines.into_iter().map(parse).collect::<Result<_, _>>()?;
        Ok(Self { comments: comments.iter().map(|line| format!("{line}\n")).collect(), entries })
    }

    /// Replaces the entries for `seeds` with those of the failures that may be listed.
    pub fn update(&mut self, seeds: &Range<u64>, failures: &[(u64, Violation)]) {
        self.entries.retain(|(seed, _)| !seeds.contains(seed));
        self.entries.extend(failures.iter().filter(|(_, it)| it.invariant.is_about_speed()).map(entry));
    }

    /// How the `failures` of `seeds` differ from the list.
    pub fn differences(&self, seeds: &Range<u64>, failures: &[(u64, Violation)]) -> Vec<String> {
        let is_excused =
            |it: &&(u64, Violation)| it.1.invariant.is_about_speed() && self.entries.contains(&entry(it));
        let found: BTreeSet<_> = failures.iter().map(entry).collect();
        let new = failures.iter().filter(|it| !is_excused(it)).map(entry);
        let gone = self.entries.difference(&found).filter(|(seed, _)| seeds.contains(seed));
        new.map(|(seed, name)| format!("seed {seed} is not expected to break {name}"))
            .chain(gone.map(|(seed, name)| format!("seed {seed} no longer breaks {name}")))
            .collect()
    }
}

impl std::fmt::Display for ExpectedFailures {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.comments)?;
        self.entries.iter().try_for_each(|(seed, name)| writeln!(f, "{seed} {name}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Invariant;

    fn failure(seed: u64, invariant: Invariant) -> (u64, Violation) {
        (seed, Violation { invariant, evidence: String::new() })
    }

    #[test]
    fn a_listed_seed_must_fail_and_in_the_listed_way() {
        let list = ExpectedFailures::parse("# Why\n3 Goodput\n30 Recovery\n").unwrap();
        let count = |failures: &[_]| list.differences(&(0..10), failures).len();
        assert_eq!(count(&[failure(3, Invariant::Goodput)]), 0);
        assert_eq!(count(&[]), 1);
        assert_eq!(count(&[failure(3, Invariant::Recovery)]), 2);
        assert_eq!(count(&[failure(3, Invariant::Goodput), failure(4, Invariant::Goodput)]), 1);
    }

    #[test]
    fn only_a_bound_on_speed_can_be_listed() {
        let failures = [failure(3, Invariant::Liveness), failure(4, Invariant::Bystanders)];
        let mut list = ExpectedFailures::parse("# Why\n3 Liveness\n4 Bystanders\n30 Recovery\n").unwrap();
        assert_eq!(list.differences(&(0..10), &failures).len(), 1);
        list.update(&(0..10), &failures);
        assert_eq!(list.to_string(), "# Why\n4 Bystanders\n30 Recovery\n");
    }
}

//! The rule that says when a restarting replica has heard enough.
//!
//! Every quorum that ever formed must have a member that has answered, and has forgotten nothing. So the members that
//! are silent or may have forgotten something must be too few to be a quorum:
//!
//! ```text
//! silent + lost + min(rollback_tolerance, unverified) < majority
//! ```
//!
//! That counts every replica, however long it has been away, and holds when all have answered too.
//! `journal/rollback-tolerance.md` has the proof, and `journal/counting-every-replica.md` shows why no exception is safe.

use crate::{MAX_REPLICAS, Replicas, Trust};

/// What a recovering replica knows of one replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Disk {
    /// The replica has not answered.
    Silent,
    /// It is empty, was damaged, belongs to another history of the shard, or its replica has since filled another.
    Lost,
    /// It looks intact.
    Complete(Trust),
}

/// The disks of all replicas of a shard, the recovering one's included.
#[derive(Clone, Copy, Debug)]
pub(super) struct Census {
    pub replicas: u8,
    pub disks: [Disk; MAX_REPLICAS],
}

impl Census {
    /// Whether the disks that have answered hold every commit, if no more than `tolerance` of them were rolled back. A
    /// majority then has complete disks, so the next recovery also finds this fence.
    pub fn is_sufficient(&self, tolerance: u8) -> bool {
        self.covers_every_quorum(Trust::Confirmed, tolerance)
    }

    /// Whether that is so without an operator's statement.
    pub fn is_sufficient_unconfirmed(&self, tolerance: u8) -> bool {
        self.covers_every_quorum(Trust::Resumed, tolerance)
    }

    /// Whether the replicas that have recovered or resumed are enough by themselves.
    pub fn is_sufficient_however_many_are_old(&self) -> bool {
        self.is_sufficient_unconfirmed(self.replicas)
    }

    /// Applies the rule. A disk with less than `verified` trust may be old.
    fn covers_every_quorum(&self, verified: Trust, tolerance: u8) -> bool {
        let (silent, lost) = (self.silent().len(), self.lost().len());
        let unverified = self.with(|disk| matches!(disk, Disk::Complete(trust) if trust < verified)).len();
        let known_old = self.with(|disk| disk == Disk::Complete(Trust::RolledBack)).len();
        let old = unverified.min(tolerance.into()).max(known_old);
        silent + lost + old < self.majority()
    }

    /// The census after an operator has confirmed every disk that has answered.
    pub fn confirmed(self) -> Self {
        let confirm = |disk| match disk {
            Disk::Complete(Trust::Unverified) => Disk::Complete(Trust::Confirmed),
            other => other,
        };
        Self { disks: self.disks.map(confirm), ..self }
    }

    pub fn silent(&self) -> Replicas {
        self.with(|disk| disk == Disk::Silent)
    }

    pub fn lost(&self) -> Replicas {
        self.with(|disk| disk == Disk::Lost)
    }

    pub fn lost_or_old(&self) -> Replicas {
        self.with(|disk| matches!(disk, Disk::Lost | Disk::Complete(Trust::RolledBack)))
    }

    /// The disks that have answered, and are not known to lack anything.
    pub fn sound(&self) -> Replicas {
        self.with(|disk| matches!(disk, Disk::Complete(trust) if trust > Trust::RolledBack))
    }

    pub fn complete(&self) -> usize {
        self.with(|disk| matches!(disk, Disk::Complete(_))).len()
    }

    fn with(&self, is_it: impl Fn(Disk) -> bool) -> Replicas {
        (0..self.replicas).filter(|&replica| is_it(self.disk(replica))).collect()
    }

    fn disk(&self, replica: u8) -> Disk {
        self.disks[usize::from(replica)]
    }

    pub fn majority(&self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KINDS: [Disk; 7] = [
        Disk::Silent,
        Disk::Lost,
        Disk::Complete(Trust::RolledBack),
        Disk::Complete(Trust::Unverified),
        Disk::Complete(Trust::Confirmed),
        Disk::Complete(Trust::Resumed),
        Disk::Complete(Trust::Recovered),
    ];

    fn subsets(replicas: u8) -> impl Iterator<Item = Replicas> + Clone {
        (0..1 << replicas).map(move |bits: u32| (0..replicas).filter(|at| bits >> at & 1 == 1).collect())
    }

    fn every_census(replicas: u8) -> impl Iterator<Item = Census> {
        (0..KINDS.len().pow(replicas.into())).map(move |number| {
            let kind = |at| KINDS[number / KINDS.len().pow(at as u32) % KINDS.len()];
            Census { replicas, disks: std::array::from_fn(kind) }
        })
    }

    /// Tries every quorum against every choice of old disks. Those that are known to be old use up the tolerance.
    fn can_miss_a_quorum(census: &Census, tolerance: u8) -> bool {
        let known_old = census.with(|disk| disk == Disk::Complete(Trust::RolledBack));
        let most_old = usize::from(tolerance).saturating_sub(known_old.len());
        let is_unverified = |replica| census.disk(replica) == Disk::Complete(Trust::Unverified);
        let mut choices =
            subsets(census.replicas).filter(|old| old.len() <= most_old && old.iter().all(is_unverified));
        choices.any(|old| {
            let is_missed = |member| {
                [old, known_old, census.silent(), census.lost()].iter().any(|set| set.contains(member))
            };
            subsets(census.replicas)
                .any(|quorum| quorum.len() == census.majority() && quorum.iter().all(is_missed))
        })
    }

    #[test]
    fn the_rule_misses_no_quorum_and_waits_only_if_it_could() {
        for (replicas, tolerance) in [(1, 0), (3, 0), (3, 1), (5, 0), (5, 1), (5, 2)] {
            for census in every_census(replicas) {
                let must_wait = can_miss_a_quorum(&census, tolerance);
                assert_eq!(census.is_sufficient(tolerance), !must_wait, "{census:?} at {tolerance}");
            }
        }
    }
}

//! The rule that says when a restarting replica has heard enough.
//!
//! Every quorum that ever formed must have a member that has answered, and has forgotten nothing. So the members that
//! are silent or may have forgotten something must be too few to be a quorum:
//!
//! ```text
//! silent + lost + min(rollback_tolerance, unverified) < majority
//! ```
//!
//! `journal/rollback-tolerance.md` has the full proof.

use crate::{MAX_REPLICAS, Replicas, Trust};

/// What a recovering replica knows of one replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Disk {
    /// The replica has not answered.
    Silent,
    /// It is empty, was damaged, or belongs to another history of the shard.
    Lost,
    /// It looks intact.
    Complete(Trust),
}

/// The disks of all replicas of a shard, the recovering one's included.
#[derive(Clone, Copy, Debug)]
pub(super) struct Census {
    pub replicas: u8,
    pub disks: [Disk; MAX_REPLICAS],
    /// The replicas that save the fence.
    pub savers: Replicas,
    /// The replicas that are [in no quorum](crate::group::membership).
    pub excluded: Replicas,
    /// An operator has told the recovering replica which disks were not restored from a copy.
    pub is_confirmed: bool,
}

impl Census {
    /// Whether the disks that have answered hold every commit, if no more than `tolerance` of them were rolled back.
    pub fn is_sufficient(&self, tolerance: u8) -> bool {
        // An operator's statement and an exclusion are never used together, because the first can override the second.
        self.covers_members(tolerance)
            || (self.is_confirmed
                && self.covers_every_quorum(Replicas::default(), Trust::Confirmed, tolerance))
    }

    /// Whether that is so without an operator's statement.
    pub fn covers_members(&self, tolerance: u8) -> bool {
        self.covers_every_quorum(self.excluded, Trust::Recovered, tolerance)
    }

    /// Whether the replicas that have recovered are enough by themselves.
    pub fn is_sufficient_however_many_are_old(&self) -> bool {
        let may_have_forgotten = |&replica: &u8| {
            !self.excluded.contains(replica) && self.disk(replica) != Disk::Complete(Trust::Recovered)
        };
        (0..self.replicas).filter(may_have_forgotten).count() < self.majority()
    }

    /// Applies the rule to the replicas other than `left_out`. A disk with less than `verified` trust may be old.
    fn covers_every_quorum(&self, left_out: Replicas, verified: Trust, tolerance: u8) -> bool {
        let members = || (0..self.replicas).filter(|&replica| !left_out.contains(replica));
        let count =
            |is_it: &dyn Fn(Disk) -> bool| members().filter(|&member| is_it(self.disk(member))).count();
        let silent = count(&|disk| disk == Disk::Silent);
        let lost = count(&|disk| disk == Disk::Lost);
        let unverified = count(&|disk| matches!(disk, Disk::Complete(trust) if trust < verified));
        let known_old = count(&|disk| disk == Disk::Complete(Trust::RolledBack));
        let old = unverified.min(tolerance.into()).max(known_old);

        // With nobody left to wait for, it relies on lost and old disks being a minority together.
        let is_everybody = silent == 0 && self.complete() >= self.majority();
        // The next recovery must find this fence.
        let is_fence_durable =
            members().filter(|&member| self.savers.contains(member)).count() >= self.majority();
        is_fence_durable && (silent + lost + old < self.majority() || is_everybody)
    }

    /// The census after an operator has confirmed every disk that has answered.
    pub fn confirmed(self) -> Self {
        let confirm = |disk| match disk {
            Disk::Complete(Trust::Unverified) => Disk::Complete(Trust::Confirmed),
            other => other,
        };
        Self { disks: self.disks.map(confirm), is_confirmed: true, ..self }
    }

    pub fn silent(&self) -> Replicas {
        (0..self.replicas).filter(|&replica| self.disk(replica) == Disk::Silent).collect()
    }

    pub fn complete(&self) -> usize {
        (0..self.replicas).filter(|&replica| matches!(self.disk(replica), Disk::Complete(_))).count()
    }

    pub fn disk(&self, replica: u8) -> Disk {
        self.disks[usize::from(replica)]
    }

    pub fn majority(&self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KINDS: [Disk; 4] =
        [Disk::Silent, Disk::Lost, Disk::Complete(Trust::Unverified), Disk::Complete(Trust::Recovered)];

    fn subsets(replicas: u8) -> impl Iterator<Item = Replicas> + Clone {
        (0..1 << replicas).map(move |bits: u32| (0..replicas).filter(|at| bits >> at & 1 == 1).collect())
    }

    fn every_census(replicas: u8) -> impl Iterator<Item = Census> {
        (0..KINDS.len().pow(replicas.into())).flat_map(move |number| {
            let disks: [_; MAX_REPLICAS] = std::array::from_fn(|at| KINDS[number >> (2 * at) & 3]);
            let savers = (0..replicas).filter(|&at| disks[usize::from(at)] != Disk::Silent).collect();
            let minorities = subsets(replicas).filter(move |set| set.len() <= usize::from(replicas / 2));
            minorities.map(move |excluded| Census { replicas, disks, savers, excluded, is_confirmed: false })
        })
    }

    /// Tries every quorum against every choice of old disks, of which there are at most `most_old`.
    fn can_miss_a_quorum(census: &Census, most_old: usize) -> bool {
        let is_unverified = |replica| census.disk(replica) == Disk::Complete(Trust::Unverified);
        let mut choices =
            subsets(census.replicas).filter(|old| old.len() <= most_old && old.iter().all(is_unverified));
        choices.any(|old| {
            let is_missed = |member| {
                !census.excluded.contains(member)
                    && (old.contains(member) || matches!(census.disk(member), Disk::Silent | Disk::Lost))
            };
            subsets(census.replicas)
                .any(|quorum| quorum.len() == census.majority() && quorum.iter().all(is_missed))
        })
    }

    #[test]
    fn the_rule_misses_no_quorum_and_waits_only_if_it_could() {
        for (replicas, tolerance) in [(1, 0), (3, 0), (3, 1), (5, 0), (5, 1), (5, 2)] {
            for census in every_census(replicas) {
                let lost = (0..replicas).filter(|&replica| census.disk(replica) == Disk::Lost).count();
                let promised = usize::from(tolerance).min(usize::from(replicas / 2).saturating_sub(lost));
                if census.is_sufficient(tolerance) {
                    assert!(!can_miss_a_quorum(&census, promised), "{census:?} at {tolerance}");
                } else {
                    let members = census.savers.without_all(census.excluded).len();
                    let must_wait =
                        members < census.majority() || can_miss_a_quorum(&census, tolerance.into());
                    assert!(must_wait, "{census:?} at {tolerance}");
                }
            }
        }
    }
}

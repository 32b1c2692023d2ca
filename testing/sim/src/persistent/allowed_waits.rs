//! The cases in which `docs/promises.md` lets a shard wait, although only a minority of its disks are bad.

use skein_protocol::{NodeId, Shortfall, Stall, Status, Waiting};

use super::PersistentPhase;
use crate::coverage::AllowedWait;

impl PersistentPhase<'_> {
    /// Why the shard may be out of service now, if it may.
    pub(super) fn allowed_wait(&self) -> Option<AllowedWait> {
        let mut replicas = self.world.replicas_of(self.shard);
        let allowed_waits = [
            (replicas.any(|node| self.waits_for_silent_peer(node)), AllowedWait::SilentPeer),
            (self.cannot_readmit(), AllowedWait::NoReadmission),
            (self.lacks_disks(), AllowedWait::TooFewDisks),
        ];
        allowed_waits.into_iter().find_map(|(holds, allowed_wait)| holds.then_some(allowed_wait))
    }

    /// A restarted replica waits for its peers, but not for one that had been silent for 10 s while the shard served. A hung
    /// disk counts as silence. A replica that restarts of its own accord must not do so while a peer is silent. And a majority
    /// of peers that are not recovering will do.
    fn waits_for_silent_peer(&self, node: NodeId) -> bool {
        let Some(Status { waiting: Some(Waiting::Peers(peers, shortfall)), rollback_tolerance, .. }) =
            self.world.status(node)
        else {
            return false;
        };
        let (machine, quorum_us) = (self.world.machine(node), self.world.settings.timing.quorum_us);
        let may_be_awaited = |peer: &NodeId| {
            let spoke_us = self.world.machine(*peer).last_turn_us;
            // An idle replica probes its disk once in `quorum_us`.
            let hung_us = self.hung_us.filter(|_| self.victims.contains(peer)).map(|at_us| at_us + quorum_us);
            let silent_since_us = spoke_us.min(hung_us.unwrap_or(u64::MAX));
            let was_too_soon = match self.killed_since_recovery_us(node) {
                // Where no disk may be old, nobody is excluded.
                Some(_) if rollback_tolerance == 0 => true,
                Some(killed_us) => {
                    silent_since_us.max(self.serving_since_us) + self.exclusion_us() > killed_us
                }
                None => {
                    machine.last_recovered_us <= machine.last_exit_us
                        && spoke_us + quorum_us > machine.last_exit_us
                }
            };
            self.counts_as_down(*peer) && was_too_soon
        };
        // Where no disk may be old, a majority of sound replicas never waits, whatever the replica gives as its reason.
        let sound = self.world.replicas_of(self.shard).filter(|&peer| self.is_sound(peer));
        if rollback_tolerance == 0 && (shortfall == Shortfall::Confirmation || !self.is_minority(sound)) {
            return false;
        }
        let runs = |peer: &NodeId| {
            !self.is_silent(*peer) && self.world.status(*peer).is_some_and(|status| status.waiting.is_none())
        };
        peers.iter().any(may_be_awaited) && self.is_minority(self.world.replicas_of(self.shard).filter(runs))
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.world.machine(node).last_turn_us + 2 * self.world.settings.timing.quorum_us < self.world.now_us()
    }

    /// It is dead, or its bad disk keeps it from starting, or holds its event loop in a read. One that only cannot save must answer.
    fn counts_as_down(&self, node: NodeId) -> bool {
        let cannot_answer = self.world.machine(node).process.is_none() || self.do_reads_hang;
        self.is_silent(node) && (self.dead == Some(node) || (self.victims.contains(&node) && cannot_answer))
    }

    fn is_minority(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        nodes.count() <= usize::from(self.world.settings.replicas / 2)
    }

    /// When the replica was first killed, if it has not recovered since.
    pub(super) fn killed_since_recovery_us(&self, node: NodeId) -> Option<u64> {
        self.killed_us
            .get(&node)
            .copied()
            .filter(|&at_us| self.world.machine(node).last_recovered_us <= at_us)
    }

    /// An excluded replica cannot stand in for another until the rest have heard it again, and saved that. Only one that was
    /// taken down may have been excluded.
    fn cannot_readmit(&self) -> bool {
        let statuses =
            || self.world.replicas_of(self.shard).filter_map(|node| Some((node, self.world.status(node)?)));
        let Some(ballot) = statuses().map(|(_, status)| status.log_ballot).max() else { return false };
        let is_out =
            |node: NodeId| ballot.excluded.contains(node.replica) && self.killed_us.contains_key(&node);
        let can_save = |node| self.world.status(node).is_some_and(|status| status.stall != Some(Stall::Log));
        let is_able = |&node: &NodeId| !is_out(node) && (self.is_sound(node) || can_save(node));
        statuses().any(|(node, _)| is_out(node) && self.is_sound(node))
            && self.is_minority(self.world.replicas_of(self.shard).filter(is_able))
    }

    /// With one replica dead and another emptied, a third that restarts cannot know that its own disk has every commit.
    fn lacks_disks(&self) -> bool {
        let needs_operator =
            |node| self.world.status(node).is_some_and(|status| status.waiting == Some(Waiting::Operator));
        let is_whole = |&node: &NodeId| {
            self.is_sound(node) || self.world.status(node).is_some_and(|status| status.complete)
        };
        self.dead.is_some()
            && self.is_minority(self.world.replicas_of(self.shard).filter(is_whole))
            && self.world.replicas_of(self.shard).any(|node| self.is_sound(node) && needs_operator(node))
    }
}

//! The cases in which `docs/promises.md` lets a shard wait, although only a minority of its disks are bad.

use skein_protocol::{NodeId, Stall, Waiting};

use super::Trial;
use crate::coverage::Excuse;

impl Trial<'_> {
    /// Why the shard may be out of service now, if it may.
    pub(super) fn excuse(&self) -> Option<Excuse> {
        let mut replicas = self.world.replicas_of(self.shard);
        let excuses = [
            (replicas.any(|node| self.waits_for_silent_peer(node)), Excuse::SilentPeer),
            (self.cannot_readmit(), Excuse::NoReadmission),
            (self.lacks_disks(), Excuse::TooFewDisks),
        ];
        excuses.into_iter().find_map(|(holds, excuse)| holds.then_some(excuse))
    }

    /// A restarted replica waits for its peers, but not for one that had been silent for 10 s while the shard served. A hung
    /// disk counts as silence. A replica that restarts of its own accord must not do so while a peer is silent.
    fn waits_for_silent_peer(&self, node: NodeId) -> bool {
        let Some(Waiting::Peers(peers)) = self.world.status(node).and_then(|status| status.waiting) else {
            return false;
        };
        let (machine, quorum_us) = (self.world.machine(node), self.world.settings.timing.quorum_us);
        let may_be_awaited = |peer: &NodeId| {
            let spoke_us = self.world.machine(*peer).last_turn_us;
            // An idle replica probes its disk once in `quorum_us`.
            let hung_us = self.hung_us.filter(|_| self.victims.contains(peer)).map(|at_us| at_us + quorum_us);
            let silent_since_us = spoke_us.min(hung_us.unwrap_or(u64::MAX));
            let was_too_soon = match self.killed_since_recovery_us(node) {
                Some(killed_us) => {
                    silent_since_us.max(self.serving_since_us) + self.exclusion_us() > killed_us
                }
                None => {
                    machine.last_recovered_us <= machine.last_exit_us
                        && spoke_us + quorum_us > machine.last_exit_us
                }
            };
            spoke_us + 2 * quorum_us < self.world.now_us() && was_too_soon
        };
        peers.iter().any(may_be_awaited)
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
        let is_stuck = |node, stall| self.victims.contains(&node) && stall == Some(Stall::Log);
        let able = statuses().filter(|(node, status)| !is_out(*node) && !is_stuck(*node, status.stall));
        statuses().any(|(node, _)| is_out(node) && self.is_sound(node))
            && able.count() <= usize::from(self.world.settings.replicas / 2)
    }

    /// With one replica dead and another emptied, a third that restarts cannot know that its own disk has every commit.
    fn lacks_disks(&self) -> bool {
        let needs_operator =
            |node| self.world.status(node).is_some_and(|status| status.waiting == Some(Waiting::Operator));
        self.dead.is_some()
            && self.world.replicas_of(self.shard).any(|node| self.is_sound(node) && needs_operator(node))
    }
}

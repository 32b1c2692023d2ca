//! The cases in which `docs/promises.md` lets a shard wait, although only a minority of its disks are bad, and what ends each.

use skein_protocol::{NodeId, Status};

use super::PersistentPhase;
use crate::coverage::AllowedWait;

impl PersistentPhase<'_> {
    /// Why the shard may be out of service now, if it may.
    pub(super) fn allowed_wait(&self) -> Option<AllowedWait> {
        let asks = self.world.replicas_of(self.shard).any(|node| self.may_ask_for_confirmation(node));
        if asks && self.world.can_confirm_more(self.shard) {
            Some(AllowedWait::Confirmation)
        } else {
            self.needs_dead_peer().then_some(AllowedWait::DeadPeer)
        }
    }

    /// Does what the manual asks of an operator. The shard must then serve.
    pub(super) fn end_wait(&mut self, wait: AllowedWait) {
        self.world.coverage.count(wait, 1);
        self.has_waited = true;
        match wait {
            AllowedWait::Confirmation => self.world.confirm_truthfully(self.shard),
            AllowedWait::DeadPeer => self.dead.take().into_iter().for_each(|node| self.world.start(node)),
        }
    }

    /// A restarted replica may wait for replicas that are dead or have bad disks, unless no disk may be old, or a majority
    /// runs. One that restarts of its own accord must not do so beside a dead peer.
    fn may_ask_for_confirmation(&self, node: NodeId) -> bool {
        let Some(Status { waiting: Some(waiting), rollback_tolerance, .. }) = self.world.status(node) else {
            return false;
        };
        let absent = waiting.confirmable();
        let runs = |&peer: &NodeId| {
            self.is_sound(peer) && self.world.status(peer).is_some_and(|status| status.waiting.is_none())
        };
        !absent.is_empty()
            && absent.iter().all(|&peer| !self.is_sound(peer))
            && rollback_tolerance > 0
            && self.is_minority(self.world.replicas_of(self.shard).filter(runs))
            && !self.has_left_dead_peer(node)
    }

    /// Whether the replica has ended by itself with a complete disk, when a peer had long been dead.
    fn has_left_dead_peer(&self, node: NodeId) -> bool {
        let (machine, quorum_us) = (self.world.machine(node), self.world.settings.timing.quorum_us);
        let was_dead = |dead| self.world.machine(dead).last_turn_us + quorum_us < machine.last_exit_us;
        self.world.settings.replicas == 3
            && machine.last_recovered_us <= machine.last_exit_us
            && self.killed_since_recovery_us(node).is_none()
            && machine.disk.log.hard.complete
            && self.dead.is_some_and(was_dead)
    }

    /// Too few replicas are left without the dead one, because others have lost their disks, or are stuck on damage.
    fn needs_dead_peer(&self) -> bool {
        let is_able = |&node: &NodeId| {
            let works = |status: Status| status.complete && status.stall.is_none();
            self.is_sound(node) || self.world.status(node).is_some_and(works)
        };
        self.dead.is_some() && self.is_minority(self.world.replicas_of(self.shard).filter(is_able))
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
}

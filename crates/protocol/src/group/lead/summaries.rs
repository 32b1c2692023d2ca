//! What a busy leader tells its listeners in place of its replicas' acks: one summary of what the majority holds.
//!
//! Nobody can conclude a transaction without it, so the rest of what they need can travel in the same packet.

use super::{Leader, add_listeners};
use crate::carrying::Rounds;
use crate::context::Context;
use crate::group::{Group, Phase};
use crate::{Evidence, Index, NodeId, QuorumAck};

impl Leader {
    /// Arranges for `listeners` to learn when a majority holds `needed`, which must have been reserved before.
    pub fn promise_summary(&mut self, needed: QuorumAck, listeners: &[NodeId]) {
        if needed.index > self.sent {
            return add_listeners(&mut self.listeners, listeners.iter().copied());
        }
        self.owe_summary(needed, listeners);
    }

    /// As [`Group::promise_summary`], but with a summary even if the next round is a quiet one.
    pub fn owe_summary(&mut self, needed: QuorumAck, listeners: &[NodeId]) {
        let owed = &mut self.owed;
        let at = owed
            .partition_point(|(earlier, _)| (earlier.index, earlier.clock) < (needed.index, needed.clock));
        if owed.get(at).is_none_or(|(other, _)| *other != needed) {
            owed.insert(at, (needed, Vec::new()));
        }
        add_listeners(&mut owed[at].1, listeners.iter().copied());
    }
}

impl Group {
    /// If it leads, how far its rounds have come.
    pub fn rounds(&self, cx: &Context) -> Option<Rounds> {
        let Phase::Leader(leader) = &self.phase else { return None };
        let own = self.leadership.report(&self.condition(cx), cx).1;
        let is_ailing = std::array::from_fn(|at| {
            let peer = NodeId { replica: at as u8, ..cx.me };
            !leader.is_alive(peer, cx) || leader.progress(peer).speed.save_us / 2 > own.save_us
        });
        Some(Rounds { sent: leader.round, acked: leader.replicas.map(|replica| replica.round), is_ailing })
    }

    /// Whether its last round was busy, and so the next is likely to be.
    pub fn is_busy(&self) -> bool {
        matches!(&self.phase, Phase::Leader(leader) if leader.busy)
    }

    /// Whether `listener` is yet to hear from this leader that the block at `index` is saved.
    pub fn owes(&self, listener: NodeId, index: Index) -> bool {
        let Phase::Leader(leader) = &self.phase else { return false };
        if index > leader.sent {
            return leader.listeners.binary_search(&listener).is_ok();
        }
        let later = leader.owed.iter().skip_while(|(needed, _)| needed.index < index);
        index > self.commit && later.take(2).any(|(_, owed)| owed.binary_search(&listener).is_ok())
    }

    /// Passes on what the majority holds to the listeners who wait for that.
    pub fn relay(&mut self, held: QuorumAck, cx: &mut Context) {
        let Phase::Leader(leader) = &mut self.phase else { return };
        let mut listeners = Vec::new();
        while let Some((_, owed)) = leader.owed.pop_front_if(|(needed, _)| held.covers(*needed)) {
            add_listeners(&mut listeners, owed);
        }
        listeners
            .into_iter()
            .for_each(|listener| self.send_as_leader(listener, Evidence::QuorumAck(held), cx));
    }
}

//! Which of the nodes with [blocked clients](super::waking) have fallen silent.
//!
//! A node says nothing of a wake-up until its client's pop has ended, which can take long. So it is pinged too, and answers that at once.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::{Message, NodeId};

#[derive(Clone, Debug, Default)]
pub(super) struct Probes {
    nodes: BTreeMap<NodeId, Probe>,
    /// When each awaited answer is overdue.
    due: BTreeSet<(u64, NodeId)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Probe {
    /// When the answer to the last ping is or was overdue, unless the node has been heard since.
    awaited_us: Option<u64>,
    /// The least so far.
    round_trip_us: Option<u64>,
}

impl Probes {
    /// Notes that a node has waiters. The first ping finds out how far away it is.
    pub fn meet(&mut self, node: NodeId, cx: &mut Context) {
        if node != cx.me && !self.nodes.contains_key(&node) {
            self.nodes.insert(node, Probe::default());
            self.ping(node..=node, cx);
        }
    }

    /// Pings the known nodes of this one's shard, for those often fail together.
    pub fn ping_around(&mut self, node: NodeId, cx: &mut Context) {
        if node != cx.me {
            self.ping(NodeId { replica: 0, ..node }..=NodeId { replica: u8::MAX, ..node }, cx);
        }
    }

    fn ping(&mut self, nodes: impl std::ops::RangeBounds<NodeId>, cx: &mut Context) {
        for (&node, probe) in self.nodes.range_mut(nodes).filter(|(_, probe)| probe.awaited_us.is_none()) {
            let due_us =
                cx.now_us + cx.timing.suspicion_us + probe.round_trip_us.unwrap_or(cx.round_trip_us());
            probe.awaited_us = Some(due_us);
            self.due.insert((due_us, node));
            cx.send(node, Message::Ping(cx.now_us));
            cx.count_steps(1);
        }
    }

    /// Takes a sign of life, which may answer the ping of `sent_us`.
    pub fn hear(&mut self, node: NodeId, sent_us: Option<u64>, cx: &Context) {
        let Some(probe) = self.nodes.get_mut(&node) else { return };
        let took_us = sent_us.and_then(|sent_us| cx.now_us.checked_sub(sent_us));
        probe.round_trip_us = probe.round_trip_us.into_iter().chain(took_us).min();
        if let Some(due_us) = probe.awaited_us.take() {
            self.due.remove(&(due_us, node));
        }
    }

    pub fn wake_us(&self) -> Option<u64> {
        self.due.first().map(|(due_us, _)| *due_us)
    }

    /// A node that has just been found silent. All others are then pinged, since the fault may be theirs too.
    pub fn poll_silent(&mut self, cx: &mut Context) -> Option<NodeId> {
        self.wake_us().filter(|&due_us| due_us <= cx.now_us)?;
        self.ping(.., cx);
        self.due.pop_first().map(|(_, node)| node)
    }
}

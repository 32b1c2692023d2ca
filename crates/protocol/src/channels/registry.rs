//! A replica's side of counting: what each node has [reported](super::reporter), and the sums.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::{MoveId, Topic};

use super::table::Table;
use super::{CHECK_US, SILENCE_US};
use crate::context::Context;
use crate::subscribers::Totals;
use crate::{Ballot, Counting, Leaving, NodeId, Report, ReportId};

/// A node whose connection has broken is forgotten after this long, unless it reports again.
const LOST_US: u64 = 5 * CHECK_US / 2;

/// It removes no more topics in one go.
const REMOVALS: usize = 1 << 10;

/// What a topic takes in a node's table and among the totals, besides its name.
const TOPIC_BYTES: u64 = 192;

#[derive(Clone, Debug, Default)]
pub(crate) struct Registry {
    nodes: BTreeMap<NodeId, Reported>,
    /// Of their tables.
    size_bytes: u64,
    /// Present while the replica leads, with the move out of its shard.
    leading: Option<(Ballot, Option<Leaving>)>,
    /// When the move goes on without the nodes that have not followed it.
    patience_us: u64,
    due_us: u64,
}

#[derive(Clone, Debug, Default)]
struct Reported {
    table: Table,
    last: ReportId,
    /// When it is forgotten.
    until_us: u64,
    /// Until then it waits for a page that it has asked for.
    asked_until_us: u64,
    followed: MoveId,
}

fn size_of_topic(topic: &Topic) -> u64 {
    TOPIC_BYTES + topic.name.len() as u64
}

impl Registry {
    pub fn wake_us(&self) -> u64 {
        if self.nodes.is_empty() { u64::MAX } else { self.due_us }
    }

    fn is_full(&self, cx: &Context) -> bool {
        self.size_bytes + cx.subscribers.compiled_bytes() >= cx.settings.limits.subscription_bytes
    }

    fn set(&mut self, node: NodeId, topic: &Topic, count: u32, totals: &mut Totals) {
        let old = self.nodes.get_mut(&node).expect("it has reported").table.set(topic, count);
        self.size_bytes += u64::from(count > 0) * size_of_topic(topic);
        self.size_bytes -= u64::from(old > 0) * size_of_topic(topic);
        totals.change(topic, old, count);
    }

    pub fn on_report(&mut self, from: NodeId, report: Report, cx: &mut Context) {
        let Report { id, counts, page, checksum, wants_answer } = report;
        let node = self.nodes.entry(from).or_default();
        if node.last.process == id.process && node.last.number >= id.number {
            return;
        }
        (node.last, node.until_us) = (id, cx.now_us + SILENCE_US);
        self.due_us = self.due_us.min(node.until_us);
        let next_page = page.and_then(|page| self.clear_page(from, page, &counts, cx));
        cx.count_steps(counts.len());
        for (topic, count) in counts {
            if !self.is_full(cx) || self.nodes[&from].table.get(&topic) > 0 {
                self.set(from, &topic, count, &mut cx.subscribers);
            }
        }
        let is_right = self.nodes[&from].table.checksum() == checksum;
        let is_full = !is_right && self.is_full(cx);
        let node = self.nodes.get_mut(&from).expect("it has reported");
        if is_right {
            node.asked_until_us = 0;
        } else if next_page.is_some() || cx.now_us >= node.asked_until_us {
            // A full replica asks too, for it may have missed a removal.
            node.asked_until_us = cx.now_us + if is_full { SILENCE_US } else { CHECK_US / 2 };
            cx.send(from, Counting::Resend(next_page.flatten().map(Box::new)));
        }
        if let Some((_, leaving)) = self.leading
            && (is_right || is_full)
            && (wants_answer || leaving.is_some())
        {
            cx.send(from, Counting::Taken { id, is_full, leaving });
        }
    }

    /// Removes the topics that a page lacks. Returns what the next page comes after, unless this was the last.
    fn clear_page(
        &mut self,
        from: NodeId,
        [after, last]: [Option<Topic>; 2],
        counts: &[(Topic, u32)],
        cx: &mut Context,
    ) -> Option<Option<Topic>> {
        let kept = BTreeSet::from_iter(counts.iter().map(|(topic, _)| topic));
        let later = self.nodes[&from].table.after(after.as_ref()).map(|(topic, _)| topic);
        let covered = later.take_while(|topic| last.as_ref().is_none_or(|last| *topic <= last));
        let gone = Vec::from_iter(covered.filter(|topic| !kept.contains(topic)).take(REMOVALS).cloned());
        cx.count_steps(gone.len());
        gone.iter().for_each(|topic| self.set(from, topic, 0, &mut cx.subscribers));
        if gone.len() == REMOVALS { Some(after) } else { last.map(Some) }
    }

    pub fn on_followed(&mut self, from: NodeId, id: MoveId) {
        self.nodes.get_mut(&from).into_iter().for_each(|node| node.followed = node.followed.max(id));
    }

    pub fn on_peer_lost(&mut self, peer: NodeId, cx: &Context) {
        if let Some(node) = self.nodes.get_mut(&peer) {
            node.until_us = node.until_us.min(cx.now_us + LOST_US);
            self.due_us = self.due_us.min(node.until_us);
        }
    }

    /// A replica that restarts knows no counts, and has its leader take a new ballot. So that is the time to have all nodes report.
    #[inline]
    pub fn set_leading(&mut self, leading: Option<(Ballot, Option<Leaving>)>, cx: &mut Context) {
        if std::mem::replace(&mut self.leading, leading) != leading
            && let Some((_, leaving)) = leading
        {
            self.patience_us = cx.now_us + CHECK_US;
            self.nodes.keys().for_each(|&node| cx.send(node, Counting::Remind(leaving)));
        }
        let is_behind = |leaving: Leaving| self.nodes.values().any(|node| node.followed != leaving.id);
        cx.target_lacks_counts =
            cx.now_us < self.patience_us && leading.and_then(|it| it.1).is_some_and(is_behind);
    }

    /// Forgets the nodes that have fallen silent.
    #[inline]
    pub fn advance(&mut self, cx: &mut Context) {
        if cx.now_us < self.wake_us() {
            return;
        }
        if let Some((&id, node)) = self.nodes.iter().find(|(_, node)| cx.now_us >= node.until_us) {
            let gone = Vec::from_iter(node.table.after(None).map(|(topic, _)| topic.clone()).take(REMOVALS));
            cx.count_steps(gone.len());
            gone.iter().for_each(|topic| self.set(id, topic, 0, &mut cx.subscribers));
            if gone.len() < REMOVALS {
                self.nodes.remove(&id);
            }
        }
        let next_us = self.nodes.values().map(|node| node.until_us).min();
        self.due_us = next_us.unwrap_or(u64::MAX).max(cx.now_us + 1);
    }
}

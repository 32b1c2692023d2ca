//! Repeats the news of moves to each neighbour until it has shown that it has them.
//!
//! Otherwise only a slot's former owner corrects a node that has missed the news, and that shard may be down by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::context::Context;
use crate::{Ballot, LeaderMap, NodeId, Routing};

const REMIND_US: u64 = 1_000_000;

#[derive(Clone, Debug, Default)]
pub(super) struct Reminders {
    /// What each neighbour has last sent over its present link.
    heard: BTreeMap<NodeId, Arc<LeaderMap>>,
    due_us: Option<u64>,
}

impl Reminders {
    pub fn hear(&mut self, from: NodeId, map: &Arc<LeaderMap>) {
        self.heard.insert(from, map.clone());
    }

    /// The peer may have restarted before its shard had logged the news.
    pub fn forget(&mut self, peer: NodeId, cx: &Context) {
        if self.heard.remove(&peer).is_some_and(|map| !map.moved.is_empty()) {
            self.schedule(cx);
        }
    }

    pub fn schedule(&mut self, cx: &Context) {
        self.due_us.get_or_insert(cx.now_us + REMIND_US);
    }

    /// Returns when to be called again.
    pub fn flush(
        &mut self,
        own: &LeaderMap,
        neighbours: fn(&Context) -> Vec<NodeId>,
        cx: &mut Context,
    ) -> u64 {
        if self.due_us.take_if(|due_us| cx.now_us >= *due_us).is_some() {
            // It names no leaders, so that even a neighbour that has the moves answers it.
            let ballots = vec![Ballot::default(); own.ballots.len()];
            let reminder = Arc::new(LeaderMap { wave: 0, ballots, ..own.clone() });
            for node in neighbours(cx) {
                if self.heard.get(&node).is_none_or(|theirs| theirs.moved != own.moved) {
                    cx.send(node, Routing::Gossip(reminder.clone()));
                    self.schedule(cx);
                }
            }
        }
        self.due_us.unwrap_or(u64::MAX)
    }
}

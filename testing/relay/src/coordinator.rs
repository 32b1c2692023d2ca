//! Starts a run once every link is up, and gathers the records once every node is through. No clocks need agree.

use std::collections::BTreeMap;
use std::mem::take;

use crate::message::{Message, Outbox, ToCoordinator};
use crate::record::Record;

pub struct Coordinator {
    nodes: usize,
    linked: usize,
    finished: usize,
    records: BTreeMap<usize, Record>,
}

impl Coordinator {
    pub fn new(nodes: usize) -> Self {
        Self { nodes, linked: 0, finished: 0, records: BTreeMap::new() }
    }

    /// Returns every node's record, in their order, once the last has come.
    pub fn handle(&mut self, from: usize, message: ToCoordinator, out: &mut Outbox) -> Option<Vec<Record>> {
        let (count, next): (_, fn() -> Message) = match message {
            ToCoordinator::Linked => (&mut self.linked, || Message::Start),
            ToCoordinator::Finished => (&mut self.finished, || Message::SendRecord),
            ToCoordinator::Record(record) => {
                self.records.insert(from, *record);
                let has_all = self.records.len() == self.nodes;
                return has_all.then(|| take(&mut self.records).into_values().collect());
            }
        };
        *count += 1;
        if *count == self.nodes {
            out.0.extend((0..self.nodes).map(|node| (node, next())));
        }
        None
    }
}

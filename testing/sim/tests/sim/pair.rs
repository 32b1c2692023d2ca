//! Two shards of one replica each, driven by hand, for tests that give a replica a disk at which the simulator's checkers would stop.

use std::collections::BTreeMap;

use skein_data::{Key, MapStore, Op, Record, SlotMap, Step, Transaction, Value};
use skein_protocol::{
    Effect, Event, Evidence, Input, Message, NodeId, Now, Origin, Prepared, Replica, Save, Settings, Stored,
};

/// Each shard has one replica. The second's wall clock is this far ahead, so its timestamps win.
const AHEAD_US: u64 = 50_000;

struct Node {
    replica: Replica,
    disk: Stored,
    store: BTreeMap<Key, Record>,
    skipped: usize,
    /// The save in progress, and when it ends.
    saving: Option<(u64, Save)>,
}

pub struct Pair {
    nodes: Vec<Node>,
    now_us: u64,
    /// While this is set, what the second shard sends gathers here.
    pub held: Option<Vec<Message>>,
    /// How long a save takes.
    pub save_us: u64,
    /// The evidence that the first shard has sent, and its disk at that moment.
    pub told: Vec<(Evidence, Stored)>,
}

fn id(shard: usize) -> NodeId {
    NodeId { shard: shard as u16, replica: 0 }
}

pub fn key(shard: u16) -> Key {
    let mut names = ('a'..='z').map(String::from);
    Key::data(
        names.find(|name| SlotMap::even(2).shard_of(name.as_bytes()) == shard).expect("some key is there"),
    )
}

impl Pair {
    pub fn started() -> Self {
        let mut pair =
            Self { nodes: Vec::new(), now_us: 1_000_000, held: None, save_us: 0, told: Vec::new() };
        for shard in 0..2 {
            pair.nodes.push(pair.node(shard, Stored::default()));
            pair.nodes[shard].replica.initialize(1);
        }
        pair.run(100);
        pair.submit(&[0, 1], Op::Delete);
        pair.run(100);
        pair
    }

    /// The first shard's disk.
    pub fn disk(&self) -> Stored {
        self.nodes[0].disk.clone()
    }

    fn now(&self, shard: usize) -> Now {
        Now { monotonic_us: self.now_us, wall_us: self.now_us + shard as u64 * AHEAD_US }
    }

    fn node(&self, shard: usize, disk: Stored) -> Node {
        let settings = Settings::new(SlotMap::even(2), 1);
        let replica = Replica::new(id(shard), settings, disk.clone(), None, self.now_us, self.now(shard));
        Node { replica, disk, store: BTreeMap::new(), skipped: 0, saving: None }
    }

    pub fn submit(&mut self, shards: &[u16], op: Op) {
        self.submit_shared(shards, op, None);
    }

    /// The same, as a pipeline whose units begin at `starts`.
    pub fn submit_shared(&mut self, shards: &[u16], op: Op, starts: Option<Vec<u32>>) {
        let steps =
            shards.iter().map(|&shard| Step { position: shard.into(), key: key(shard), op: op.clone() });
        let transaction = Transaction { steps: steps.collect(), token: None };
        let mut request = Prepared::new(transaction, &SlotMap::even(2));
        request.mark_shared(|| starts);
        self.nodes[0].replica.handle(Input::Submit(self.now_us, request));
    }

    /// Starts the first shard on `disk` a minute later, and makes an unsafe recovery if there is an `origin`.
    pub fn restart(&mut self, disk: Stored, origin: Option<Origin>) {
        (self.now_us, self.held) = (self.now_us + 60_000_000, None);
        self.nodes[0] = self.node(0, disk);
        origin
            .into_iter()
            .for_each(|origin| self.nodes[0].replica.unsafe_recover(origin, Default::default()));
    }

    pub fn run(&mut self, milliseconds: u64) {
        for shard in (0..2 * milliseconds as usize).map(|turn| turn % 2) {
            self.now_us += 500;
            let now = self.now(shard);
            let Node { replica, disk, store, skipped, saving } = &mut self.nodes[shard];
            let mut sent = Vec::new();
            replica.advance(now, store);
            while let Some(effect) = replica.poll_effect() {
                match effect {
                    Effect::Send(_, message) => sent.push(message),
                    Effect::Save(save) => *saving = Some((self.now_us + self.save_us, *save)),
                    Effect::Apply { index, deliveries, .. } => {
                        for delivery in deliveries {
                            store.write(delivery.apply(store).expect("no replica stops"));
                        }
                        replica.handle_applied(index);
                    }
                    Effect::Report(Event::Skipped(..)) => *skipped += 1,
                    _ => {}
                }
            }
            for message in sent.iter().filter(|_| shard == 0) {
                if let Message::Evidence(evidence) = message {
                    self.told.push((evidence.clone(), disk.clone()));
                }
            }
            if let Some((_, save)) = saving.take_if(|(end_us, _)| *end_us <= self.now_us) {
                disk.hard = save.hard;
                disk.blocks.truncate(save.after.index as usize);
                disk.blocks.extend(save.blocks.iter().cloned());
                replica.handle(Input::Saved(save.done()));
            }
            match self.held.as_mut().filter(|_| shard == 1) {
                Some(held) => held.extend(sent),
                None => sent
                    .into_iter()
                    .for_each(|sent| self.nodes[1 - shard].replica.handle(Input::Message(id(shard), sent))),
            }
        }
    }

    /// Runs until the second shard has applied the append, and no further, so that it still remembers the decision.
    pub fn decide(&mut self) {
        let held = self.held.take().into_iter().flatten();
        held.for_each(|message| self.nodes[0].replica.handle(Input::Message(id(1), message)));
        for _ in 0..3_000 {
            self.run(1);
            if self.nodes[1].store.contains_key(&key(1)) {
                return;
            }
        }
        panic!("it is never decided");
    }

    /// The first shard's value in the end, and how many parts it has skipped.
    pub fn settle(&mut self) -> (Option<Value>, usize) {
        self.run(3_000);
        for Node { replica, .. } in &self.nodes {
            assert_eq!(
                (replica.status().open_transactions, replica.status().remembered_transactions),
                (0, 0)
            );
        }
        (self.nodes[0].store.get(&key(0)).map(|record| record.value.clone()), self.nodes[0].skipped)
    }
}

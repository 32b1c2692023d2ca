//! An operator makes an unsafe recovery from an old disk, so that two histories of a shard have the same transaction open.
//!
//! That loses commits, at which the simulator's checkers would stop. So these tests drive two replicas by hand.

use std::collections::BTreeMap;

use skein_data::{Key, MapStore, Op, Record, SlotMap, Step, Transaction, Value};
use skein_protocol::{Effect, Event, Message, NodeId, Now, Origin, Prepared, Replica, Settings, Stored};

/// Each shard has one replica. The second's wall clock is this far ahead, so its timestamps win.
const AHEAD_US: u64 = 50_000;

struct Node {
    replica: Replica,
    disk: Stored,
    store: BTreeMap<Key, Record>,
    skipped: usize,
}

struct Pair {
    nodes: Vec<Node>,
    now_us: u64,
    /// While this is set, what the second shard sends gathers here.
    held: Option<Vec<Message>>,
}

fn id(shard: usize) -> NodeId {
    NodeId { shard: shard as u16, replica: 0 }
}

fn key(shard: u16) -> Key {
    let mut names = ('a'..='z').map(String::from);
    Key::data(
        names.find(|name| SlotMap::even(2).shard_of(name.as_bytes()) == shard).expect("some key is there"),
    )
}

impl Pair {
    /// Returns two disks of the first shard. On the older, an append to both shards is open, and the second has voted on it.
    /// On the newer, so is a write that is ordered before it, and that changes its reply.
    fn new() -> (Self, [Stored; 2]) {
        let mut pair = Self { nodes: Vec::new(), now_us: 1_000_000, held: None };
        for shard in 0..2 {
            pair.nodes.push(pair.node(shard, Stored::default()));
            pair.nodes[shard].replica.initialize(1);
        }
        pair.run(100);
        pair.submit(&[0, 1], Op::Delete);
        pair.run(100);
        pair.held = Some(Vec::new());
        let disks = [(&[0, 1][..], Op::Append("append".into())), (&[0], Op::Set("set,".into()))].map(
            |(shards, op)| {
                pair.submit(shards, op);
                pair.run(3);
                pair.nodes[0].disk.clone()
            },
        );
        (pair, disks)
    }

    fn now(&self, shard: usize) -> Now {
        Now { monotonic_us: self.now_us, wall_us: self.now_us + shard as u64 * AHEAD_US }
    }

    fn node(&self, shard: usize, disk: Stored) -> Node {
        let settings = Settings::new(SlotMap::even(2), 1);
        let replica = Replica::new(id(shard), settings, disk.clone(), None, self.now_us, self.now(shard));
        Node { replica, disk, store: BTreeMap::new(), skipped: 0 }
    }

    fn submit(&mut self, shards: &[u16], op: Op) {
        let steps =
            shards.iter().map(|&shard| Step { position: shard.into(), key: key(shard), op: op.clone() });
        let transaction = Transaction { steps: steps.collect(), token: None };
        self.nodes[0].replica.handle_request(self.now_us, Prepared::new(transaction, &SlotMap::even(2)));
    }

    /// Starts the first shard on `disk` a minute later, and makes an unsafe recovery if there is an `origin`.
    fn restart(&mut self, disk: Stored, origin: Option<Origin>) {
        (self.now_us, self.held) = (self.now_us + 60_000_000, None);
        self.nodes[0] = self.node(0, disk);
        origin
            .into_iter()
            .for_each(|origin| self.nodes[0].replica.unsafe_recover(origin, Default::default()));
    }

    fn run(&mut self, milliseconds: u64) {
        for shard in (0..2 * milliseconds as usize).map(|turn| turn % 2) {
            self.now_us += 500;
            let now = self.now(shard);
            let Node { replica, disk, store, skipped } = &mut self.nodes[shard];
            let mut sent = Vec::new();
            replica.advance(now, store);
            while let Some(effect) = replica.poll_effect() {
                match effect {
                    Effect::Send(_, message) => sent.push(message),
                    Effect::Save(save) => {
                        disk.hard = save.hard;
                        disk.blocks.truncate(save.after.index as usize);
                        disk.blocks.extend(save.blocks.iter().cloned());
                        replica.handle_saved(save.done());
                    }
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
            match self.held.as_mut().filter(|_| shard == 1) {
                Some(held) => held.extend(sent),
                None => sent
                    .into_iter()
                    .for_each(|sent| self.nodes[1 - shard].replica.handle_message(id(shard), sent)),
            }
        }
    }

    /// Runs until the second shard has applied the append, and no further, so that it still remembers the decision.
    fn decide(&mut self) {
        let held = self.held.take().into_iter().flatten();
        held.for_each(|message| self.nodes[0].replica.handle_message(id(1), message));
        for _ in 0..3_000 {
            self.run(1);
            if self.nodes[1].store.contains_key(&key(1)) {
                return;
            }
        }
        panic!("it is never decided");
    }

    /// The first shard's value in the end, and how many parts it has skipped.
    fn settle(&mut self) -> (Option<Value>, usize) {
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

fn string(text: &'static str) -> Option<Value> {
    Some(Value::String(text.into()))
}

#[test]
fn a_disk_that_lacks_what_the_vote_rested_on_skips_its_part() {
    let (mut pair, [older, _]) = Pair::new();
    pair.decide();
    pair.restart(older, Some(2));
    assert_eq!(pair.settle(), (None, 1));
}

#[test]
fn the_real_disk_skips_a_part_on_which_the_recovered_one_voted_otherwise() {
    let (mut pair, [older, newer]) = Pair::new();
    pair.restart(older, Some(2));
    pair.decide();
    pair.restart(newer, None);
    assert_eq!(pair.settle(), (string("set,"), 1));
}

#[test]
fn unsafe_recovery_for_a_disk_that_lacks_nothing_skips_nothing() {
    let (mut pair, [_, newer]) = Pair::new();
    pair.decide();
    pair.restart(newer, Some(2));
    assert_eq!(pair.settle(), (string("set,append"), 0));
}

//! A cluster that is driven by hand, for tests in which a shard has two histories. The simulator's checkers would stop at the
//! first commit that one of them lacks.
//!
//! A message takes a millisecond, and disks take no time.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::{Answer, Key, MapStore, Op, Output, Record, SlotMap, Step, Transaction};
use skein_protocol::{
    Checkpoint, Effect, Event, Input, Message, NodeId, Now, Origin, Prepared, Replica, Settings, Status,
    Stored,
};

type Store = BTreeMap<Key, Record>;

#[derive(Clone, Default)]
pub struct Disk {
    pub log: Stored,
    pub store: Option<(Checkpoint, Store)>,
}

#[derive(Default)]
struct Node {
    disk: Disk,
    process: Option<(Replica, Store)>,
    events: Vec<Event>,
    /// Until then an operator repeats a confirmation that the process has not taken yet.
    confirm_until_us: u64,
    /// For how long its machine believes that it has slept, and by how much that is too long.
    slept_us: (u64, u64),
}

pub struct UncheckedCluster {
    settings: Settings,
    nodes: BTreeMap<NodeId, Node>,
    in_flight: Vec<(NodeId, NodeId, Message)>,
    /// The nodes that neither send nor receive.
    pub isolated: BTreeSet<NodeId>,
    /// Says which messages are lost.
    pub loses: fn(&Message) -> bool,
    /// Changes each message on its way.
    pub alters: fn(&mut Message),
    /// Whether the stores are forced past mismatches, and how often one has been.
    pub forces: bool,
    pub forced: usize,
    /// So many of the next copies of a snapshot fail.
    pub failing_snapshots: u32,
    now_us: u64,
    /// It stands still unless a test moves it, so nothing can rest on it.
    pub wall_us: u64,
    starts: u64,
    replies: BTreeMap<u64, Option<Answer>>,
}

/// The replicas of a shard that go by these letters.
pub fn nodes(shard: u16, letters: &str) -> Vec<NodeId> {
    letters.bytes().map(|letter| NodeId { shard, replica: letter - b'a' }).collect()
}

impl UncheckedCluster {
    pub fn new(settings: Settings) -> Self {
        let (nodes, in_flight, isolated, replies) = Default::default();
        let shards = settings.slots.shards();
        let (failing_snapshots, now_us, wall_us, starts) = (0, 0, 1_000_000, 0);
        let mut cluster = Self {
            settings,
            nodes,
            in_flight,
            isolated,
            loses: |_| false,
            alters: |_| (),
            forces: false,
            forced: 0,
            failing_snapshots,
            now_us,
            wall_us,
            starts,
            replies,
        };
        (0..shards).for_each(|shard| cluster.initialize(shard, 1));
        cluster
    }

    /// Starts a shard on empty disks.
    pub fn initialize(&mut self, shard: u16, origin: Origin) {
        for node in (0..self.settings.replicas).map(|replica| NodeId { shard, replica }) {
            self.start_on(node, Disk::default());
            self.replica(node).initialize(origin);
        }
        self.run(500);
    }

    pub fn replica(&mut self, node: NodeId) -> &mut Replica {
        &mut self.node(node).process.as_mut().expect("it runs").0
    }

    pub fn status(&mut self, node: NodeId) -> Status {
        self.replica(node).status()
    }

    /// What the node has reported since it last started.
    pub fn events(&self, node: NodeId) -> &[Event] {
        &self.nodes[&node].events
    }

    pub fn disk(&self, node: NodeId) -> Disk {
        self.nodes[&node].disk.clone()
    }

    pub fn start_on(&mut self, node: NodeId, disk: Disk) {
        self.starts += 1;
        let nonce = self.starts.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (checkpoint, store) = disk.store.clone().unzip();
        let replica = Replica::new(
            node,
            Settings { id_salt: nonce, ..self.settings.clone() },
            disk.log.clone(),
            checkpoint.as_ref(),
            nonce,
            self.now(),
        );
        let process = Some((replica, store.unwrap_or_default()));
        self.in_flight.retain(|&(from, to, _)| from != node && to != node);
        self.nodes.insert(node, Node { disk, process, ..Node::default() });
    }

    /// As `skein confirm-not-restored`, which asks a node again for five seconds.
    pub fn confirm(&mut self, nodes: &[NodeId]) {
        let until_us = self.now_us + 5_000_000;
        nodes.iter().for_each(|&node| self.node(node).confirm_until_us = until_us);
    }

    /// Suspends machines, whose hardware clocks gain `gain_ms` meanwhile. Messages for them wait.
    pub fn suspend(&mut self, nodes: &[NodeId], for_ms: u64, gain_ms: u64) {
        let asleep = Vec::from_iter(self.nodes.extract_if(.., |node, _| nodes.contains(node)));
        let mut waiting = Vec::new();
        for _ in 0..for_ms {
            waiting.extend(self.in_flight.extract_if(.., |(_, to, _)| nodes.contains(to)));
            self.run(1);
        }
        self.in_flight.splice(..0, waiting);
        for (me, node @ Node { slept_us: (slept_us, gain_us), .. }) in asleep {
            let slept_us = (slept_us + (for_ms + gain_ms) * 1_000, gain_us + gain_ms * 1_000);
            self.nodes.insert(me, Node { slept_us, ..node });
        }
    }

    pub fn restart(&mut self, node: NodeId) {
        self.start_on(node, self.disk(node));
    }

    /// Starts a successor of `node` on an empty disk.
    pub fn replace(&mut self, node: NodeId) {
        self.settings.generation = 1;
        self.start_on(node, Disk::default());
        self.settings.generation = 0;
    }

    /// Sets a key on each of `shards`, and returns whether that is acknowledged within `milliseconds`.
    pub fn set(&mut self, delegate: NodeId, shards: &[u16], value: &'static str, milliseconds: u64) -> bool {
        matches!(self.ask(delegate, shards, Op::Set(value.into()), milliseconds), Some(Answer::Committed(_)))
    }

    /// Whether the key on the delegate's shard has this value. `None` if there is no answer.
    pub fn reads(&mut self, delegate: NodeId, value: &'static str) -> Option<bool> {
        let answer = self.ask(delegate, &[delegate.shard], Op::Get, 3_000)?;
        Some(answer == Answer::Committed(vec![(0, Output::String(value.into()))]))
    }

    pub fn ask(&mut self, delegate: NodeId, shards: &[u16], op: Op, milliseconds: u64) -> Option<Answer> {
        let slots = self.settings.slots.clone();
        let step = |(&shard, position)| Step { position, key: key(&slots, shard), op: op.clone() };
        let transaction = Transaction { steps: shards.iter().zip(0..).map(step).collect(), token: None };
        let ticket = self.submit(delegate, Prepared::new(transaction, &slots));
        self.answer(ticket, milliseconds)
    }

    pub fn submit(&mut self, delegate: NodeId, request: Prepared) -> u64 {
        let ticket = self.now_us;
        self.replica(delegate).handle(Input::Submit(ticket, request));
        ticket
    }

    pub fn is_refused(&self, ticket: u64) -> bool {
        self.replies.get(&ticket) == Some(&None)
    }

    /// `None` if it is refused, or not answered in time.
    pub fn answer(&mut self, ticket: u64, milliseconds: u64) -> Option<Answer> {
        (0..milliseconds).find_map(|_| {
            self.run(1);
            self.replies.remove(&ticket)
        })?
    }

    pub fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now_us += 1_000;
            for (from, to, mut message) in std::mem::take(&mut self.in_flight) {
                (self.alters)(&mut message);
                if !self.isolated.contains(&from) && !self.isolated.contains(&to) && !(self.loses)(&message) {
                    self.replica(to).handle(Input::Message(from, message));
                }
            }
            Vec::from_iter(self.nodes.keys().copied()).into_iter().for_each(|node| self.turn(node));
        }
    }

    pub fn now(&self) -> Now {
        Now { monotonic_us: self.now_us, wall_us: self.wall_us }
    }

    fn node(&mut self, node: NodeId) -> &mut Node {
        self.nodes.get_mut(&node).expect("it is in the cluster")
    }

    fn turn(&mut self, me: NodeId) {
        let mut node = std::mem::take(self.node(me));
        let Node { disk, process: Some((replica, store)), events, confirm_until_us, slept_us } = &mut node
        else {
            unreachable!()
        };
        if self.now_us < *confirm_until_us && replica.confirm_not_restored() {
            *confirm_until_us = 0;
        }
        replica.handle_suspended(slept_us.0);
        replica.advance(Now { monotonic_us: self.now_us + slept_us.1, ..self.now() }, store);
        while let Some(effect) = replica.poll_effect() {
            match effect {
                Effect::Send(to, message) => self.in_flight.push((me, to, message)),
                Effect::Save(save) => {
                    let log = &mut disk.log;
                    if save.reset {
                        *log = Stored { base: save.base, ..Stored::default() };
                    }
                    log.blocks.truncate((save.after.index - log.base.index) as usize);
                    log.blocks.extend(save.blocks.iter().cloned());
                    log.blocks.drain(..(save.base.index - log.base.index) as usize);
                    (log.base, log.hard) = (save.base, save.hard);
                    replica.handle(Input::Saved(save.done()));
                }
                Effect::Apply { index, deliveries, .. } => {
                    for delivery in deliveries {
                        store.write(delivery.apply(store).unwrap_or_else(|mismatch| {
                            assert!(self.forces, "a replica stops");
                            self.forced += usize::from(!delivery.is_certified);
                            mismatch.forced_writes
                        }));
                    }
                    replica.handle_applied(index);
                }
                Effect::Checkpoint(checkpoint) => {
                    replica.handle_checkpointed(checkpoint.position.index);
                    disk.store = Some((checkpoint, store.clone()));
                }
                Effect::FetchSnapshot { from, beyond, goal, .. } => {
                    let offered =
                        self.nodes[&from].disk.store.clone().filter(|_| self.failing_snapshots == 0);
                    self.failing_snapshots = self.failing_snapshots.saturating_sub(1);
                    let wanted = offered.filter(|(checkpoint, _)| checkpoint.is_wanted(beyond, &goal));
                    replica.handle_snapshot(wanted.as_ref().map(|(checkpoint, _)| checkpoint));
                    if let Some(installed) = wanted {
                        (*store, disk.store) = (installed.1.clone(), Some(installed));
                    }
                }
                Effect::Export(number, export) => {
                    let saved = disk.store.iter().flat_map(|(_, store)| store.clone()).collect::<Store>();
                    replica.handle_exported(number, saved.export(&export));
                }
                Effect::Walk(chunk) if chunk.snapshot.is_none() => {
                    let Ok(legs) = chunk
                        .read::<std::convert::Infallible>(|walk, end| Ok(store.walk(walk, end, chunk.time)));
                    replica.handle_walked(&chunk, legs)
                }
                Effect::Reply(ticket, reply) => _ = self.replies.insert(ticket, reply.ok()),
                Effect::Report(event) => events.push(event),
                _ => {}
            }
        }
        *self.node(me) = node;
    }
}

pub fn key(slots: &SlotMap, shard: u16) -> Key {
    let mut names = ('a'..='z').map(String::from);
    Key::data(names.find(|name| slots.shard_of(name.as_bytes()) == shard).expect("some key is there"))
}

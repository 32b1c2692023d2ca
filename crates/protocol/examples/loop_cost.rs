//! What the main job costs the event loops, without sockets, disks or other threads.
//!
//! It drives a whole cluster of replicas in one thread, in virtual time, and times only what an event loop would do: decoding
//! messages, [`Replica::advance`], and encoding. The work is the same on every run, so instructions can be counted:
//!
//! ```sh
//! cargo run --release -p skein-protocol --example loop_cost -- SHARDS RATE MILLISECONDS
//! valgrind --tool=callgrind --toggle-collect='*leaders_turn*' target/release/examples/loop_cost 8 100000 300
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use skein_data::{
    Answer, Blob, Condition, Key, Map, Op, Record, ShardId, SlotMap, Step, Token, TokenUse, Transaction, View,
};
use skein_protocol::{
    Effect, Index, Input, Message, NodeId, Now, Prepared, PreparedPart, Replica, Request, Settings, Stored,
    Ticket,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The time between turns, which is also what a save takes.
const TURN_US: u64 = 500;
const DELAY_US: u64 = 1_000;
const START_US: u64 = 1_000_000;
const WALL_US: u64 = 1_700_000_000_000_000;
const TRAINS: usize = 100;

#[derive(Default)]
struct Store(Map<Key, Record>);

impl View for Store {
    fn get(&self, key: &Key) -> Option<Record> {
        self.0.get(key).cloned()
    }
}

struct Node {
    id: NodeId,
    replica: Replica,
    /// Only the first replica of each shard keeps its data.
    store: Store,
    applied: Index,
    /// Each frame, with the time at which it arrives.
    frames: VecDeque<(u64, NodeId, Vec<u8>)>,
    requests: Vec<(Ticket, Prepared)>,
    /// Like a frontend, it keeps each request until its reply.
    pending: Map<Ticket, Prepared>,
    /// What the last turn has left for other threads.
    effects: Vec<Effect>,
    sent: BTreeMap<NodeId, Vec<u8>>,
    spent: Duration,
}

impl Node {
    fn fetch(&self, part: &PreparedPart) {
        part.fetch(self.applied, |key| Some(self.store.get(key)));
    }

    /// Profilers look for this name.
    #[inline(never)]
    fn leaders_turn(&mut self, now_us: u64) {
        self.turn(now_us);
        std::hint::black_box(self);
    }

    fn turn(&mut self, now_us: u64) {
        while let Some((_, from, frame)) = self.frames.pop_front_if(|(due_us, ..)| *due_us <= now_us) {
            let mut rest = &frame[..];
            while !rest.is_empty() {
                let message;
                (message, rest) = postcard::take_from_bytes(rest).expect("it was encoded here");
                if let Message::Request(Request::Part { part, .. } | Request::Read(_, part)) = &message {
                    self.fetch(part);
                }
                self.replica.handle(Input::Message(from, message));
            }
        }
        self.requests
            .drain(..)
            .for_each(|(ticket, request)| self.replica.handle(Input::Submit(ticket, request)));
        self.replica.advance(Now { monotonic_us: now_us, wall_us: WALL_US + now_us }, &self.store);
        while let Some(effect) = self.replica.poll_effect() {
            match effect {
                Effect::Send(to, message) => {
                    skein_protocol::encode(&message, self.sent.entry(to).or_default())
                }
                other => self.effects.push(other),
            }
        }
    }

    /// Does the other threads' work, and returns the replies.
    fn serve_effects(&mut self) -> Vec<(Ticket, Option<Answer>)> {
        let mut replies = Vec::new();
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Save(save) => self.replica.handle(Input::Saved(save.done())),
                Effect::Apply { index, deliveries, .. } => {
                    for delivery in deliveries.iter().filter(|_| self.id.replica == 0) {
                        let writes = delivery.apply(&self.store).expect("the verdict is the same");
                        self.store.0.extend(writes.into_iter().filter_map(|(key, new)| Some((key, new?))));
                    }
                    self.applied = index;
                    self.replica.handle_applied(index);
                }
                Effect::Checkpoint(checkpoint) => self.replica.handle_checkpointed(checkpoint.position.index),
                Effect::FindDue { .. } => self.replica.handle_due(Vec::new(), false),
                Effect::Reply(ticket, answer) => replies.push((ticket, answer.ok())),
                _ => {}
            }
        }
        replies
    }
}

/// The main job's traffic, except that wallets start at 0 and may be overdrawn.
struct Riders {
    slots: SlotMap,
    rng: fastrand::Rng,
    /// Hash tags, by shard. The first ones are the trains'.
    tags: Vec<Vec<u32>>,
    /// The cumulative weights of a shard's trains.
    weights: Vec<f64>,
    started: u64,
}

impl Riders {
    fn new(slots: &SlotMap) -> Self {
        let mut tags = vec![Vec::new(); slots.shards().into()];
        (0..20_000).for_each(|tag| tags[usize::from(slots.shard_of(format!("{tag}").as_bytes()))].push(tag));
        let weights = (1..=TRAINS).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-1.2);
            Some(*sum)
        });
        Self {
            slots: slots.clone(),
            rng: fastrand::Rng::with_seed(1),
            tags,
            weights: weights.collect(),
            started: 0,
        }
    }

    fn other_shard(&mut self, not: &[ShardId]) -> ShardId {
        let shards = self.slots.shards();
        let mut drawn = std::iter::repeat_with(|| self.rng.u16(..shards));
        drawn.find(|shard| usize::from(shards) <= not.len() || !not.contains(shard)).unwrap_or_default()
    }

    /// The home shard, the read and the commit of the next booking.
    fn next(&mut self) -> (ShardId, Transaction, Transaction) {
        self.started += 1;
        let (id, shards) = (self.started, self.slots.shards());
        let home = if self.rng.f64() * f64::from(shards) < 2.5 { 0 } else { self.other_shard(&[0]) };
        let kind = self.rng.u8(..10);
        let wallet = if kind < 7 { home } else { self.other_shard(&[home]) };
        let points = if kind < 9 { wallet } else { self.other_shard(&[home, wallet]) };
        let weight = self.rng.f64() * self.weights[TRAINS - 1];
        let train = self.tags[usize::from(home)][self.weights.partition_point(|&sum| sum < weight)];
        let mut account = |kind, shard: ShardId| {
            let tags = &self.tags[usize::from(shard)];
            Key::data(format!("{kind}:{{{}}}", tags[self.rng.usize(..tags.len())]))
        };
        let (wallet, points) = (account("wallet", wallet), account("points", points));
        let (fare, seat) =
            (Key::data(format!("fare:{{{train}}}")), Key::data(format!("seat:{{{train}}}:7:{id}")));
        let steps = |steps: Vec<(Key, Op)>| {
            (0..).zip(steps).map(|(position, (key, op))| Step { position, key, op }).collect()
        };
        let read = steps(vec![(fare.clone(), Op::GetIfString), (seat.clone(), Op::GetIfString)]);
        let commit = steps(vec![
            (fare, Op::Require(Condition::Absent)),
            (seat.clone(), Op::Require(Condition::Absent)),
            (wallet.clone(), Op::Require(Condition::AtLeast(-1 << 40))),
            (seat, Op::Set(id.to_string().into())),
            (Key::data(format!("sold:{{{train}}}:7")), Op::Add(1)),
            (wallet, Op::Add(-50)),
            (points, Op::Add(5)),
            (Key::data(format!("booking:{{{train}}}:{id}")), Op::Set(Blob::new(&[7; 200]))),
        ]);
        let (key, purpose) =
            (Key::token(format!("{{{train}}}:{id}")), TokenUse::Once { fingerprint: u128::MAX });
        let token = Some(Token { key, sent_ms: Some((WALL_US + START_US) / 1_000), purpose });
        (home, Transaction { steps: read, token: None }, Transaction { steps: commit, token })
    }
}

fn start(slots: &SlotMap) -> Vec<Node> {
    let ids = (0..slots.shards()).flat_map(|shard| (0..3).map(move |replica| NodeId { shard, replica }));
    let node = |(id, nonce): (NodeId, u64)| {
        let (settings, now) = (Settings::new(slots.clone(), 3), Now { monotonic_us: 0, wall_us: WALL_US });
        let mut replica = Replica::new(id, settings, Stored::default(), None, nonce, now);
        replica.initialize(1 + u64::from(id.shard));
        let (store, applied, frames, requests, pending, effects, sent, spent) = Default::default();
        Node { id, replica, store, applied, frames, requests, pending, effects, sent, spent }
    };
    ids.zip(1..).map(node).collect()
}

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).filter_map(|text| text.parse().ok()).collect();
    let [shards, rate, duration_ms] = numbers.try_into().expect("give SHARDS, RATE and MILLISECONDS");
    let slots = SlotMap::even(shards as u16);
    let (mut nodes, mut riders) = (start(&slots), Riders::new(&slots));
    let submit = |node: &mut Node, ticket, transaction| {
        let request = Prepared::new(transaction, &slots);
        request.encode();
        request.part(node.id.shard).into_iter().for_each(|part| node.fetch(part));
        node.pending.insert(ticket, request.clone());
        node.requests.push((ticket, request));
    };
    let (mut unsent, mut committed, end_us) = (Map::default(), 0_u32, START_US + 1_000 * duration_ms);
    for now_us in (0..end_us + 30_000).step_by(TURN_US as usize) {
        while riders.started < (now_us.clamp(START_US, end_us) - START_US) * rate / 1_000_000 {
            let (home, read, commit) = riders.next();
            submit(&mut nodes[3 * usize::from(home)], riders.started, read);
            unsent.insert(riders.started, commit);
        }
        for at in 0..nodes.len() {
            let (node, began) = (&mut nodes[at], Instant::now());
            let is_loaded = now_us >= START_US;
            assert!(!is_loaded || node.replica.leads() == (node.id.replica == 0), "first replicas lead");
            if is_loaded && node.replica.leads() {
                node.leaders_turn(now_us)
            } else {
                node.turn(now_us)
            }
            node.spent += if is_loaded { began.elapsed() } else { Duration::ZERO };
            for (ticket, answer) in node.serve_effects() {
                node.pending.remove(&ticket);
                match unsent.remove(&ticket) {
                    Some(commit) => submit(node, ticket, commit),
                    None => committed += u32::from(matches!(answer, Some(Answer::Committed(_)))),
                }
            }
            let from = node.id;
            let frames = node.sent.iter_mut().filter(|(_, frame)| !frame.is_empty());
            for (to, frame) in Vec::from_iter(frames.map(|(&to, frame)| (to, frame.split_off(0)))) {
                let to = &mut nodes[3 * usize::from(to.shard) + usize::from(to.replica)];
                to.frames.push_back((now_us + DELAY_US, from, frame));
            }
        }
    }
    let ns = |counts: fn(NodeId) -> bool| {
        let spent = nodes.iter().filter(|node| counts(node.id)).map(|node| node.spent);
        (spent.sum::<Duration>() / committed).as_nanos()
    };
    println!(
        "committed {committed} of {}; ns for each: leaders {}, the busiest {}, followers {}",
        riders.started,
        ns(|id| id.replica == 0),
        ns(|id| id.replica == 0 && id.shard == 0),
        ns(|id| id.replica > 0),
    );
}

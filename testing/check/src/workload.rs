//! What clients ask for, and the commands that ask it.
//!
//! **Lists** are strings that grow by `APPEND`. Each element is unique, so any read shows the order of all
//! the writes before it, which is what lets a checker reconstruct who must have come before whom.
//!
//! **Bookings** take a seat and move its fare from a wallet to a points account, usually over several shards.
//! They use what lists cannot: conditions, and counters whose adds may pass one another. Each departure has
//! few seats and wallets of its own, so that both run out, and one `MGET` can show its whole ledger.
//!
//! **Holds** take a seat for a moment, and are left to expire. **Hashes** are hashes that grow a field at a time.
//!
//! **Queues** are each two Redis lists, a set and a sorted set, which lie on several shards and must always agree.
//!
//! **Tickets** are keys that come and go. One client offers a ticket, and others watch its key, look at it a little later, and
//! take it by deleting the key.
//!
//! **Scripts** make some of the bookings, and read and rewrite the same lists as the other clients.
//!
//! All move on to fresh keys as they go, which keeps contention high and the record small.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use fastrand::Rng;
use serde::Serialize;
use skein_data::{ShardId, SlotMap};

use crate::scripts::{self, ListScript};

/// Lists in use at once on each shard.
const HOT_LISTS: u64 = 3;
/// About how long a list gets.
const LIST_LENGTH: u64 = 24;
const BOOKINGS_PER_DEPARTURE: u64 = 20;
pub const SEATS: usize = 16;
pub const WALLETS: usize = 3;
/// Wallets start at 0 and may be overdrawn this far, which saves filling them first.
pub const CREDIT: i64 = 450;
pub const HOLD_MS: u64 = 150;
/// Holds, and looks at them, that go to one seat. Four seats are in use at once.
const VISITS_PER_SEAT: u64 = 40;
const FIELDS_PER_HASH: u64 = 40;
/// A hash needs pages from about its eighth addition on.
const FIELD_BYTES: usize = 80;

/// Offers and takes that go to one ticket's key.
const VISITS_PER_TICKET: u64 = 200;

const OPERATIONS_PER_QUEUE: u64 = 60;
/// A queue's keys need pages from about its eighth element on.
const ELEMENT_BYTES: usize = 120;

/// The positions of a booking's two conditions among its queued commands.
pub const SEAT_CONDITION: usize = 1;
pub const WALLET_CONDITION: usize = 2;

/// One step on a list.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Read { list: u64 },
    Append { list: u64, element: u64 },
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Booking {
    pub departure: u64,
    pub seat: usize,
    pub wallet: usize,
    pub fare: i64,
    pub is_script: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum QueueOp {
    /// Adds the operation's id to the list of waiting elements, to the set and to the sorted set.
    Push,
    /// Moves the first waiting element to the end of the other list.
    Move,
    /// Reads all four keys.
    Read,
}

/// What a client wants of one operation.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Intent {
    /// A plain `GET` or `MGET` of lists.
    Read { lists: Vec<u64> },
    /// Reads and appends in one `MULTI` block.
    Transact { steps: Vec<Step> },
    /// Reads lists under `WATCH`, then overwrites the first with what was read and one element more.
    Rewrite { lists: Vec<u64>, element: u64 },
    /// An `EVAL` on lists, bare or under a token.
    Script(ListScript),
    /// A booking, whose seat gets the operation's id.
    Book(Booking),
    /// An `MGET` of a departure's seats, then its wallets, its points, and its count of seats sold.
    Ledger { departure: u64 },
    /// Puts the operation's id on a seat that is free, with a lifetime.
    Hold { seat: u64 },
    /// A `GET` of a seat's hold.
    Look { seat: u64 },
    /// Adds the operation's id to a hash, and counts the fields.
    AddField { hash: u64 },
    /// An `HKEYS` of a hash.
    ListFields { hash: u64 },
    /// A `MULTI` block on a queue.
    Queue { queue: u64, op: QueueOp },
    /// Sets a ticket's key to the operation's id.
    Offer { ticket: u64 },
    /// Watches a ticket's key, waits, and reads it. If there is an offer, waits again and deletes the key.
    Take { ticket: u64 },
}

/// Hands out intents to all clients.
pub struct Workload {
    /// For each shard, a `{tag}` that places a key there.
    tags: Vec<u32>,
    operations: AtomicU64,
    elements: AtomicU64,
    bookings: AtomicU64,
    visits: AtomicU64,
    additions: AtomicU64,
    queue_operations: AtomicU64,
    ticket_visits: AtomicU64,
}

impl Workload {
    pub fn new(map: SlotMap) -> Self {
        let tag = |shard| (0..).find(|tag: &u32| map.shard_of(tag.to_string().as_bytes()) == shard);
        let tags = (0..map.shards()).filter_map(tag).collect();
        let [operations, elements, bookings, visits, additions, queue_operations, ticket_visits] =
            Default::default();
        Self { tags, operations, elements, bookings, visits, additions, queue_operations, ticket_visits }
    }

    pub fn next_id(&self) -> u64 {
        self.operations.fetch_add(1, Relaxed)
    }

    pub fn draw(&self, rng: &mut Rng) -> Intent {
        let home = (rng.u8(..3) == 0).then(|| rng.u64(..self.shards()));
        let mut lists: Vec<_> = (0..rng.usize(1..=4)).map(|_| self.draw_list(rng, home)).collect();
        let element = || self.elements.fetch_add(1, Relaxed);
        let seat = |rng: &mut Rng| self.visits.fetch_add(1, Relaxed) / VISITS_PER_SEAT + rng.u64(..4);
        let ticket = || self.ticket_visits.fetch_add(1, Relaxed) / VISITS_PER_TICKET;
        match rng.u8(..185) {
            0..40 => {
                let step = |list| match rng.bool() {
                    true => Step::Read { list },
                    false => Step::Append { list, element: element() },
                };
                Intent::Transact { steps: lists.into_iter().map(step).collect() }
            }
            40..50 => {
                lists.truncate(2);
                Intent::Rewrite { lists, element: element() }
            }
            50..65 => Intent::Read { lists },
            65..92 => Intent::Book(Booking {
                departure: self.bookings.fetch_add(1, Relaxed) / BOOKINGS_PER_DEPARTURE,
                seat: rng.usize(..SEATS),
                wallet: rng.usize(..WALLETS),
                fare: rng.i64(20..=200),
                is_script: rng.u8(..3) == 0,
            }),
            92..98 => Intent::Ledger { departure: self.departure() },
            // Old keys have left the caches, and come from whatever a disk or a snapshot made of them.
            98 => Intent::Ledger { departure: rng.u64(..=self.departure()) },
            99 => Intent::Read { lists: vec![rng.u64(..self.lists())] },
            100..104 => Intent::Hold { seat: seat(rng) },
            104..112 => Intent::Look { seat: seat(rng) },
            112..117 => Intent::AddField { hash: self.additions.fetch_add(1, Relaxed) / FIELDS_PER_HASH },
            117..120 => Intent::ListFields { hash: self.hash() },
            150..165 => Intent::Queue {
                queue: self.queue_operations.fetch_add(1, Relaxed) / OPERATIONS_PER_QUEUE,
                op: [
                    QueueOp::Push,
                    QueueOp::Push,
                    QueueOp::Push,
                    QueueOp::Move,
                    QueueOp::Move,
                    QueueOp::Read,
                ][rng.usize(..6)],
            },
            165..170 => Intent::Offer { ticket: ticket() },
            170..185 => Intent::Take { ticket: ticket() },
            _ => Intent::Script(self.draw_script(rng)),
        }
    }

    fn draw_script(&self, rng: &mut Rng) -> ListScript {
        // Only those of one shard take turns at its leader.
        let home = rng.bool().then(|| rng.u64(..self.shards()));
        let mut lists: Vec<_> = (0..rng.usize(1..=3)).map(|_| self.draw_list(rng, home)).collect();
        lists.sort_unstable();
        lists.dedup();
        rng.shuffle(&mut lists);
        let written = if rng.u8(..3) == 0 { 0 } else { rng.usize(1..=lists.len()) };
        let elements = (0..written).map(|_| self.elements.fetch_add(1, Relaxed)).collect();
        let has_token = rng.u8(..4) < if written == 0 { 1 } else { 3 };
        ListScript { lists, elements, raises: rng.u8(..4) == 0, has_token }
    }

    /// A read that the leader of `shard` can answer alone.
    pub fn draw_local_read(&self, rng: &mut Rng, shard: ShardId) -> Intent {
        let lists = (0..rng.usize(1..=3)).map(|_| self.draw_list(rng, Some(shard.into()))).collect();
        Intent::Read { lists }
    }

    /// The same as a script, which a node first runs on its own store.
    pub fn draw_local_script(&self, rng: &mut Rng, shard: ShardId) -> Intent {
        let lists = vec![self.draw_list(rng, Some(shard.into()))];
        Intent::Script(ListScript { lists, elements: Vec::new(), raises: rng.bool(), has_token: false })
    }

    /// Reads of everything that may have been written.
    pub fn read_everything(&self) -> Vec<Intent> {
        let lists: Vec<_> = (0..self.lists()).collect();
        let lists = lists.chunks(16).map(|lists| Intent::Read { lists: lists.to_vec() });
        let ledgers = (0..=self.departure()).map(|departure| Intent::Ledger { departure });
        let seats = (0..self.visits.load(Relaxed) / VISITS_PER_SEAT + 4).map(|seat| Intent::Look { seat });
        let queues = 0..=self.queue_operations.load(Relaxed) / OPERATIONS_PER_QUEUE;
        lists
            .chain(queues.map(|queue| Intent::Queue { queue, op: QueueOp::Read }))
            .chain(ledgers)
            .chain(seats)
            .chain((0..=self.hash()).map(|hash| Intent::ListFields { hash }))
            .collect()
    }

    /// List `n` lives on shard `n % shards`.
    fn draw_list(&self, rng: &mut Rng, shard: Option<u64>) -> u64 {
        let row = self.oldest_hot_row() + rng.u64(..HOT_LISTS);
        row * self.shards() + shard.unwrap_or_else(|| rng.u64(..self.shards()))
    }

    fn oldest_hot_row(&self) -> u64 {
        self.elements.load(Relaxed) / (LIST_LENGTH * self.shards())
    }

    fn lists(&self) -> u64 {
        (self.oldest_hot_row() + HOT_LISTS) * self.shards()
    }

    fn departure(&self) -> u64 {
        self.bookings.load(Relaxed) / BOOKINGS_PER_DEPARTURE
    }

    fn hash(&self) -> u64 {
        self.additions.load(Relaxed) / FIELDS_PER_HASH
    }

    fn shards(&self) -> u64 {
        self.tags.len() as u64
    }

    fn key(&self, list: u64) -> String {
        format!("list:{{{}}}:{list}", self.tags[(list % self.shards()) as usize])
    }

    fn keys(&self, lists: &[u64]) -> String {
        lists.iter().map(|list| self.key(*list)).collect::<Vec<_>>().join(" ")
    }

    /// The commands that `intent` sends outside any `MULTI` block. Only a script does more there than read.
    pub fn reads(&self, intent: &Intent) -> Vec<String> {
        match intent {
            Intent::Read { lists } if lists.len() == 1 => vec![format!("GET {}", self.keys(lists))],
            Intent::Read { lists } => vec![format!("MGET {}", self.keys(lists))],
            Intent::Rewrite { lists, .. } => {
                vec![format!("WATCH {}", self.keys(lists)), format!("MGET {}", self.keys(lists))]
            }
            Intent::Ledger { departure } => {
                let seats: String = (0..SEATS).map(|seat| format!(" seat:{{d{departure}}}:{seat}")).collect();
                let wallets: String = (0..WALLETS).map(|at| format!(" wallet:{departure}:{at}")).collect();
                vec![format!("MGET{seats}{wallets} points:{departure} sold:{{d{departure}}}")]
            }
            Intent::Look { seat } => vec![format!("GET hold:{seat}")],
            Intent::Take { ticket } => vec![format!("WATCH ticket:{ticket}"), format!("GET ticket:{ticket}")],
            Intent::ListFields { hash } => vec![format!("HKEYS hash:{hash}")],
            Intent::Script(script) if !script.has_token => vec![script.command(&self.keys(&script.lists))],
            Intent::Transact { .. }
            | Intent::Script(_)
            | Intent::Book(_)
            | Intent::Queue { .. }
            | Intent::Hold { .. }
            | Intent::Offer { .. }
            | Intent::AddField { .. } => Vec::new(),
        }
    }

    /// The arguments of `ONCE` and `OUTCOME` for operation `id`.
    pub fn token(&self, id: u64, intent: &Intent, sent_ms: u64) -> String {
        format!("{} SENT {sent_ms}", self.token_name(id, intent))
    }

    /// Most tokens lie with one of their keys; some bring in a shard of their own.
    fn token_name(&self, id: u64, intent: &Intent) -> String {
        let first = match intent {
            _ if id.is_multiple_of(8) => None,
            Intent::Book(Booking { departure, .. }) => return format!("{{d{departure}}}:{id}"),
            Intent::Transact { steps } => steps.first().map(|step| step.list()),
            Intent::Rewrite { lists, .. } | Intent::Script(ListScript { lists, .. }) => {
                lists.first().copied()
            }
            _ => None,
        };
        format!("{}:{id}", first.map_or("token".to_owned(), |list| self.key(list)))
    }

    /// The `MULTI` block of operation `id`, if it has one. `seen` is what it read of its first key.
    pub fn block(&self, id: u64, intent: &Intent, seen: &str, sent_ms: u64) -> Option<Vec<String>> {
        let command = |step: &Step| match *step {
            Step::Read { list } => format!("GET {}", self.key(list)),
            Step::Append { list, element } => format!("APPEND {} {element},", self.key(list)),
        };
        let body = match intent {
            Intent::Transact { steps } => steps.iter().map(command).collect(),
            Intent::Rewrite { lists, element } => {
                vec![format!("SET {} {seen}{element},", self.key(lists[0]))]
            }
            Intent::Script(script) if script.has_token => vec![script.command(&self.keys(&script.lists))],
            Intent::Book(Booking { departure, seat, wallet, fare, is_script: true }) => {
                let (seat, sold) =
                    (format!("seat:{{d{departure}}}:{seat}"), format!("sold:{{d{departure}}}"));
                let keys = format!("{seat} wallet:{departure}:{wallet} points:{departure} {sold}");
                vec![scripts::book(&keys, id, *fare, CREDIT)]
            }
            Intent::Book(Booking { departure, seat, wallet, fare, is_script: false }) => vec![
                format!("REQUIRE seat:{{d{departure}}}:{seat} ABSENT"),
                format!("REQUIRE wallet:{departure}:{wallet} GE {}", fare - CREDIT),
                format!("SET seat:{{d{departure}}}:{seat} {id}"),
                format!("ADD sold:{{d{departure}}} 1"),
                format!("ADD wallet:{departure}:{wallet} -{fare}"),
                format!("ADD points:{departure} {fare}"),
            ],
            Intent::Hold { seat } => {
                vec![format!("REQUIRE hold:{seat} ABSENT"), format!("SET hold:{seat} {id} PX {HOLD_MS}")]
            }
            Intent::AddField { hash } => {
                vec![format!("HSET hash:{hash} {id} {id:0FIELD_BYTES$}"), format!("HLEN hash:{hash}")]
            }
            Intent::Queue { queue, op } => op.commands(*queue, id),
            Intent::Offer { ticket } => vec![format!("SET ticket:{ticket} {id}")],
            Intent::Take { ticket } if !seen.is_empty() => vec![format!("DEL ticket:{ticket}")],
            Intent::Read { .. }
            | Intent::Take { .. }
            | Intent::Script(_)
            | Intent::Ledger { .. }
            | Intent::Look { .. }
            | Intent::ListFields { .. } => {
                return None;
            }
        };
        let opening = vec!["MULTI".to_owned(), format!("ONCE {}", self.token(id, intent, sent_ms))];
        Some([opening, body, vec!["EXEC".to_owned()]].concat())
    }
}

/// The time of day, as `SENT` takes it.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Intent {
    pub fn watches(&self) -> bool {
        matches!(self, Self::Rewrite { .. } | Self::Take { .. })
    }
}

impl QueueOp {
    fn commands(self, queue: u64, id: u64) -> Vec<String> {
        let element = format!("{id:0ELEMENT_BYTES$}");
        match self {
            Self::Push => vec![
                format!("RPUSH waiting:{queue} {element}"),
                format!("SADD members:{queue} {element}"),
                format!("ZADD ordered:{queue} {id} {element}"),
            ],
            Self::Move => vec![format!("LMOVE waiting:{queue} moved:{queue} LEFT RIGHT")],
            Self::Read => vec![
                format!("LRANGE moved:{queue} 0 -1"),
                format!("LRANGE waiting:{queue} 0 -1"),
                format!("SMEMBERS members:{queue}"),
                format!("ZRANGE ordered:{queue} 0 -1"),
            ],
        }
    }
}

impl Step {
    pub fn list(self) -> u64 {
        let (Self::Read { list } | Self::Append { list, .. }) = self;
        list
    }
}

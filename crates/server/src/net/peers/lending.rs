//! Lending the links to a thread of their own, while the event loop is near its limit.
//!
//! The busiest leader's loop caps its shard. Encoding, system calls and fetching for other shards' parts need no replica, so the
//! **link thread** can do them meanwhile. But it costs more than it takes over, and adds a wake-up to every hop, so a loop
//! that has time to spare keeps its links. See `journal/link-thread.md`.
//!
//! The links have one owner at a time, and travel through the same two mailboxes as the messages, which therefore keep their order.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use skein_protocol::{Awaited, Message, NodeId};

use super::{PeerEvent, Peers};
use crate::clock;
use crate::net::link_task::LinkTask;
use crate::stats::PeerTraffic;
use crate::worker::{Awaits, Call, Inbox, Mailbox, Poller, Spawner, Token, Worker};

/// The link thread stops reading once the loop has this many of its turns to hear of. The rest waits in the kernel, as it would for the loop.
pub(super) const UNHEARD_TURNS: usize = 8;

/// How often it then looks whether it may go on.
const UNHEARD_POLL_US: u64 = 500;

/// Takes a peer's message, and the bytes of records fetched in this turn. Returns the message unless it will arrive some other way.
pub(crate) type Prefetch = Arc<dyn Fn(NodeId, Message, &mut u64) -> Option<Message> + Send + Sync>;

/// The event loop's links to other nodes, wherever they are served.
pub(crate) struct Links {
    place: Place,
    prefetch: Prefetch,
    spawner: Spawner,
    /// That of the event loop's poller.
    registry: Arc<mio::Registry>,
    /// The way to the link thread, which starts with the first loan.
    orders: Option<Mailbox<Order>>,
    reports: (Mailbox<Report>, Inbox<Report>),
    /// What the links must do, and have not been told yet because they are away.
    tasks: Vec<LinkTask>,
    /// As of the last report.
    traffic: PeerTraffic,
}

enum Place {
    Here(Box<Peers>),
    Lent,
    Recalled,
}

enum Order {
    Take(Box<Peers>),
    Run(Vec<LinkTask>),
    GiveBack,
}

enum Report {
    /// The last field counts the reports that are still unheard.
    Heard(Vec<(NodeId, PeerEvent)>, PeerTraffic, Arc<()>),
    GaveBack(Box<Peers>),
}

impl Links {
    /// `peers` must be registered with `poller`, which is the event loop's.
    pub fn new(peers: Peers, prefetch: Prefetch, poller: &Poller, spawner: Spawner) -> Self {
        Self {
            registry: peers.registry.clone(),
            place: Place::Here(Box::new(peers)),
            prefetch,
            spawner,
            orders: None,
            reports: poller.mailbox(),
            tasks: Vec::new(),
            traffic: PeerTraffic::default(),
        }
    }

    pub fn has_mail(&self) -> bool {
        self.reports.1.has_mail()
    }

    /// What is readable once the node's own shard has sent something. While the links are away, their thread [calls](Call::Shard) instead.
    pub fn shard_watch(&self) -> Option<BorrowedFd<'_>> {
        if let Place::Here(peers) = &self.place { peers.shard_watch.fd() } else { None }
    }

    pub fn traffic(&self) -> PeerTraffic {
        if let Place::Here(peers) = &self.place { peers.traffic() } else { self.traffic.clone() }
    }

    #[inline]
    pub fn run(&mut self, task: LinkTask, now_us: u64) {
        match &mut self.place {
            Place::Here(peers) => peers.run(task, now_us),
            Place::Lent | Place::Recalled => {
                // It then stays among the tasks, and silences that server, until its connections are closed.
                if matches!(task, LinkTask::Replaced(_)) {
                    self.set_lent(false);
                }
                self.tasks.push(task)
            }
        }
    }

    /// Reports every event since the last call. `events` are those of the event loop's poller.
    pub fn receive(&mut self, events: &mio::Events, now_us: u64, mut tell: impl FnMut(NodeId, PeerEvent)) {
        for report in if self.has_mail() { self.reports.1.take() } else { Vec::new() } {
            match report {
                Report::Heard(heard, traffic, _unheard) => {
                    self.traffic = traffic;
                    let counts = |(peer, event): &(NodeId, PeerEvent)| {
                        let replaces = |task: &_| matches!(task, LinkTask::Replaced(old) if old == peer);
                        !(matches!(event, PeerEvent::Message(_)) && self.tasks.iter().any(replaces))
                    };
                    heard.into_iter().filter(counts).for_each(|(peer, event)| tell(peer, event));
                }
                Report::GaveBack(mut peers) => {
                    peers.move_to(&self.registry);
                    self.tasks.drain(..).for_each(|task| peers.run(task, now_us));
                    self.place = Place::Here(peers);
                }
            }
        }
        if let Place::Here(peers) = &mut self.place {
            hear(peers, events, &self.prefetch, tell);
        }
    }

    /// Sends this turn's messages on their way, and returns when it next has work.
    pub fn flush(&mut self, now_us: u64) -> u64 {
        match &mut self.place {
            Place::Here(peers) => return peers.flush(now_us),
            Place::Lent if !self.tasks.is_empty() => {
                let next = Vec::with_capacity(2 * self.tasks.len());
                let tasks = std::mem::replace(&mut self.tasks, next);
                self.order(Order::Run(tasks));
            }
            Place::Lent | Place::Recalled => {}
        }
        u64::MAX
    }

    /// Says where the links should be served. They stay here if there can be no link thread.
    pub fn set_lent(&mut self, is_lent: bool) {
        match (&self.place, is_lent) {
            (Place::Here(_), true) => {
                self.orders = self.orders.take().or_else(|| self.start_thread().ok());
                if self.orders.is_some()
                    && let Place::Here(peers) = std::mem::replace(&mut self.place, Place::Lent)
                {
                    self.traffic = peers.traffic();
                    self.order(Order::Take(peers));
                }
            }
            (Place::Lent, false) => {
                self.place = Place::Recalled;
                self.order(Order::GiveBack);
            }
            _ => {}
        }
    }

    fn order(&self, order: Order) {
        let orders = self.orders.as_ref().expect("links are lent only to a thread");
        orders.post(order);
        orders.call(Call::Batch);
    }

    fn start_thread(&self) -> io::Result<Mailbox<Order>> {
        let poller = Poller::new()?;
        let (mailbox, orders) = poller.mailbox();
        let thread = LinkThread {
            peers: None,
            prefetch: self.prefetch.clone(),
            registry: poller.registry()?.into(),
            orders,
            reports: self.reports.0.clone(),
            unheard: Arc::default(),
        };
        self.spawner.spawn("links".into(), poller, thread).map(|()| mailbox)
    }
}

fn hear(
    peers: &mut Peers,
    events: &mio::Events,
    prefetch: &Prefetch,
    mut tell: impl FnMut(NodeId, PeerEvent),
) {
    let mut read_bytes = 0;
    peers.on_ready(events);
    peers.receive(|peer, event| match event {
        PeerEvent::Message(message) => {
            if let Some(message) = prefetch(peer, message, &mut read_bytes) {
                tell(peer, PeerEvent::Message(message));
            }
        }
        other => tell(peer, other),
    });
}

impl Peers {
    /// Registers all connections with another poller, which then reports those that are ready.
    fn move_to(&mut self, registry: &Arc<mio::Registry>) {
        let old = std::mem::replace(&mut self.registry, registry.clone());
        for key in self.connections.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            let moved = self.connections[key].socket.move_to(&old, registry, Token::Peer(key));
            moved.unwrap_or_else(|error| self.close(key, &error));
        }
    }
}

struct LinkThread {
    peers: Option<Box<Peers>>,
    prefetch: Prefetch,
    registry: Arc<mio::Registry>,
    orders: Inbox<Order>,
    reports: Mailbox<Report>,
    unheard: Arc<()>,
}

impl Worker for LinkThread {
    fn turn(&mut self, events: &mio::Events, _: u64) -> u64 {
        let now_us = clock::monotonic_us();
        for order in self.orders.take() {
            match order {
                Order::Take(peers) => self.peers.insert(peers).move_to(&self.registry),
                Order::Run(tasks) => {
                    let peers = self.peers.as_mut().expect("tasks come only during a loan");
                    tasks.into_iter().for_each(|task| peers.run(task, now_us));
                    peers.flush(clock::monotonic_us());
                }
                Order::GiveBack => {
                    self.reports.post(Report::GaveBack(self.peers.take().expect("a loan is recalled once")))
                }
            }
        }
        let Some(peers) = &mut self.peers else { return u64::MAX };
        if Arc::strong_count(&self.unheard) > UNHEARD_TURNS {
            peers.on_ready(events);
            peers.flush(clock::monotonic_us());
            return now_us + UNHEARD_POLL_US;
        }
        let mut heard = Vec::new();
        hear(peers, events, &self.prefetch, |peer, event| heard.push((peer, event)));
        if !heard.is_empty() {
            let is_from_shard =
                heard.iter().any(|(peer, _)| peer.shard == peers.connector.membership.me.shard);
            self.reports.post(Report::Heard(heard, peers.traffic(), self.unheard.clone()));
            if is_from_shard {
                self.reports.call(Call::Shard);
            }
        }
        peers.flush(clock::monotonic_us())
    }

    /// A leader that is busy enough to lend its links always has a round in flight.
    fn awaits(&self) -> Awaits<'_> {
        let shard = self.peers.as_ref().and_then(|peers| peers.shard_watch.fd());
        Awaits { awaited: Awaited { shard: true, save: false }, shard }
    }

    fn has_mail(&self) -> bool {
        self.orders.has_mail()
    }
}

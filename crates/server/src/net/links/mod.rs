//! Which thread tends the links to other nodes.
//!
//! Usually the event loop does, since a message then costs no extra wake-up. But the system calls, the encoding and the
//! fetching are a sixth of a busy leader's work, and none of it needs the replica. So a loop that is near its limit lends
//! its links to a second thread and takes them back when the rush is over.

#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use skein_disk::Prefetcher;
use skein_protocol::NodeId;

use super::connector::Connector;
use super::link_task::LinkTask;
use super::peers::{PeerEvent, Peers};
use crate::clock;
use crate::stats::PeerTraffic;
use crate::worker::{Inbox, Mailbox, Poller, Spawner, Worker};

/// The loop's loads at which the links are lent and taken back: further apart than the difference that they make.
const LEND_PERCENT: u64 = 85;
const TAKE_BACK_PERCENT: u64 = 60;

/// With the news of this many turns untaken, the link thread stops reading, and so the peers' sockets fill up.
const MAX_UNTAKEN_TURNS: usize = 16;
const BLOCKED_US: u64 = 200;

/// A link thread that leaves this many tasks undone is no help.
const MAX_TASKS: usize = 1 << 16;

/// The links, as the event loop sees them.
pub(crate) struct Links {
    /// `None` if the machine has no core to spare for a link thread.
    spawner: Option<Spawner>,
    /// Wakes the event loop, and brings it new connections.
    mailbox: Mailbox<LinkTask>,
    inbox: Inbox<LinkTask>,
    prefetcher: Prefetcher,
    registry: mio::Registry,
    /// `None` while they are lent.
    peers: Option<Peers>,
    /// Started when it is first needed.
    thread: Option<Handle>,
    tasks: Vec<LinkTask>,
}

struct Handle {
    shared: Arc<Shared>,
    notifier: Mailbox<()>,
    registry: mio::Registry,
}

/// What the two threads share.
#[derive(Default)]
struct Shared {
    /// The link thread holds this lock for the whole of its turn, and the other only for a moment.
    peers: Mutex<Option<Peers>>,
    exchange: Mutex<Exchange>,
}

#[derive(Default)]
struct Exchange {
    tasks: Vec<LinkTask>,
    news: Vec<Vec<(NodeId, PeerEvent)>>,
    traffic: PeerTraffic,
}

impl Links {
    pub fn new(
        connector: Arc<Connector>,
        inbox: Inbox<LinkTask>,
        prefetcher: Prefetcher,
        spawner: Option<Spawner>,
        registry: mio::Registry,
    ) -> io::Result<Self> {
        let mailbox = connector.links.clone();
        let peers = Some(Peers::new(connector, registry.try_clone()?));
        Ok(Self { spawner, mailbox, inbox, prefetcher, registry, peers, thread: None, tasks: Vec::new() })
    }

    pub fn has_mail(&self) -> bool {
        self.inbox.has_mail()
    }

    /// Tells of all that has happened on the links.
    pub fn receive(&mut self, events: &mio::Events, mut tell: impl FnMut(NodeId, PeerEvent)) {
        for task in self.inbox.take() {
            self.run(task, clock::monotonic_us());
        }
        if let Some(Handle { shared, .. }) = &self.thread {
            let news = std::mem::take(&mut shared.exchange.lock().news);
            news.into_iter().flatten().for_each(|(peer, news)| tell(peer, news));
        }
        if let Some(peers) = &mut self.peers {
            peers.on_ready(events);
            peers.receive(prefetched(&self.prefetcher, tell));
        }
    }

    pub fn run(&mut self, task: LinkTask, now_us: u64) {
        match &mut self.peers {
            Some(peers) => peers.run(task, now_us),
            None => self.tasks.push(task),
        }
    }

    /// Sends what has gathered, and returns when there is next something to do. The loop has been this busy of late.
    pub fn flush(&mut self, load_percent: u64, now_us: u64) -> u64 {
        if self.peers.is_none() {
            let undone = self.pass_tasks();
            if load_percent < TAKE_BACK_PERCENT || undone > MAX_TASKS {
                self.take_back(now_us);
            }
        } else if load_percent > LEND_PERCENT
            && let Some(spawner) = self.spawner.clone()
            && let Err(error) = self.lend(&spawner)
        {
            tracing::debug!(%error, "cannot start a thread for the links");
        }
        self.peers.as_mut().map_or(u64::MAX, |peers| peers.flush(now_us))
    }

    pub fn traffic(&self) -> PeerTraffic {
        self.peers
            .as_ref()
            .map_or_else(|| self.thread().shared.exchange.lock().traffic.clone(), Peers::traffic)
    }

    fn thread(&self) -> &Handle {
        self.thread.as_ref().expect("lent links are with the link thread")
    }

    /// Returns how many the link thread now has.
    fn pass_tasks(&mut self) -> usize {
        let Some(Handle { shared, notifier, .. }) = self.thread.as_ref().filter(|_| !self.tasks.is_empty())
        else {
            return 0;
        };
        let mut exchange = shared.exchange.lock();
        exchange.tasks.append(&mut self.tasks);
        let undone = exchange.tasks.len();
        drop(exchange);
        notifier.notify();
        undone
    }

    fn lend(&mut self, spawner: &Spawner) -> io::Result<()> {
        let thread = match self.thread.take() {
            Some(thread) => thread,
            None => LinkThread::start(spawner, &self.mailbox, &self.prefetcher)?,
        };
        let Handle { shared, notifier, registry } = self.thread.insert(thread);
        let registry = registry.try_clone()?;
        let mut peers = self.peers.take().expect("links are lent once");
        // The link thread is told only once of what is ready, so it must not find the links missing after the move has begun.
        let mut lent = shared.peers.lock();
        peers.move_to(registry);
        shared.exchange.lock().traffic = peers.traffic();
        *lent = Some(peers);
        drop(lent);
        notifier.notify();
        Ok(())
    }

    fn take_back(&mut self, now_us: u64) {
        let Ok(registry) = self.registry.try_clone() else { return };
        let shared = &self.thread().shared;
        let mut peers = shared.peers.lock().take().expect("the link thread has them");
        peers.move_to(registry);
        let tasks = std::mem::take(&mut shared.exchange.lock().tasks);
        tasks.into_iter().for_each(|task| peers.run(task, now_us));
        self.peers = Some(peers);
    }
}

/// Has a peer's request fetched for before it is told.
fn prefetched(
    prefetcher: &Prefetcher,
    mut tell: impl FnMut(NodeId, PeerEvent),
) -> impl FnMut(NodeId, PeerEvent) {
    let mut read_bytes = 0;
    move |peer, news| match news {
        PeerEvent::Message(message) => prefetcher
            .pass_message(peer, message, &mut read_bytes)
            .into_iter()
            .for_each(|message| tell(peer, PeerEvent::Message(message))),
        news => tell(peer, news),
    }
}

struct LinkThread {
    event_loop: Mailbox<LinkTask>,
    prefetcher: Prefetcher,
    shared: Arc<Shared>,
    inbox: Inbox<()>,
}

impl LinkThread {
    fn start(
        spawner: &Spawner,
        event_loop: &Mailbox<LinkTask>,
        prefetcher: &Prefetcher,
    ) -> io::Result<Handle> {
        let (poller, shared) = (Poller::new()?, Arc::<Shared>::default());
        let ((notifier, inbox), registry) = (poller.mailbox(), poller.registry()?);
        let worker = Self {
            event_loop: event_loop.clone(),
            prefetcher: prefetcher.clone(),
            shared: shared.clone(),
            inbox,
        };
        spawner.spawn("links".into(), poller, worker)?;
        Ok(Handle { shared, notifier, registry })
    }
}

impl Worker for LinkThread {
    fn turn(&mut self, events: &mio::Events) -> u64 {
        self.inbox.take();
        let mut lent = self.shared.peers.lock();
        let Some(peers) = &mut *lent else { return u64::MAX };
        peers.on_ready(events);

        let mut exchange = self.shared.exchange.lock();
        let (tasks, is_blocked) =
            (std::mem::take(&mut exchange.tasks), exchange.news.len() >= MAX_UNTAKEN_TURNS);
        drop(exchange);
        let now_us = clock::monotonic_us();
        tasks.into_iter().for_each(|task| peers.run(task, now_us));
        // Reading can take long, and heartbeats must not wait for it.
        peers.flush(now_us);

        let mut news = Vec::new();
        if !is_blocked {
            peers.receive(prefetched(&self.prefetcher, |peer, item| news.push((peer, item))));
        }
        if !news.is_empty() {
            let traffic = peers.traffic();
            let mut exchange = self.shared.exchange.lock();
            exchange.news.push(news);
            exchange.traffic = traffic;
            drop(exchange);
            self.event_loop.notify();
        }
        let now_us = clock::monotonic_us();
        let wake_us = peers.flush(now_us);
        if is_blocked { wake_us.max(now_us + BLOCKED_US) } else { wake_us }
    }

    fn has_mail(&self) -> bool {
        self.inbox.has_mail()
    }
}

//! Links to other nodes. One is opened when there is something to send, and then serves both directions.
//!
//! Delivery is best effort, since the protocol copes with loss. So when a peer is slow, its messages are dropped rather
//! than queued without bound.
//!
//! Large requests and answers take a second, one-way connection, the **bulk link**, so that heartbeats and small
//! requests do not wait behind them. It is dialled when the first large message is sent. Until it is up they take the
//! main link, and its failure does not count as losing the peer.

use std::io;
use std::sync::Arc;

use skein_data::Map;
use skein_protocol::{Message, NodeId};
use skein_trust::Channel;
use slab::Slab;

use super::connector::{Connector, Purpose};
use super::delay::DelayLine;
use super::frame::{Deframer, Framer};
use super::link_task::LinkTask;
use super::socket::{READ_BYTES, Socket};
use crate::clock;
use crate::stats::PeerTraffic;
use crate::worker::Token;

/// The most bytes that are queued for one connection.
const BACKLOG_BYTES: usize = 32 << 20;

/// A request or an answer larger than this takes the bulk link.
const BULK_BYTES: u64 = 8 << 10;

/// The most messages that are queued while a link is being dialled.
const DIALLING_MESSAGES: usize = 4096;

/// A link is read up to this many times in one turn, to complete a frame. With one read per turn, a frame of megabytes
/// would take dozens of turns, and so would the heartbeats behind it.
const READS_PER_FRAME: usize = 32;

/// The time limit for reading one link in a turn, once it has yielded a message. It is generous because a backlog is
/// better kept in the replica, where small requests can overtake it.
const LINK_READING_US: u64 = 1_000;

/// After this much reading in a turn, each remaining link is read only once. The link that goes first rotates.
const TURN_READING_US: u64 = 5_000;

const REDIAL_US: u64 = 20_000;

pub(crate) struct Peers {
    connector: Arc<Connector>,
    registry: mio::Registry,
    links: Map<NodeId, Link>,
    bulk_links: Map<NodeId, BulkLink>,
    connections: Slab<Connection>,
    readable: Vec<usize>,
    writable: Vec<usize>,
    delayed: DelayLine<(usize, u64, Vec<u8>)>,
    /// Messages that could not be sent, and peers whose link has closed, until they are reported.
    unsent: Vec<(NodeId, Message)>,
    lost: Vec<NodeId>,
    buffer: Box<[u8]>,
    traffic: PeerTraffic,
}

/// What has happened on the link with a peer.
pub(crate) enum PeerEvent {
    Message(Message),
    /// A message for the peer was certainly not sent.
    Unsent(Message),
    Lost,
}

enum Link {
    Dialling(Vec<Message>),
    /// Messages go out over this connection.
    Up(usize),
    Down {
        redial_us: u64,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BulkLink {
    Dialling,
    Up(usize),
    Down { redial_us: u64 },
}

struct Connection {
    peer: NodeId,
    dialled: bool,
    is_bulk: bool,
    socket: Socket,
    framer: Framer,
    deframer: Deframer,
}

impl Peers {
    pub fn new(connector: Arc<Connector>, registry: mio::Registry) -> Self {
        Self {
            delayed: DelayLine::new(connector.membership.config.delay),
            connector,
            registry,
            links: Map::default(),
            bulk_links: Map::default(),
            connections: Slab::new(),
            readable: Vec::new(),
            writable: Vec::new(),
            unsent: Vec::new(),
            lost: Vec::new(),
            buffer: vec![0; READ_BYTES].into(),
            traffic: PeerTraffic::default(),
        }
    }

    pub fn traffic(&self) -> PeerTraffic {
        PeerTraffic { connections: self.connections.len(), ..self.traffic.clone() }
    }

    pub fn on_ready(&mut self, events: &mio::Events) {
        for event in events {
            if let Token::Peer(key) = event.token().into() {
                self.on_event(key, event);
            }
        }
    }

    fn on_event(&mut self, key: usize, event: &mio::event::Event) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        connection.socket.on_ready(event);
        if connection.socket.readable && !self.readable.contains(&key) {
            self.readable.push(key);
        }
        if event.is_writable() && connection.socket.backlog_bytes() > connection.socket.delayed_bytes {
            self.writable.push(key);
        }
    }

    pub fn run(&mut self, task: LinkTask, now_us: u64) {
        match task {
            LinkTask::Send(to, message) => self.send(to, message, now_us),
            LinkTask::Accepted(peer, stream) => self.adopt(peer, *stream, false),
            LinkTask::Dialled(peer, stream) => self.on_dialled(peer, stream.map(|stream| *stream), now_us),
            LinkTask::BulkAccepted(peer, stream) => _ = self.register(peer, *stream, false, true),
            LinkTask::BulkDialled(peer, stream) => {
                let key = stream.and_then(|stream| self.register(peer, *stream, true, true));
                let down = BulkLink::Down { redial_us: now_us + REDIAL_US };
                self.bulk_links.insert(peer, key.map_or(down, BulkLink::Up));
            }
            LinkTask::Replaced(peer) => self.on_replaced(peer),
        }
    }

    fn on_dialled(&mut self, peer: NodeId, stream: Option<Channel>, now_us: u64) {
        stream.into_iter().for_each(|stream| self.adopt(peer, stream, true));
        if let Some(Link::Dialling(waiting)) = self.links.get_mut(&peer) {
            self.unsent.extend(waiting.drain(..).map(|message| (peer, message)));
            self.links.insert(peer, Link::Down { redial_us: now_us + REDIAL_US });
        }
    }

    fn on_replaced(&mut self, peer: NodeId) {
        let stale = self.connections.iter().filter(|(_, connection)| connection.peer == peer);
        for key in stale.map(|(key, _)| key).collect::<Vec<_>>() {
            self.close(key, &io::ErrorKind::ConnectionAborted.into());
        }
    }

    /// Starts to read from a connection, and returns its key.
    fn register(&mut self, peer: NodeId, stream: Channel, dialled: bool, is_bulk: bool) -> Option<usize> {
        let key = self.connections.vacant_key();
        self.traffic.connections_opened += 1;
        let socket = Socket::new(stream, &self.registry, Token::Peer(key), self.traffic.connections_opened)
            .inspect_err(|error| tracing::warn!("cannot use a peer's connection: {error}"))
            .ok()?;
        let (framer, deframer) = Default::default();
        self.connections.insert(Connection { peer, dialled, is_bulk, socket, framer, deframer });
        self.readable.push(key);
        Some(key)
    }

    fn adopt(&mut self, peer: NodeId, stream: Channel, dialled: bool) {
        let Some(key) = self.register(peer, stream, dialled, false) else { return };
        // If both sides dialled, both use the connection that the lower id dialled. Otherwise the newest wins.
        if let Some(&Link::Up(old)) = self.links.get(&peer)
            && self.connections[old].dialled != dialled
            && dialled != (self.connector.membership.me < peer)
        {
            return;
        }
        if let Some(Link::Dialling(waiting)) = self.links.insert(peer, Link::Up(key)) {
            waiting.iter().for_each(|message| self.connections[key].framer.push(message));
            self.writable.push(key);
        }
    }

    fn send(&mut self, to: NodeId, message: Message, now_us: u64) {
        if self.connector.is_cut_from(to) || !self.connector.membership.contains(to) {
            return;
        }
        match self.links.get_mut(&to) {
            Some(&mut Link::Up(key)) => {
                let is_large = message.payload_bytes() > BULK_BYTES;
                let key = is_large.then(|| self.bulk_link(to, now_us)).flatten().unwrap_or(key);
                let Connection { socket, framer, is_bulk, .. } = &mut self.connections[key];
                if socket.backlog_bytes() + framer.len() > BACKLOG_BYTES {
                    self.traffic.dropped += 1;
                    // Reporting a message as unsent makes the replica suspect the peer, which would hurt small requests
                    // too. So a bulk message is dropped silently.
                    return self.unsent.extend((!*is_bulk).then_some((to, message)));
                }
                if framer.len() == 0 {
                    self.writable.push(key);
                }
                framer.push(&message);
            }
            Some(Link::Dialling(waiting)) if waiting.len() < DIALLING_MESSAGES => waiting.push(message),
            Some(Link::Dialling(_)) => self.unsent.push((to, message)),
            Some(Link::Down { redial_us }) if now_us < *redial_us => self.unsent.push((to, message)),
            Some(Link::Down { .. }) | None => {
                self.links.insert(to, Link::Dialling(vec![message]));
                self.connector.runtime.spawn(dial(
                    self.connector.clone(),
                    to,
                    Purpose::Messages,
                    LinkTask::Dialled,
                ));
            }
        }
    }

    /// The connection for large messages to `peer`, if it is up. Otherwise it is dialled.
    fn bulk_link(&mut self, peer: NodeId, now_us: u64) -> Option<usize> {
        let link = self.bulk_links.entry(peer).or_insert(BulkLink::Down { redial_us: 0 });
        match *link {
            BulkLink::Up(key) => return Some(key),
            BulkLink::Down { redial_us } if now_us >= redial_us => {
                *link = BulkLink::Dialling;
                self.connector.runtime.spawn(dial(
                    self.connector.clone(),
                    peer,
                    Purpose::Bulk,
                    LinkTask::BulkDialled,
                ));
            }
            BulkLink::Down { .. } | BulkLink::Dialling => {}
        }
        None
    }

    /// Reads the links that are ready, and reports every event.
    pub fn receive(&mut self, mut tell: impl FnMut(NodeId, PeerEvent)) {
        let (mut readable, mut began_us) = (std::mem::take(&mut self.readable), None);
        let turned = readable.len().min(1);
        readable.rotate_left(turned);
        for key in readable {
            let Some(Connection { peer, socket, deframer, .. }) = self.connections.get_mut(key) else {
                continue;
            };
            let cut = self.connector.is_cut_from(*peer);
            let (mut result, mut has_message) = (Ok(()), false);
            let mut link_began_us = None;
            for _ in 0..READS_PER_FRAME {
                result = socket.read(&mut self.buffer).and_then(|bytes| {
                    deframer.receive(bytes.ok_or(io::ErrorKind::UnexpectedEof)?, |message| {
                        has_message = true;
                        if !cut {
                            *self.traffic.received.entry(message.kind()).or_default() += 1;
                            self.traffic.received_from_other_shards +=
                                u64::from(peer.shard != self.connector.membership.me.shard);
                            tell(*peer, PeerEvent::Message(message));
                        }
                    })
                });
                if result.is_err() || !socket.readable {
                    break;
                }
                let now_us = clock::monotonic_us();
                let [turn_us, link_us] = [&mut began_us, &mut link_began_us]
                    .map(|began_us| now_us - *began_us.get_or_insert(now_us));
                if (has_message && link_us >= LINK_READING_US) || turn_us - link_us >= TURN_READING_US {
                    break;
                }
            }
            match result {
                Ok(()) if socket.readable => self.readable.push(key),
                Ok(()) => {}
                Err(error) => self.close(key, &error),
            }
        }
        self.unsent.drain(..).for_each(|(to, message)| tell(to, PeerEvent::Unsent(message)));
        self.lost
            .drain(..)
            .filter(|&peer| !self.connector.is_cut_from(peer))
            .for_each(|peer| tell(peer, PeerEvent::Lost));
    }

    /// Writes the queued messages, and returns when it next has work.
    pub fn flush(&mut self, now_us: u64) -> u64 {
        while let Some((key, serial, frame)) = self.delayed.pop(now_us) {
            let Some(Connection { socket, .. }) = self.connections.get_mut(key) else { continue };
            if socket.serial == serial {
                socket.delayed_bytes -= frame.len();
                socket.write(&frame).unwrap_or_else(|error| self.close(key, &error));
            }
        }
        while let Some(key) = self.writable.pop() {
            let Some(Connection { socket, framer, .. }) = self.connections.get_mut(key) else { continue };
            let result = framer.finish(|frame| {
                self.traffic.frames_sent += u64::from(!frame.is_empty());
                self.traffic.bytes_sent += frame.len() as u64;
                if self.delayed.is_off() || frame.is_empty() {
                    return socket.write(frame);
                }
                socket.delayed_bytes += frame.len();
                self.delayed.push((key, socket.serial, frame.to_vec()), now_us);
                socket.write(&[])
            });
            result.unwrap_or_else(|error| self.close(key, &error));
        }
        let idle = self.readable.is_empty() && self.unsent.is_empty() && self.lost.is_empty();
        if idle { self.delayed.due_us() } else { now_us }
    }

    fn close(&mut self, key: usize, error: &io::Error) {
        let peer = self.connections.remove(key).peer;
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(peer = self.connector.membership.config_of(peer).id, "dropped a link: {error}");
        }
        if matches!(self.links.get(&peer), Some(&Link::Up(used)) if used == key) {
            self.links.remove(&peer);
            self.lost.push(peer);
        } else if self.bulk_links.get(&peer) == Some(&BulkLink::Up(key)) {
            self.bulk_links.remove(&peer);
        }
    }
}

async fn dial(
    connector: Arc<Connector>,
    peer: NodeId,
    purpose: Purpose,
    done: fn(NodeId, Option<Box<Channel>>) -> LinkTask,
) {
    let result = connector.dial(peer, purpose).await;
    if let Err(error) = &result
        && error.kind() == io::ErrorKind::PermissionDenied
    {
        let config = connector.membership.config_of(peer);
        tracing::warn!(peer = config.id, address = %config.peer, "was turned away: {error}");
        // Retrying at once would only fill the log.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
    connector.links.post(done(peer, result.ok().map(Box::new)));
}

//! The handshake between two nodes. The event loop gets only connections that have completed it.
//!
//! The dialler sends its identity, the node that it wants and its purpose. The listener replies with an empty line, or
//! with the reason for its refusal. Both add the server replacements that they know of (see [`Membership`]), and their
//! [levels](crate::levels). If the cluster has keys, this happens inside TLS, and each side must match its certificate.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skein_config::{ClusterId, NodeConfig};
use skein_data::{Level, Levels, Roster};
use skein_protocol::{Generation, NodeId, Role};
use skein_trust::{Channel, Keys, Pass, PeerIdentity, Port, Stream};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::learners::CurrentLearner;
use super::length_prefix::{frame, line, read_frame, read_line, send};
use super::link_task::LinkTask;
use super::names::Names;
use super::preauth::{OTHER_USER, Rejection};
use super::{config_fetch, local_users, preauth};
use crate::clock;
use crate::error::Error;
use crate::levels::mismatch;
use crate::membership::Membership;
use crate::shutdown::Shutdown;
use crate::stats::Stats;
use crate::worker::Mailbox;

/// Opens every connection. The last byte is the version of the wire format.
const MAGIC: [u8; 6] = [b's', b'k', b'e', b'i', b'n', skein_protocol::PEER_PROTOCOL];

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(600);

/// A connection whose data stays unacknowledged for this long is dropped and dialled again. That recovers from a
/// partition much sooner than TCP's own retransmissions would.
const UNACKED_TIMEOUT: Duration = Duration::from_secs(2);

/// A server that has been replaced waits this long for its disk to save that, before it ends.
const LAST_SAVE_TIMEOUT: Duration = Duration::from_secs(2);

/// How often a learner asks its predecessor for replacements. That is several times while the predecessor drains.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);

/// A server that is turned away with these words ends.
const REMOVED: &str = "this server's shard has been removed";

const REVOKED: &str = "this node's certificate has been revoked; give it its latest key, and send it SIGHUP";

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Messages,
    /// The dialler wants a snapshot of the store, if the store has this origin.
    Snapshot(Option<skein_protocol::Origin>),
    /// The dialler polls this node's status, for its dashboard.
    Status,
    /// Only the handshake, to check liveness or to exchange memberships.
    Ping,
    /// The dialler wants a range of keys, if the store has this origin.
    Repair(skein_protocol::Origin),
    /// The dialler's large messages.
    Bulk,
    /// The dialler wants to restart, and asks whether this node could answer its recovery.
    Condition,
    /// The dialler wants to know how many keys this shard has.
    KeyCount,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    cluster: ClusterId,
    /// The numbers of founding shards and of replicas, on which the meaning of every message depends.
    shape: (usize, usize),
    pub from: NodeId,
    to: NodeId,
    /// The generations of the dialler and of the server that it wants.
    generations: (Generation, Generation),
    pub purpose: Purpose,
    levels: Levels,
}

/// Which of this node's traffic is dropped, as an injected fault.
#[derive(Clone, Copy)]
pub(crate) enum Partition {
    None,
    OtherShards,
    All,
}

/// Opens and accepts connections with other nodes.
pub(crate) struct Connector {
    pub membership: Arc<Membership>,
    /// Runs the tasks that dial.
    pub runtime: Handle,
    /// Takes the connections that carry messages.
    pub links: Mailbox<LinkTask>,
    pub names: Names,
    /// Takes the callers that have sent [`config_fetch::CONFIRMED`].
    pub confirm_claim: std::sync::OnceLock<Box<dyn Fn(Stream) + Send + Sync>>,
    keys: Option<Arc<Keys>>,
    stats: Arc<Stats>,
    shutdown: Shutdown,
    partition: AtomicU8,
    is_hidden: AtomicBool,
    learner: CurrentLearner,
}

impl Connector {
    /// Must be called on the runtime that will dial.
    pub fn new(
        membership: Arc<Membership>,
        keys: Option<Arc<Keys>>,
        links: Mailbox<LinkTask>,
        stats: Arc<Stats>,
        shutdown: Shutdown,
    ) -> Self {
        let partition = AtomicU8::new(Partition::None as u8);
        Self {
            membership,
            runtime: Handle::current(),
            links,
            names: Names::default(),
            confirm_claim: Default::default(),
            keys,
            stats,
            shutdown,
            partition,
            is_hidden: false.into(),
            learner: CurrentLearner::default(),
        }
    }

    pub fn inject(&self, partition: Partition) {
        self.partition.store(partition as u8, Relaxed);
        if self.is_cut() {
            tracing::info!("cut off by an injected fault");
        }
    }

    /// A hidden node dials nobody, since a handshake tells of it. That ends if it is dialled.
    pub fn set_hidden(&self, is_hidden: bool) {
        self.is_hidden.store(is_hidden, Relaxed);
    }

    pub fn is_hidden(&self) -> bool {
        self.is_hidden.load(Relaxed)
    }

    pub fn is_cut(&self) -> bool {
        self.partition.load(Relaxed) == Partition::All as u8
    }

    pub fn is_cut_from(&self, peer: NodeId) -> bool {
        let is_foreign = peer.shard != self.membership.me.shard;
        self.is_cut()
            || (is_foreign && self.partition.load(Relaxed) == Partition::OtherShards as u8)
            || self.membership.is_site_cut(peer)
    }

    fn shape(&self) -> (usize, usize) {
        (self.membership.config.founding_shards().into(), self.membership.config.replicas())
    }

    /// As [`open`](Self::open), for a connection that leaves the runtime.
    pub async fn dial(self: &Arc<Self>, to: NodeId, purpose: Purpose) -> io::Result<Channel> {
        let stream = self.open(to, purpose).await?;
        self.pass(to, &stream).and_then(|_| ready(stream))
    }

    /// Fails if a reload has ended the trust in the certificate that `peer` has shown on `stream`.
    pub fn pass(&self, peer: NodeId, stream: &Stream) -> io::Result<Pass> {
        self.keys.as_ref().map_or(Ok(Pass::default()), |keys| keys.admit((peer.shard, peer.replica), stream))
    }

    /// Connects to a peer. This node's own id stands for its predecessor, except in a ping.
    ///
    /// [`ErrorKind::PermissionDenied`] means that one of the two turned the other away.
    pub async fn open(self: &Arc<Self>, to: NodeId, purpose: Purpose) -> io::Result<Stream> {
        let wanted = match purpose {
            _ if self.is_hidden() && to != self.membership.me => return Err(ErrorKind::NotConnected.into()),
            _ if to != self.membership.me => self.membership.config_of(to),
            Purpose::Ping => self.membership.own().clone(),
            _ => self.membership.predecessor().ok_or(ErrorKind::NotConnected)?.clone(),
        };
        let exchange = async {
            let mut stream = self.say_hello(to, &wanted, purpose, &self.encode_successors()).await?;
            let why = read_line(&mut stream).await?;
            if why == REMOVED.as_bytes() && !self.is_cut() {
                self.shutdown.end(Err(Error::Removed));
            }
            // A node of another cluster or config closes the connection without sending its membership.
            let successors =
                read_frame(&mut stream).await.map(|successors| self.learn_successors(&successors));
            let levels =
                async { postcard::from_bytes(&read_line(&mut stream).await?).map_err(io::Error::other) };
            let levels = levels.await.inspect(|&levels| self.membership.levels.note_peer(to, levels));
            match why.as_slice() {
                _ if to != self.membership.me
                    && self.membership.config_of(to).generation != wanted.generation =>
                {
                    Err(io::Error::other("it has been replaced"))
                }
                [] => {
                    let levels = successors.and(levels)?;
                    self.follow_levels(levels).await?;
                    // This node may have been bound since it sent its own.
                    let why = mismatch(self.membership.levels.get(), levels);
                    why.map_or(Ok(stream), |why| Err(io::Error::new(ErrorKind::PermissionDenied, why)))
                }
                why => Err(io::Error::new(ErrorKind::PermissionDenied, String::from_utf8_lossy(why))),
            }
        };
        timeout(HANDSHAKE_TIMEOUT, exchange).await?.map_err(|error| match error.kind() {
            ErrorKind::InvalidData => io::Error::new(
                ErrorKind::PermissionDenied,
                format!("TLS failed: {error}; give both nodes --keys from the same `skein init`"),
            ),
            _ => error,
        })
    }

    /// The active level of a peer that runs. Neither side learns of any replacement, so a learner or a spare may ask too.
    pub async fn ask_level(&self, to: NodeId) -> io::Result<Level> {
        let exchange = async {
            let wanted = self.membership.config_of(to);
            let mut stream = self.say_hello(to, &wanted, Purpose::Ping, &frame(&[])).await?;
            // That is all that release 0.1.0 says.
            if read_line(&mut stream).await?.starts_with(b"it speaks another version") {
                return Ok(Level::FIRST);
            }
            read_frame(&mut stream).await?;
            let levels = postcard::from_bytes::<Levels>(&read_line(&mut stream).await?);
            Ok(levels.map_err(io::Error::other)?.active)
        };
        timeout(HANDSHAKE_TIMEOUT, exchange).await?
    }

    /// Connects, and sends the dialler's part of the handshake.
    async fn say_hello(
        &self,
        to: NodeId,
        wanted: &NodeConfig,
        purpose: Purpose,
        successors: &[u8],
    ) -> io::Result<Stream> {
        let hello = Hello {
            cluster: self.membership.config.cluster,
            shape: self.shape(),
            from: self.membership.me,
            to,
            generations: (self.membership.own().generation, wanted.generation),
            purpose,
            levels: self.membership.levels.get(),
        };
        let hello = postcard::to_stdvec(&hello).expect("a hello can be encoded");
        let round_trips = 2 + u32::from(self.keys.is_some());
        self.membership.site_links.cross(self.membership.site_of(to), round_trips).await;
        let tcp = TcpStream::connect(&*self.names.resolve(&wanted.peer).await?).await?;
        let mut stream = match &self.keys {
            Some(keys) => keys.dial(identity(to, wanted.generation), tcp).await?,
            None => local_users::check_listener(&tcp).map(|()| Stream::Left(tcp))?,
        };
        send(&mut stream, &[&MAGIC[..], &line(&hello), successors].concat()).await?;
        Ok(stream)
    }

    fn is_replaced(&self, hello: &Hello) -> bool {
        hello.generations.0 < self.membership.config_of(hello.from).generation
    }

    fn is_from_learner(&self, hello: &Hello) -> bool {
        hello.from == self.membership.me && hello.generations.0 > self.membership.own().generation
    }

    /// Whether a dialler that was accepted has given way to a later server, or is too old for this one by now.
    pub fn is_outdated(&self, hello: &Hello) -> bool {
        self.is_replaced(hello)
            || !hello.levels.can_read(self.membership.levels.get())
            || (self.is_from_learner(hello) && !self.learner.is(hello.generations.0))
    }

    /// Whether the dialler is a learner of this server, but not [the current one](CurrentLearner).
    fn turns_learner_away(&self, hello: &Hello) -> bool {
        if self.is_from_learner(hello) && self.learner.hear(hello.generations.0, clock::monotonic_us()) {
            self.links.post(LinkTask::Replaced(hello.from));
        }
        self.is_outdated(hello)
    }

    /// During an injected partition a node still connects, but neither sends nor learns replacements.
    fn encode_successors(&self) -> Vec<u8> {
        frame(if self.is_cut() { String::new() } else { self.membership.successors() }.as_bytes())
    }

    fn learn_successors(self: &Arc<Self>, successors: &[u8]) {
        let changed = if self.is_cut() { Vec::new() } else { self.membership.learn(successors) };
        if changed.is_empty() {
            return;
        }
        // The runtime has one thread, and a node whose disk hangs must still answer its peers and its operator.
        let connector = self.clone();
        let saved = self.runtime.spawn_blocking(move || connector.membership.save());
        if let Err(replaced) = self.membership.check_not_replaced() {
            let connector = self.clone();
            self.runtime.spawn(async move {
                timeout(LAST_SAVE_TIMEOUT, saved).await.ok();
                connector.end_after_handover(replaced);
            });
            return;
        }
        for node in changed {
            let NodeConfig { id, peer, .. } = self.membership.config_of(node);
            tracing::info!(successor = id, address = %peer, "a server has been replaced");
            self.links.post(LinkTask::Replaced(node));
        }
        // A peer may have learned it and then lost its disk, and a successor announces itself to each node only once.
        self.announce(|other| other.shard == self.membership.me.shard);
    }

    /// Raises this node's levels, and closes its links with the peers that are then too old. That goes on if the caller gives up.
    pub fn raise_levels(
        self: &Arc<Self>,
        bound: Level,
        active: Level,
    ) -> impl Future<Output = io::Result<()>> + use<> {
        let connector = self.clone();
        let raising = self.runtime.spawn(async move {
            let levels = &connector.membership.levels;
            let raised = levels.raise(bound, active).await;
            raised.map_err(|error| io::Error::other(format!("cannot save level {bound}: {error}")))?;
            levels
                .outgrown_peers()
                .into_iter()
                .for_each(|peer| connector.links.post(LinkTask::Replaced(peer)));
            // The replica reads the levels in its next turn.
            connector.links.notify();
            Ok(())
        });
        async { raising.await? }
    }

    /// Rises to a peer's levels, if it can read them. Only binding is waited for, since nothing may come from that peer before.
    async fn follow_levels(self: &Arc<Self>, peer: Levels) -> io::Result<()> {
        let own = self.membership.levels.get();
        if own.can_read(peer) && peer.bound > own.bound {
            self.raise_levels(peer.bound, peer.active).await?;
        } else if own.can_read(peer) && peer.active > own.active {
            drop(self.raise_levels(peer.bound, peer.active));
        }
        Ok(())
    }

    /// Acts on a change of the replica's list of shards.
    pub fn follow_roster(&self, roster: &Roster) {
        self.membership.follow(roster).into_iter().for_each(|node| self.links.post(LinkTask::Replaced(node)));
        if roster.is_removed(self.membership.me.shard) {
            self.shutdown.end(Err(Error::Removed));
        } else if roster.is_closed(self.membership.me.shard) {
            self.shutdown.shard_leaves.notify_one();
        }
    }

    /// Ends a server that has been replaced, once its successor no longer needs its answers.
    pub fn end_after_handover(self: &Arc<Self>, error: Error) {
        let connector = self.clone();
        self.runtime.spawn(async move {
            let Self { stats, membership, shutdown, learner, .. } = &*connector;
            let is_needed = || {
                // A learner that was cancelled may still be calling.
                let holder = membership.config_of(membership.me).generation;
                (holder == membership.own().generation || learner.is(holder))
                    && stats
                        .loop_stats
                        .lock()
                        .status
                        .as_ref()
                        .is_some_and(|it| it.has_successor && it.is_draining)
            };
            while is_needed() {
                tokio::time::sleep(FIRST_BACKOFF).await;
            }
            shutdown.end(membership.check_not_replaced().and(Err(error)));
        });
    }

    /// The listener's side of [`open`](Self::open).
    pub async fn greet(self: &Arc<Self>, tcp: TcpStream) -> io::Result<(Hello, Stream)> {
        let explain = |why| match why {
            Rejection::NotTls => line(b"it is locked and this node is not; give every node --keys"),
            Rejection::OtherUser => line(OTHER_USER.as_bytes()),
        };
        let mut stream = preauth::secure(self.keys.as_deref(), Port::Peers, tcp, explain).await?;
        let mut magic = [0; MAGIC.len()];
        stream.read_exact(&mut magic).await?;
        if [config_fetch::MAGIC, config_fetch::CONFIRMED].contains(&magic) {
            match self.keys.as_ref().is_none_or(|keys| keys.check(&stream).is_ok()) {
                true if self.is_hidden() => send(&mut stream, &line(b"it is no member yet")).await?,
                true if magic == config_fetch::CONFIRMED => {
                    _ = self.confirm_claim.get().map(|answer| answer(stream))
                }
                true => {
                    let claim = self.stats.loop_stats.lock().shard_state.succession.claim.clone();
                    config_fetch::answer(&mut stream, &self.membership, claim).await?
                }
                false => send(&mut stream, &line(REVOKED.as_bytes())).await?,
            }
            return Err(io::Error::other("the caller wanted only the config"));
        }
        let hello =
            postcard::from_bytes::<Hello>(&read_line(&mut stream).await?).ok().filter(|_| magic == MAGIC);
        let successors = if hello.is_some() { read_frame(&mut stream).await? } else { Vec::new() };
        let why = match hello {
            None => "it speaks another version of the peer protocol; run the same version on every node",
            Some(hello) if hello.cluster != self.membership.config.cluster => {
                "it belongs to another cluster; check the addresses"
            }
            Some(hello) if hello.shape != self.shape() || hello.to != self.membership.me => {
                "its config lists other nodes; give every node the same cluster.toml"
            }
            Some(hello)
                if self.keys.is_some() && !identity(hello.from, hello.generations.0).is_held_by(&stream) =>
            {
                "the certificate shown to it is another node's; make this node its own with `skein issue-cert`"
            }
            Some(hello) if self.pass(hello.from, &stream).is_err() => REVOKED,
            Some(hello) if self.membership.is_removed(hello.from.shard) => REMOVED,
            Some(hello) if !self.membership.contains(hello.from) => {
                "it has not heard of this node's shard; it will once it has caught up, if `skein add-shard` has added that"
            }
            Some(hello) => return self.greet_member(hello, &successors, stream).await,
        };
        send(&mut stream, &line(why.as_bytes())).await?;
        Err(io::Error::new(ErrorKind::PermissionDenied, why))
    }

    async fn greet_member(
        self: &Arc<Self>,
        hello: Hello,
        successors: &[u8],
        mut stream: Stream,
    ) -> io::Result<(Hello, Stream)> {
        // The dialler forgets a cut when it restarts.
        self.membership.site_links.cross(self.membership.site_of(hello.from), 0).await;
        // A node that only shares its config file dials it too.
        if self.is_hidden() && !self.membership.is_among(successors) {
            return Err(ErrorKind::NotConnected.into());
        }
        self.set_hidden(false);
        // A replaced server is no longer trusted, and must not be able to name successors.
        let mut is_bound = true;
        if !self.is_replaced(&hello) {
            self.learn_successors(successors);
            self.membership.levels.note_peer(hello.from, hello.levels);
            is_bound = self.follow_levels(hello.levels).await.is_ok();
        }
        let levels = self.membership.levels.get();
        let mismatch = mismatch(hello.levels, levels);
        let why = if self.is_cut() && matches!(hello.purpose, Purpose::Ping) {
            return Err(ErrorKind::NetworkUnreachable.into());
        } else if self.is_replaced(&hello) {
            "this server has been replaced"
        } else if hello.generations.1 != self.membership.own().generation {
            "another server holds that place"
        } else if let Some(why) = &mismatch {
            why
        } else if !is_bound {
            "it cannot save the cluster's level; check whether its disk is full"
        } else if self.turns_learner_away(&hello) {
            "it has a later learner; stop whichever of the two was cancelled"
        } else {
            ""
        };
        let levels = postcard::to_stdvec(&levels).expect("levels can be encoded");
        send(&mut stream, &[line(why.as_bytes()), self.encode_successors(), line(&levels)].concat()).await?;
        if why.is_empty() {
            Ok((hello, stream))
        } else {
            Err(io::Error::new(ErrorKind::PermissionDenied, why))
        }
    }

    /// Called once the node listens. A successor announces itself, unless it is still a learner.
    pub fn join(self: &Arc<Self>) {
        self.runtime.spawn(self.clone().ask_if_removed());
        self.runtime.spawn(self.clone().ask_for_level());
        if self.membership.is_learner() {
            self.runtime.spawn(self.clone().follow_predecessor());
        } else if self.membership.own().generation > 0 {
            self.announce(|_| true);
        }
    }

    /// Shakes hands with a majority of the oldest shard, since its own peers may be as new as it is. A learner talks only to its
    /// predecessor.
    async fn ask_for_level(self: Arc<Self>) {
        let (me, levels, mut backoff) = (self.membership.me, &self.membership.levels, FIRST_BACKOFF);
        while !levels.is_known() && !self.membership.is_learner() {
            let (config, mut asked) = (self.membership.current(), tokio::task::JoinSet::new());
            for (node, _) in config.nodes().take(config.replicas()) {
                let own = self.clone();
                asked.spawn(async move {
                    node == me || (!own.is_cut() && own.open(node, Purpose::Ping).await.is_ok())
                });
            }
            let mut answers = 0;
            while let Some(answer) = asked.join_next().await {
                answers += usize::from(answer.unwrap_or(false));
                if answers > config.replicas() / 2 {
                    return levels.note_asked();
                }
            }
            tokio::time::sleep(backoff).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
        levels.note_asked();
    }

    /// A node that was down when its shard was removed would wait for its peers for ever. Any other shard's node tells it.
    async fn ask_if_removed(self: Arc<Self>) {
        for turn in usize::from(self.membership.me.shard) * self.membership.config.replicas().. {
            tokio::time::sleep(MAX_BACKOFF).await;
            let (config, own) = (self.membership.current(), self.membership.me.shard);
            let others =
                Vec::from_iter(config.nodes().map(|(node, _)| node).filter(|node| node.shard != own));
            let is_recovering = self.stats.loop_stats.lock().role() == Role::Recovering;
            let Some(other) = others.into_iter().cycle().nth(turn).filter(|_| is_recovering) else { return };
            self.open(other, Purpose::Ping).await.ok();
        }
    }

    /// Keeps a learner's membership up to date. Nobody else knows of it, so it would miss the replacement of its future peers.
    async fn follow_predecessor(self: Arc<Self>) {
        while self.membership.is_learner() {
            // Only the handshake matters. A ping to its own id would reach this server itself.
            self.open(self.membership.me, Purpose::Status).await.ok();
            tokio::time::sleep(FOLLOW_INTERVAL).await;
        }
    }

    /// Exchanges memberships with the nodes that `wanted` selects, and retries each until it is reached.
    pub fn announce(self: &Arc<Self>, wanted: impl Fn(NodeId) -> bool) {
        let config = self.membership.current();
        let others = config.nodes().map(|(node, _)| node);
        for other in others.filter(|&other| other != self.membership.me && wanted(other)) {
            let connector = self.clone();
            self.runtime.spawn(async move {
                let mut backoff = FIRST_BACKOFF;
                while connector.membership.contains(other)
                    && (connector.is_cut() || connector.open(other, Purpose::Ping).await.is_err())
                {
                    tokio::time::sleep(backoff).await;
                    backoff = MAX_BACKOFF.min(2 * backoff);
                }
            });
        }
    }
}

fn identity(node: NodeId, generation: Generation) -> PeerIdentity {
    PeerIdentity { shard: node.shard, replica: node.replica, generation }
}

/// Detaches a connection from the tokio runtime, for a thread that does its own I/O.
pub(crate) fn ready(stream: Stream) -> io::Result<Channel> {
    let channel = Channel::detach(stream)?;
    let socket = SockRef::from(&channel.tcp);
    // Thousands of probes at once lose some, and each of those ends its link. Within one machine no peer vanishes unnoticed.
    if !channel.tcp.local_addr()?.ip().to_canonical().is_loopback() {
        let silence = Duration::from_secs(fastrand::u64(18..=30));
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(silence).with_interval(UNACKED_TIMEOUT))?;
    }
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKED_TIMEOUT))?;
    Ok(channel)
}

#[test]
fn a_hello_is_encoded_as_its_golden_files_say() {
    let formats = skein_golden::Formats::default().with_bytes_in("Hello", ClusterId(1).to_string().into());
    formats.sent::<Hello>().only_of_crate("server").check("tests/golden");
}

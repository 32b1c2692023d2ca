//! How two nodes greet each other. The event loop gets only connections that are ready for use.
//!
//! The dialler says who it is, whom it wants and what for; the listener answers with an empty line, or with why not.
//! Each adds the replacements of servers that it knows of (see [`membership`]).
//! In a locked cluster this happens inside TLS, and each must be who its certificate says.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skein_protocol::{Generation, NodeId};
use skein_trust::{Channel, PeerIdentity, Port, Stream};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::length_prefix::{frame, line, read_frame, read_line, send};
use super::preauth;
use crate::ClusterId;
use crate::node::{Node, membership};

/// Opens every connection. The last byte is the version of the wire format.
const MAGIC: [u8; 6] = *b"skein\x0c";

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(600);

/// A connection on which the other machine acknowledges nothing for this long is dropped and dialled anew, which
/// mends a partition much sooner than TCP's own retries would.
const SILENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Messages,
    /// The dialler wants a copy of the store, if that has this origin.
    Snapshot(Option<skein_protocol::Origin>),
    /// The dashboard of the dialler is being watched.
    Status,
    /// Nothing but the greeting itself.
    Ping,
    /// The dialler wants a range of keys, if the store has this origin.
    Repair(skein_protocol::Origin),
    /// The dialler's large messages.
    Bulk,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    cluster: ClusterId,
    /// The numbers of shards and of replicas, on which the meaning of every message depends.
    shape: (usize, usize),
    pub from: NodeId,
    to: NodeId,
    /// Of the dialler, and of the server that it wants.
    generations: (Generation, Generation),
    pub purpose: Purpose,
}

fn shape(node: &Node) -> (usize, usize) {
    (node.config.shards.len(), node.config.replicas())
}

fn identity(node: NodeId, generation: Generation) -> PeerIdentity {
    PeerIdentity { shard: node.shard, replica: node.replica, generation }
}

/// As [`open`], for a connection that leaves the runtime.
pub(crate) async fn dial(node: &Arc<Node>, to: NodeId, purpose: Purpose) -> io::Result<Channel> {
    ready(open(node, to, purpose).await?)
}

/// Connects to a peer. [`ErrorKind::PermissionDenied`] means that one of the two turned the other away.
pub(crate) async fn open(node: &Arc<Node>, to: NodeId, purpose: Purpose) -> io::Result<Stream> {
    let wanted = node.config_of(to);
    let generations = (node.own().generation, wanted.generation);
    let hello =
        Hello { cluster: node.config.cluster, shape: shape(node), from: node.me, to, generations, purpose };
    let hello = postcard::to_stdvec(&hello).expect("a hello can be encoded");
    let exchange = async {
        let tcp = TcpStream::connect(wanted.peer.to_connect()).await?;
        let mut stream = match &node.keys {
            Some(keys) => keys.dial(identity(to, wanted.generation), tcp).await?,
            None => Stream::Left(tcp),
        };
        send(&mut stream, &[&MAGIC[..], &line(&hello), &news(node)].concat()).await?;
        let why = read_line(&mut stream).await?;
        // Whoever does not know this node tells it nothing, and hangs up.
        let news = read_frame(&mut stream).await.map(|news| hear(node, &news));
        match why.as_slice() {
            _ if node.config_of(to).generation != wanted.generation => {
                Err(io::Error::other("it has been replaced"))
            }
            [] => news.map(|()| stream),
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

pub(crate) fn is_replaced(node: &Node, hello: &Hello) -> bool {
    hello.generations.0 < node.config_of(hello.from).generation
}

/// A node that is cut off, as an injected fault, still connects. But it neither gives nor gets news.
fn news(node: &Node) -> Vec<u8> {
    frame(if node.is_cut() { String::new() } else { node.membership.successors() }.as_bytes())
}

fn hear(node: &Arc<Node>, news: &[u8]) {
    if !node.is_cut() {
        membership::hear(node, news);
    }
}

/// The listener's side of [`open`].
pub(crate) async fn greet(node: &Arc<Node>, tcp: TcpStream) -> io::Result<(Hello, Stream)> {
    let not_tls = line(b"it is locked and this node is not; give every node --keys");
    let mut stream = preauth::secure(node, Port::Peers, tcp, &not_tls).await?;
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    let hello = postcard::from_bytes::<Hello>(&read_line(&mut stream).await?).ok().filter(|_| magic == MAGIC);
    let news = if hello.is_some() { read_frame(&mut stream).await? } else { Vec::new() };
    let why = match hello {
        None => "it speaks another version of the peer protocol; run the same version on every node",
        Some(hello) if hello.cluster != node.config.cluster => {
            "it belongs to another cluster; check the addresses"
        }
        Some(hello) if hello.shape != shape(node) || hello.to != node.me || !node.knows(hello.from) => {
            "its config lists other nodes; give every node the same cluster.toml"
        }
        Some(hello)
            if node.keys.is_some() && !identity(hello.from, hello.generations.0).is_held_by(&stream) =>
        {
            "the certificate shown to it is another node's; make this node its own with `skein issue-cert`"
        }
        Some(hello) => return greet_member(node, hello, &news, stream).await,
    };
    send(&mut stream, &line(why.as_bytes())).await?;
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

async fn greet_member(
    node: &Arc<Node>,
    hello: Hello,
    told: &[u8],
    mut stream: Stream,
) -> io::Result<(Hello, Stream)> {
    // A server that has been replaced may be in other hands, and could name successors to every node.
    if !is_replaced(node, &hello) {
        hear(node, told);
    }
    let why = if node.is_cut() && matches!(hello.purpose, Purpose::Ping) {
        return Err(ErrorKind::NetworkUnreachable.into());
    } else if is_replaced(node, &hello) {
        "this server has been replaced"
    } else if hello.generations.1 != node.own().generation {
        "another server holds that place"
    } else {
        ""
    };
    send(&mut stream, &[line(why.as_bytes()), news(node)].concat()).await?;
    if why.is_empty() { Ok((hello, stream)) } else { Err(io::Error::new(ErrorKind::PermissionDenied, why)) }
}

/// Takes a connection off the runtime, for a thread that does its own I/O.
pub(crate) fn ready(stream: Stream) -> io::Result<Channel> {
    let channel = Channel::detach(stream)?;
    let socket = SockRef::from(&channel.tcp);
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(SILENCE))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE))?;
    Ok(channel)
}

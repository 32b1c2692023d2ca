//! Listening and dialling. The event loop gets only connections that are ready for use.
//!
//! The dialler says who it is, whom it wants and what for; the listener answers with an empty line, or with why not.
//! Each adds the replacements of servers that it knows of (see [`roster`]).
//! In a locked cluster this happens inside TLS, and each must be who its certificate says.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skein_protocol::{Generation, NodeId};
use skein_storage::Reader;
use skein_trust::{Channel, Port, Seat, Stream};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::lobby;
use crate::ClusterId;
use crate::disk::snapshot;
use crate::insight::overview;
use crate::mailbox::Mail;
use crate::node::{Node, roster};

/// Opens every connection. The last byte is the version of the wire format.
const MAGIC: [u8; 6] = *b"skein\x05";

/// Room for the successors of the largest cluster.
const MAX_PARCEL_BYTES: u32 = 16 << 20;

const PATIENCE: Duration = Duration::from_millis(600);

/// A connection on which the other machine acknowledges nothing for this long is dropped and dialled anew, which
/// mends a partition much sooner than TCP's own retries would.
const SILENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Messages,
    Snapshot,
    /// The dashboard of the dialler is being watched.
    Status,
    /// Nothing but the greeting itself.
    News,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    cluster: ClusterId,
    /// The numbers of shards and of replicas, on which the meaning of every message depends.
    shape: (usize, usize),
    from: NodeId,
    to: NodeId,
    /// Of the dialler, and of the server that it wants.
    generations: (Generation, Generation),
    purpose: Purpose,
}

fn shape(node: &Node) -> (usize, usize) {
    (node.config.shards.len(), node.config.replicas())
}

fn seat(node: NodeId, generation: Generation) -> Seat {
    Seat { shard: node.shard, replica: node.replica, generation }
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
            Some(keys) => keys.dial(seat(to, wanted.generation), tcp).await?,
            None => Stream::Left(tcp),
        };
        send(&mut stream, &[&MAGIC[..], &line(&hello), &news(node)].concat()).await?;
        let why = read_line(&mut stream).await?;
        // Whoever does not know this node tells it nothing, and hangs up.
        let news = read_parcel(&mut stream).await.map(|news| hear(node, &news));
        match why.as_slice() {
            _ if node.config_of(to).generation != wanted.generation => {
                Err(io::Error::other("it has been replaced"))
            }
            [] => news.map(|()| stream),
            why => Err(io::Error::new(ErrorKind::PermissionDenied, String::from_utf8_lossy(why))),
        }
    };
    timeout(PATIENCE, exchange).await?.map_err(|error| match error.kind() {
        ErrorKind::InvalidData => io::Error::new(
            ErrorKind::PermissionDenied,
            format!("TLS failed: {error}; give both nodes --keys from the same `skein init`"),
        ),
        _ => error,
    })
}

pub(crate) async fn accept_clients(node: Arc<Node>, listener: TcpListener) {
    lobby::host(listener, |tcp| admit_client(node.clone(), tcp)).await;
}

async fn admit_client(node: Arc<Node>, tcp: TcpStream) -> io::Result<()> {
    const NOT_TLS: &[u8] = b"-ERR this node is locked; connect with TLS and a user's credentials\r\n";
    let _ = SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)));
    let stream = lobby::secure(&node, Port::Users, tcp, NOT_TLS).await?;
    node.hall.admit(Channel::detach(stream)?);
    Ok(())
}

pub(crate) async fn accept_peers(node: Arc<Node>, listener: TcpListener, reader: Reader) {
    lobby::host(listener, |tcp| admit_peer(node.clone(), reader.clone(), tcp)).await;
}

async fn admit_peer(node: Arc<Node>, reader: Reader, tcp: TcpStream) {
    let admit = async {
        let (hello, stream) = greet(&node, tcp).await?;
        match hello.purpose {
            // The news may have come while the answer was being sent.
            _ if is_replaced(&node, &hello) => {}
            Purpose::Messages => node.mailbox.post(Mail::PeerAccepted(hello.from, ready(stream)?)),
            Purpose::Snapshot => snapshot::lend(node.clone(), reader, ready(stream)?),
            Purpose::Status => drop(tokio::spawn(overview::answer(node.clone(), stream))),
            Purpose::News => {}
        }
        io::Result::Ok(())
    };
    if let Ok(Err(error)) = timeout(PATIENCE, admit).await {
        tracing::debug!("a connection to the peer port came to nothing: {error}");
    }
}

fn is_replaced(node: &Node, hello: &Hello) -> bool {
    hello.generations.0 < node.config_of(hello.from).generation
}

/// A node that is cut off, as an injected fault, still connects. But it neither gives nor gets news.
fn news(node: &Node) -> Vec<u8> {
    parcel(if node.is_cut() { String::new() } else { node.roster.successors() }.as_bytes())
}

fn hear(node: &Arc<Node>, news: &[u8]) {
    if !node.is_cut() {
        roster::hear(node, news);
    }
}

async fn greet(node: &Arc<Node>, tcp: TcpStream) -> io::Result<(Hello, Stream)> {
    let not_tls = line(b"it is locked and this node is not; give every node --keys");
    let mut stream = lobby::secure(node, Port::Peers, tcp, &not_tls).await?;
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    let hello = postcard::from_bytes::<Hello>(&read_line(&mut stream).await?).ok().filter(|_| magic == MAGIC);
    let news = if hello.is_some() { read_parcel(&mut stream).await? } else { Vec::new() };
    let why = match hello {
        None => "it speaks another version of the peer protocol; run the same version on every node",
        Some(hello) if hello.cluster != node.config.cluster => {
            "it belongs to another cluster; check the addresses"
        }
        Some(hello) if hello.shape != shape(node) || hello.to != node.me || !node.knows(hello.from) => {
            "its config lists other nodes; give every node the same cluster.toml"
        }
        Some(hello) if node.keys.is_some() && !seat(hello.from, hello.generations.0).is_held_by(&stream) => {
            "the certificate shown to it is another node's; make this node its own with `skein certify`"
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
    let why = if node.is_cut() && matches!(hello.purpose, Purpose::News) {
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

pub(crate) async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// A length of one byte, and then that many bytes.
fn line(bytes: &[u8]) -> Vec<u8> {
    [&[bytes.len() as u8], bytes].concat()
}

async fn read_line(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut line = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut line).await?;
    Ok(line)
}

/// A length of four bytes, and then that many bytes.
pub(crate) fn parcel(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

pub(crate) async fn read_parcel(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let (length, mut bytes) = (stream.read_u32_le().await?, Vec::new());
    stream.take(length.min(MAX_PARCEL_BYTES).into()).read_to_end(&mut bytes).await?;
    if bytes.len() == length as usize { Ok(bytes) } else { Err(ErrorKind::UnexpectedEof.into()) }
}

fn ready(stream: Stream) -> io::Result<Channel> {
    let channel = Channel::detach(stream)?;
    let socket = SockRef::from(&channel.tcp);
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(SILENCE))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE))?;
    Ok(channel)
}

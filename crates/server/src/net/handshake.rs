//! Listening and dialling. The event loop gets only connections that are ready for use.
//!
//! The dialler says who it is, whom it wants and what for; the listener answers with an empty line, or with why not.
//! In a locked cluster this happens inside TLS, and each must be who its certificate says.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skein_protocol::NodeId;
use skein_storage::Reader;
use skein_trust::{Channel, Port, Seat, Stream};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::lobby;
use crate::ClusterId;
use crate::disk::snapshot;
use crate::door::DoorMail;
use crate::mailbox::Mail;
use crate::node::Node;

/// Opens every connection. The last byte is the version of the wire format.
const MAGIC: [u8; 6] = *b"skein\x01";

const PATIENCE: Duration = Duration::from_millis(600);

/// A connection on which the other machine acknowledges nothing for this long is dropped and dialled anew, which
/// mends a partition much sooner than TCP's own retries would.
const SILENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Messages,
    Snapshot,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    cluster: ClusterId,
    /// The numbers of shards and of replicas, on which the meaning of every message depends.
    shape: (usize, usize),
    from: NodeId,
    to: NodeId,
    purpose: Purpose,
}

fn shape(node: &Node) -> (usize, usize) {
    (node.config.shards.len(), node.config.replicas())
}

fn seat(node: NodeId) -> Seat {
    Seat { shard: node.shard, replica: node.replica }
}

/// Connects to a peer. [`ErrorKind::PermissionDenied`] means that one of the two turned the other away.
pub(crate) async fn dial(node: &Node, to: NodeId, purpose: Purpose) -> io::Result<Channel> {
    let hello = Hello { cluster: node.config.cluster, shape: shape(node), from: node.me, to, purpose };
    let hello = postcard::to_stdvec(&hello).expect("a hello can be encoded");
    let exchange = async {
        let tcp = TcpStream::connect(node.config_of(to).peer.to_connect()).await?;
        let mut stream = match &node.keys {
            Some(keys) => keys.dial(seat(to), tcp).await?,
            None => Stream::Left(tcp),
        };
        send(&mut stream, &[&MAGIC[..], &line(&hello)].concat()).await?;
        match read_line(&mut stream).await?.as_slice() {
            [] => ready(stream),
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
    node.door.post(DoorMail::Accepted(Channel::detach(stream)?));
    Ok(())
}

pub(crate) async fn accept_peers(node: Arc<Node>, listener: TcpListener, reader: Reader) {
    lobby::host(listener, |tcp| admit_peer(node.clone(), reader.clone(), tcp)).await;
}

async fn admit_peer(node: Arc<Node>, reader: Reader, tcp: TcpStream) {
    match timeout(PATIENCE, greet(&node, tcp)).await {
        Ok(Ok((hello, stream))) => match hello.purpose {
            Purpose::Messages => node.mailbox.post(Mail::PeerAccepted(hello.from, stream)),
            Purpose::Snapshot => snapshot::lend(node, reader, stream),
        },
        Ok(Err(error)) => tracing::debug!("a connection to the peer port came to nothing: {error}"),
        Err(_) => {}
    }
}

async fn greet(node: &Node, tcp: TcpStream) -> io::Result<(Hello, Channel)> {
    let not_tls = line(b"it is locked and this node is not; give every node --keys");
    let mut stream = lobby::secure(node, Port::Peers, tcp, &not_tls).await?;
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    let hello = postcard::from_bytes::<Hello>(&read_line(&mut stream).await?).ok().filter(|_| magic == MAGIC);
    let why = match hello {
        None => "it speaks another version of the peer protocol; run the same version on every node",
        Some(hello) if hello.cluster != node.config.cluster => {
            "it belongs to another cluster; check the addresses"
        }
        Some(hello) if hello.shape != shape(node) || hello.to != node.me || !node.knows(hello.from) => {
            "its config lists other nodes; give every node the same cluster.toml"
        }
        Some(hello) if node.keys.is_some() && !seat(hello.from).is_held_by(&stream) => {
            "the certificate shown to it is another node's; make this node its own with `skein certify`"
        }
        Some(hello) => {
            send(&mut stream, &line(&[])).await?;
            return Ok((hello, ready(stream)?));
        }
    };
    send(&mut stream, &line(why.as_bytes())).await?;
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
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

fn ready(stream: Stream) -> io::Result<Channel> {
    let channel = Channel::detach(stream)?;
    let socket = SockRef::from(&channel.tcp);
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(SILENCE))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE))?;
    Ok(channel)
}

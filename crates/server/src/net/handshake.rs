//! Listening and dialling. The event loop gets only connections that are ready for use.
//!
//! The dialler says who it is, whom it wants and what for; the listener answers with an empty line, or with why not.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skein_protocol::NodeId;
use skein_storage::Reader;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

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

/// Connects to a peer. [`ErrorKind::PermissionDenied`] means that it turned this node away.
pub(crate) async fn dial(node: &Node, to: NodeId, purpose: Purpose) -> io::Result<std::net::TcpStream> {
    let hello = Hello { cluster: node.config.cluster, shape: shape(node), from: node.me, to, purpose };
    let hello = postcard::to_stdvec(&hello).expect("a hello can be encoded");
    let exchange = async {
        let mut stream = TcpStream::connect(node.config_of(to).peer.to_connect()).await?;
        stream.write_all(&[&MAGIC[..], &[hello.len() as u8], &hello].concat()).await?;
        match read_line(&mut stream).await?.as_slice() {
            [] => ready(stream),
            why => Err(io::Error::new(ErrorKind::PermissionDenied, String::from_utf8_lossy(why))),
        }
    };
    timeout(PATIENCE, exchange).await?
}

pub(crate) async fn accept_clients(node: Arc<Node>, listener: TcpListener) {
    loop {
        if let Ok(stream) = accept(&listener).await.into_std() {
            let _ = SockRef::from(&stream)
                .set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)));
            node.door.post(DoorMail::Accepted(stream));
        }
    }
}

pub(crate) async fn accept_peers(node: Arc<Node>, listener: TcpListener, reader: Reader) {
    loop {
        let (stream, node, reader) = (accept(&listener).await, node.clone(), reader.clone());
        tokio::spawn(async move {
            match timeout(PATIENCE, greet(&node, stream)).await {
                Ok(Ok((hello, stream))) => match hello.purpose {
                    Purpose::Messages => node.mailbox.post(Mail::PeerAccepted(hello.from, stream)),
                    Purpose::Snapshot => snapshot::lend(node, reader, stream),
                },
                Ok(Err(error)) => tracing::debug!("a connection to the peer port came to nothing: {error}"),
                Err(_) => {}
            }
        });
    }
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}; raise the limit on open files");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn greet(node: &Node, mut stream: TcpStream) -> io::Result<(Hello, std::net::TcpStream)> {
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
        Some(hello) => {
            stream.write_u8(0).await?;
            return Ok((hello, ready(stream)?));
        }
    };
    stream.write_all(&[&[why.len() as u8], why.as_bytes()].concat()).await?;
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

/// Reads a length of one byte, and then that many bytes.
async fn read_line(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut line = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut line).await?;
    Ok(line)
}

fn ready(stream: TcpStream) -> io::Result<std::net::TcpStream> {
    let socket = SockRef::from(&stream);
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(30)).with_interval(SILENCE))?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(SILENCE))?;
    stream.into_std()
}

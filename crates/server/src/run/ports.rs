//! Listening for clients and peers, and handing each connection to whoever it is for.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use skein_disk::Transfer;
use skein_storage::Reader;
use skein_trust::{Channel, Port};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::mail::Mail;
use crate::monitoring::overview;
use crate::net::LinkTask;
use crate::net::handshake::{HANDSHAKE_TIMEOUT, Purpose, greet, is_replaced, open, ready};
use crate::net::preauth;
use crate::node::Node;
use crate::{Address, Error};

/// Fails if another process answers as this node at its peer address, which this one must not be listening on yet.
///
/// A node listens on every interface, so it also starts on the wrong host. To its peers it is then the same node with an empty
/// disk. That is safe, but they would shut out the first process, which is the one that clients can reach.
pub(super) async fn check_not_running(node: &Arc<Node>) -> Result<(), Error> {
    match open(node, node.me, Purpose::Ping).await {
        Ok(_) => Err(Error::AlreadyRuns { id: node.own().id.clone(), at: node.own().peer.clone() }),
        Err(_) => Ok(()),
    }
}

/// `setting` is the address's name in the config.
pub(super) fn listen(setting: &'static str, address: &Address) -> Result<TcpListener, Error> {
    let address = address.listen_on();
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(1024)
    };
    bind().map_err(|cause| Error::Listen { setting, address, cause })
}

pub(super) async fn accept_clients(node: Arc<Node>, listener: TcpListener) {
    preauth::serve(listener, |tcp| admit_client(node.clone(), tcp)).await;
}

async fn admit_client(node: Arc<Node>, tcp: TcpStream) -> io::Result<()> {
    const NOT_TLS: &[u8] = b"-ERR this node is locked; connect with TLS and a user's credentials\r\n";
    let _ = SockRef::from(&tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(Duration::from_secs(60)));
    let stream = preauth::secure(&node, Port::Users, tcp, NOT_TLS).await?;
    node.frontends.admit(Channel::detach(stream)?);
    Ok(())
}

pub(super) async fn accept_peers(node: Arc<Node>, listener: TcpListener, reader: Reader) {
    preauth::serve(listener, |tcp| admit_peer(node.clone(), reader.clone(), tcp)).await;
}

async fn admit_peer(node: Arc<Node>, reader: Reader, tcp: TcpStream) {
    let admit = async {
        let (hello, stream) = greet(&node, tcp).await?;
        let serve = |transfer, stream| {
            let stream = node.clone().blocking_stream(ready(stream)?)?;
            skein_disk::serve(node.clone(), reader, hello.from, transfer, stream)
        };
        match hello.purpose {
            // The news may have come while the answer was being sent.
            _ if is_replaced(&node, &hello) => {}
            Purpose::Messages => {
                node.mailbox.post(Mail::Links(LinkTask::Accepted(hello.from, Box::new(ready(stream)?))))
            }
            Purpose::Bulk => {
                node.mailbox.post(Mail::Links(LinkTask::BulkAccepted(hello.from, Box::new(ready(stream)?))))
            }
            Purpose::Snapshot(origin) => serve(Transfer::Snapshot(origin), stream)?,
            Purpose::Repair(origin) => serve(Transfer::Repair(origin), stream)?,
            Purpose::Status => drop(tokio::spawn(overview::answer(node.clone(), stream))),
            Purpose::Ping => {}
        }
        io::Result::Ok(())
    };
    if let Ok(Err(error)) = timeout(HANDSHAKE_TIMEOUT, admit).await {
        tracing::debug!("a connection to the peer port came to nothing: {error}");
    }
}

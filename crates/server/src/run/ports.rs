//! Listens for clients and peers, and hands each connection to the thread that serves it.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::io::Errno;
use skein_config::{Address, NodeConfig};
use skein_disk::Transfer;
use skein_protocol::Role;
use skein_storage::Reader;
use skein_trust::{Channel, Keys, Port};
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use crate::disk_host::DiskHost;
use crate::error::Error;
use crate::frontend::{Arrival, Frontends};
use crate::key_counts::KeyCounts;
use crate::monitoring::{Observer, overview};
use crate::net::LinkTask;
use crate::net::connector::{Connector, HANDSHAKE_TIMEOUT, Purpose, ready};
use crate::net::preauth::{self, BACKLOG, OTHER_USER, Rejection};
use crate::net::tcp_state;
use crate::stats::STILL_OPENING;

/// Fails if another process answers as this node at its peer address. It waits for that name to be looked up.
///
/// A node that lacks its address listens on every interface, so it also starts on the wrong host. Its peers then see the same node with an
/// empty disk. That is safe, but they would ignore the first process, which is the one that clients can reach.
pub(super) async fn check_not_running(connector: &Arc<Connector>) -> Result<(), Error> {
    let (me, own) = (connector.membership.me, connector.membership.own());
    connector.names.resolve(&own.peer).await.ok();
    match connector.open(me, Purpose::Ping).await {
        Ok(_) => Err(Error::AlreadyRuns { id: own.id.clone(), at: own.peer.clone() }),
        Err(_) => Ok(()),
    }
}

/// Makes [that check](check_not_running) unless the lookup is slow, and returns whether it has. If not, the node should answer
/// probes while it waits.
pub(super) async fn try_check_not_running(connector: &Arc<Connector>) -> Result<bool, Error> {
    match timeout(HANDSHAKE_TIMEOUT, connector.names.resolve(&connector.membership.own().peer)).await {
        Ok(_) => check_not_running(connector).await.map(|()| true),
        Err(_) => Ok(false),
    }
}

/// A node that `skein restart` has stopped takes clients after this long even if it has not caught up, so that it can say why.
const MAX_CLOSED: Duration = Duration::from_secs(10);

/// How long the first clients wait for the node to hear the cluster's level. Commands of a later level are then refused until it has.
const MAX_WAIT_FOR_LEVEL: Duration = Duration::from_secs(1);

/// Clients wait this long for a node to open its data.
const MAX_WAIT_FOR_DISK: Duration = Duration::from_secs(5);

/// All of a node's ports.
pub(super) struct Listeners {
    pub clients: ClientPorts,
    pub peers: TcpListener,
    pub http: TcpListener,
}

impl Listeners {
    /// In a rolling restart the client ports stay closed for now. A client that cannot connect turns to another node at once.
    pub fn open(own: &NodeConfig, is_rolling: bool) -> Result<Self, Error> {
        Ok(Self {
            clients: ClientPorts::bind(own, is_rolling)?,
            peers: listen("peer", &own.peer)?,
            http: listen("http", &own.http)?,
        })
    }
}

pub(super) struct ClientPorts {
    plain: ClientPort,
    cluster: Option<ClientPort>,
}

enum ClientPort {
    Open(TcpListener),
    Closed(Reserved),
}

impl ClientPorts {
    pub fn bind(own: &NodeConfig, are_closed: bool) -> Result<Self, Error> {
        let port = |setting, address: &Address| match are_closed {
            true => Reserved::new(setting, address).map(ClientPort::Closed),
            false => listen(setting, address).map(ClientPort::Open),
        };
        let cluster = own.cluster_client().map(|address| port("cluster_port", &address)).transpose()?;
        Ok(Self { plain: port("client", &own.client)?, cluster })
    }

    /// Stands in for a node that is opening its data. If that takes long, it tells each client so, and hangs up.
    pub async fn refuse_if_slow(&self, node: &Observer) -> Infallible {
        sleep(MAX_WAIT_FOR_DISK).await;
        tracing::warn!("{STILL_OPENING}");
        node.stats.opens_slowly.store(true, Relaxed);
        let refuse = async |port: Option<&ClientPort>| {
            let Some(ClientPort::Open(listener)) = port else { return io::Result::Ok(()) };
            let listener = TcpListener::from_std(SockRef::from(listener).try_clone()?.into())?;
            preauth::serve(listener, None, |tcp, _| refuse_client(tcp, node.keys.clone())).await;
            Ok(())
        };
        _ = tokio::join!(refuse(Some(&self.plain)), refuse(self.cluster.as_ref()));
        std::future::pending().await
    }

    /// Opens them, if they are closed, once the replica has caught up, and accepts clients from then on.
    pub async fn serve(self, node: Arc<Observer>) {
        if matches!(self.plain, ClientPort::Closed(_)) {
            let deadline = Instant::now() + MAX_CLOSED;
            while node.stats.loop_stats.lock().role() == Role::Recovering && Instant::now() < deadline {
                sleep(Duration::from_millis(1)).await;
            }
        }
        let deadline = Instant::now() + MAX_WAIT_FOR_LEVEL;
        while !node.membership.levels.is_known() && Instant::now() < deadline {
            sleep(Duration::from_millis(1)).await;
        }
        let open = |port| match port {
            ClientPort::Open(listener) => Ok(listener),
            ClientPort::Closed(reserved) => reserved.listen(),
        };
        match (self.cluster.map(open).transpose(), open(self.plain)) {
            (Ok(cluster), Ok(plain)) => {
                accept_clients(plain, cluster, node.keys.clone(), node.frontends.clone()).await
            }
            (Err(error), _) | (_, Err(error)) => node.shutdown.end(Err(error)),
        }
    }
}

/// A port that is bound, so that no outgoing connection gets it, and refuses connections.
struct Reserved {
    setting: &'static str,
    address: SocketAddr,
    socket: TcpSocket,
}

impl Reserved {
    fn new(setting: &'static str, address: &Address) -> Result<Self, Error> {
        let address = local_address(address);
        let socket = bind(address).map_err(|cause| Error::Listen { setting, address, cause })?;
        Ok(Self { setting, address, socket })
    }

    fn listen(self) -> Result<TcpListener, Error> {
        let Self { setting, address, socket } = self;
        socket.listen(BACKLOG).map_err(|cause| Error::Listen { setting, address, cause })
    }
}

/// `setting` is the address's name in the config.
pub(super) fn listen(setting: &'static str, address: &Address) -> Result<TcpListener, Error> {
    Reserved::new(setting, address)?.listen()
}

/// Even `localhost` may have only an IPv6 address. An address that the machine lacks may lead to any of its own, through NAT.
fn local_address(address: &Address) -> SocketAddr {
    let (usual, other) = (address.listen_on(), SocketAddr::from((Ipv6Addr::LOCALHOST, address.port)));
    let has_only_other =
        || address.to_connect().to_socket_addrs().is_ok_and(|mut all| all.all(|it| it == other));
    match usual.ip() {
        ip if ip.is_loopback() && has_only_other() => other,
        ip if ip.is_loopback() || ip.is_unspecified() || is_of_this_machine(ip) => usual,
        ip => {
            tracing::warn!(
                "this machine does not have {ip}, so port {} is open on every interface",
                usual.port()
            );
            let any = if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
            SocketAddr::new(any, usual.port())
        }
    }
}

/// Any other failure counts as a yes, so that it opens no port more widely.
fn is_of_this_machine(ip: IpAddr) -> bool {
    let error = bind((ip, 0).into()).err().and_then(|error| Errno::from_io_error(&error));
    !matches!(error, Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT))
}

/// `[::]` takes IPv4 too, whatever the system's default is, and only that if the kernel has no IPv6.
fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let takes_both = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() } {
        Err(error) if takes_both && Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            return bind((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        socket => socket?,
    };
    if takes_both {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

async fn accept_clients(
    listener: TcpListener,
    cluster_listener: Option<TcpListener>,
    keys: Option<Arc<Keys>>,
    frontends: Arc<Frontends>,
) {
    let serve = |listener| {
        preauth::serve(listener, Some(frontends.overload()), |tcp, opened_us| {
            admit_client(tcp, opened_us, keys.clone(), frontends.clone())
        })
    };
    // A cluster-mode client asks again who leads only if it cannot connect, so its port is closed while the node is cut off.
    let serve_cluster_clients = async {
        let Some(mut listener) = cluster_listener else { return };
        let address = listener.local_addr().expect("a listener has an address");
        loop {
            tokio::select! {
                () = serve(listener) => {}
                () = frontends.wait_until_cut_off_is(true) => {}
            }
            listener = listen_again(address, &frontends).await;
        }
    };
    tokio::join!(serve(listener), serve_cluster_clients);
}

/// Listens once the node is no longer cut off. The port stays bound meanwhile, so that no outgoing connection gets it.
async fn listen_again(address: SocketAddr, frontends: &Frontends) -> TcpListener {
    loop {
        let socket = bind(address);
        frontends.wait_until_cut_off_is(false).await;
        match socket.and_then(|socket| socket.listen(BACKLOG)) {
            Ok(listener) => return listener,
            Err(error) => tracing::warn!("cannot listen for cluster-mode clients on {address}: {error}"),
        }
        sleep(Duration::from_secs(1)).await;
    }
}

fn explain(why: Rejection) -> Vec<u8> {
    match why {
        Rejection::NotTls => {
            b"-ERR this node is locked; connect with TLS and a user's credentials\r\n".into()
        }
        Rejection::OtherUser => format!("-ERR {OTHER_USER}\r\n").into(),
    }
}

async fn refuse_client(mut tcp: TcpStream, keys: Option<Arc<Keys>>) -> io::Result<()> {
    if keys.is_some() {
        preauth::skip_proxy_header(&mut tcp).await?;
    }
    let mut stream = preauth::secure(keys.as_deref(), Port::Users, tcp, explain).await?;
    stream.write_all(format!("-REFUSED this node {STILL_OPENING}\r\n").as_bytes()).await?;
    stream.shutdown().await?;
    // A close with unread requests would reset the connection, and the reply could be lost.
    timeout(HANDSHAKE_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await?.map(drop)
}

async fn admit_client(
    mut tcp: TcpStream,
    opened_us: u64,
    keys: Option<Arc<Keys>>,
    frontends: Arc<Frontends>,
) -> io::Result<()> {
    tcp_state::keep_alive(&tcp, tcp_state::IDLE_KEEPALIVE);
    // Without TLS, the session finds such a header.
    if keys.is_some() {
        preauth::skip_proxy_header(&mut tcp).await?;
    }
    let mut stream = preauth::secure(keys.as_deref(), Port::Users, tcp, explain).await?;
    // It is told so here, where it still counts against the port's limit.
    if frontends.is_full() {
        stream.write_all(b"-ERR max number of clients reached\r\n").await?;
        return stream.flush().await;
    }
    frontends.admit(Arrival { stream: Channel::detach(stream)?, opened_us });
    Ok(())
}

pub(super) async fn accept_peers(
    listener: TcpListener,
    disk: Arc<DiskHost>,
    (reader, counts): (Reader, Arc<KeyCounts>),
    observer: Arc<Observer>,
) {
    let node = observer.clone();
    let answer = move |stream| drop(tokio::spawn(super::first_start::answer(node.clone(), stream)));
    observer.connector.confirm_claim.get_or_init(|| Box::new(answer));
    preauth::serve(listener, None, |tcp, _| {
        admit_peer(tcp, disk.clone(), (reader.clone(), counts.clone()), observer.clone())
    })
    .await;
}

async fn admit_peer(
    tcp: TcpStream,
    disk: Arc<DiskHost>,
    (reader, counts): (Reader, Arc<KeyCounts>),
    observer: Arc<Observer>,
) {
    let connector = &disk.connector;
    let admit = async {
        let (hello, stream) = connector.greet(tcp).await?;
        let pass = connector.pass(hello.from, &stream)?;
        let serve = |transfer, stream| {
            let stream = match transfer {
                Transfer::Snapshot(_) => disk.snapshot_stream(hello.from, pass.clone(), ready(stream)?)?,
                _ => disk.blocking_stream(pass.clone(), ready(stream)?)?,
            };
            skein_disk::serve(disk.clone(), reader, hello.from, transfer, stream)
        };
        match hello.purpose {
            // The replacement may have become known while the handshake's reply was being sent.
            _ if connector.is_outdated(&hello) => {}
            Purpose::Messages => {
                connector.links.post(LinkTask::Accepted(hello.from, Box::new(ready(stream)?)))
            }
            Purpose::Bulk => {
                connector.links.post(LinkTask::BulkAccepted(hello.from, Box::new(ready(stream)?)))
            }
            Purpose::Snapshot(origin) => serve(Transfer::Snapshot(origin), stream)?,
            Purpose::Repair(origin) => serve(Transfer::Repair(origin), stream)?,
            Purpose::Condition => serve(Transfer::Condition, stream)?,
            Purpose::Status => drop(tokio::spawn(overview::answer(observer, pass.clone(), stream))),
            Purpose::KeyCount => drop(tokio::spawn(counts.answer(stream))),
            Purpose::Ping => {}
        }
        io::Result::Ok(())
    };
    if let Ok(Err(error)) = timeout(HANDSHAKE_TIMEOUT, admit).await {
        tracing::debug!("a handshake on the peer port failed: {error}");
    }
}

//! Keeps the machine's other users away from a node that has no keys.
//!
//! Both ends of a loopback connection are this kernel's, and Linux tells who owns a socket. The rule is the same for all ports, and
//! follows from the process's own user: only that one and root may be at the other end.

use std::io::{self, ErrorKind, Read};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::OnceLock;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::{
    ExtensionFlags, InetRequest, InetResponseHeader, SocketId, StateFlags, Timer,
};
use netlink_packet_sock_diag::{AF_INET, AF_INET6, AF_NETLINK, IPPROTO_TCP, SockDiagMessage, TCP_LISTEN};
use parking_lot::Mutex;
use socket2::{Socket, Type};
use tokio::net::TcpStream;

const NETLINK_SOCK_DIAG: i32 = 4;
const LOOPBACK_INTERFACE: u32 = 1;
const ROOT: u32 = 0;

static KERNEL: OnceLock<Mutex<Kernel>> = OnceLock::new();

/// Turns the checks on for the rest of the process's life. Fails if the kernel cannot make them.
pub(crate) fn shut_out_others() -> io::Result<()> {
    Kernel::open().map(|kernel| drop(KERNEL.set(Mutex::new(kernel))))
}

/// Whether the user who has opened this accepted connection may come in.
pub(crate) fn admits(tcp: &TcpStream) -> bool {
    KERNEL.get().is_none_or(|kernel| {
        let ends = tcp.peer_addr().ok().zip(tcp.local_addr().ok());
        ends.and_then(|(theirs, ours)| kernel.lock().caller(theirs, ours)).is_some_and(is_trusted)
    })
}

/// Fails if the port that this connection goes to is another user's. Anybody can take that of a node which is down.
pub(crate) fn check_listener(tcp: &TcpStream) -> io::Result<()> {
    let Some(kernel) = KERNEL.get() else { return Ok(()) };
    let theirs = tcp.peer_addr()?;
    let uid = kernel.lock().find(theirs, SocketAddr::new(theirs.ip(), 0))?.uid;
    let refusal = || io::Error::new(ErrorKind::PermissionDenied, format!("another user listens on {theirs}"));
    is_trusted(uid).then_some(()).ok_or_else(refusal)
}

fn is_trusted(uid: u32) -> bool {
    uid == ROOT || uid == rustix::process::geteuid().as_raw()
}

struct Kernel {
    netlink: Socket,
    /// Older kernels say that root owns every socket which its process has closed.
    knows_closed: bool,
}

impl Kernel {
    /// Tries it on a connection of its own.
    fn open() -> io::Result<Self> {
        let netlink = Socket::new(i32::from(AF_NETLINK).into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
        // The answer is there once the request has been sent.
        netlink.set_nonblocking(true)?;
        let (mut kernel, listener) =
            (Self { netlink, knows_closed: false }, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
        let dialled = std::net::TcpStream::connect(listener.local_addr()?)?;
        let (from, to) = (dialled.local_addr()?, dialled.peer_addr()?);
        kernel.find(from, to)?;
        // Only root can do this, and only root needs to.
        std::os::unix::fs::fchown(&dialled, Some(ROOT + 1), None).ok();
        drop(dialled);
        kernel.knows_closed = kernel.find(from, to).is_ok_and(|it| it.inode == 0 && it.uid != ROOT);
        Ok(kernel)
    }

    /// `None` if the caller has closed its end, and the kernel has forgotten whose that was.
    fn caller(&mut self, theirs: SocketAddr, ours: SocketAddr) -> Option<u32> {
        let found = self.find(theirs, ours).ok().filter(|it| it.state != TCP_LISTEN)?;
        let is_remnant = found.timer == Some(Timer::TimeWait);
        (found.inode != 0 || (self.knows_closed && !is_remnant)).then_some(found.uid)
    }

    /// The socket at `local` that is connected to `remote`, or else the one that listens there.
    fn find(&mut self, local: SocketAddr, remote: SocketAddr) -> io::Result<InetResponseHeader> {
        let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            family: if local.is_ipv4() { AF_INET } else { AF_INET6 },
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::empty(),
            states: StateFlags::all(),
            socket_id: SocketId {
                source_port: local.port(),
                destination_port: remote.port(),
                source_address: local.ip(),
                destination_address: remote.ip(),
                interface_id: LOOPBACK_INTERFACE,
                cookie: [0xff; 8],
            },
        }));
        request.header.flags = NLM_F_REQUEST;
        request.finalize();
        let mut buffer = [0; 1024];
        request.serialize(&mut buffer);
        self.netlink.send(&buffer[..request.buffer_len()])?;
        let length = self.netlink.read(&mut buffer)?;
        match NetlinkMessage::deserialize(&buffer[..length]).map_err(io::Error::other)?.payload {
            NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(found)) => Ok(found.header),
            _ => Err(ErrorKind::NotConnected.into()),
        }
    }
}

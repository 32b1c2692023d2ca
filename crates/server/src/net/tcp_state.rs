//! What the kernel knows of a connection, and reading it does not reveal.

use std::ffi::c_int;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::ioctl::{Getter, Opcode, ioctl};
use socket2::{SockRef, TcpKeepalive};

/// How often an idle client is asked whether it is still there.
pub(crate) const IDLE_KEEPALIVE: Duration = Duration::from_secs(60);

#[cfg(target_os = "linux")]
const CLOSED: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const CLOSED: PollFlags = PollFlags::HUP;

fn is_ready(socket: &impl AsFd, flags: PollFlags) -> bool {
    poll(&mut [PollFd::new(socket, flags)], Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

/// Whether a connection waits in the listener's accept queue.
pub(crate) fn has_waiting(listener: &impl AsFd) -> bool {
    is_ready(listener, PollFlags::IN)
}

/// Whether the other end has closed the connection, or only its sending side. There may still be input to read.
pub(crate) fn is_closed(socket: &impl AsFd) -> bool {
    is_ready(socket, CLOSED)
}

/// Has a keepalive sent after each silence of this length. If the kernel refuses, the other end only seems more silent.
pub(crate) fn keep_alive(socket: &impl AsFd, period: Duration) {
    _ = SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(period).with_interval(period));
}

/// How long ago the other end last sent data or an acknowledgment.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper has TCP_INFO")]
pub(crate) fn silent_us(socket: &impl AsFd) -> Option<u64> {
    use std::os::fd::AsRawFd;
    let (fd, mut length) = (socket.as_fd().as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: it has only integers, and the kernel writes no more than `length` bytes of it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        (
            libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut length),
            info,
        )
    };
    (status == 0).then(|| 1_000 * u64::from(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv)))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn silent_us(_: &impl AsFd) -> Option<u64> {
    None
}

/// How much input the kernel holds.
pub(crate) fn unread_bytes(socket: &impl AsFd) -> Option<u64> {
    rustix::io::ioctl_fionread(socket).ok()
}

/// How much output the other end has not acknowledged, sent or not. What a reset has dropped still counts.
pub(crate) fn unacked_bytes(socket: &impl AsFd) -> Option<u64> {
    const SIOCOUTQ: Opcode = 0x5411;
    queue_bytes::<SIOCOUTQ>(socket)
}

/// How much of that has not been sent.
pub(crate) fn unsent_bytes(socket: &impl AsFd) -> Option<u64> {
    const SIOCOUTQNSD: Opcode = 0x894B;
    queue_bytes::<SIOCOUTQNSD>(socket)
}

#[allow(unsafe_code, reason = "no safe wrapper has these requests")]
fn queue_bytes<const REQUEST: Opcode>(socket: &impl AsFd) -> Option<u64> {
    if !cfg!(target_os = "linux") {
        return None;
    }
    // SAFETY: on Linux, both requests only write one `int`.
    let bytes = unsafe { ioctl(socket, Getter::<REQUEST, c_int>::new()) };
    bytes.ok()?.try_into().ok()
}

//! What the kernel knows of a connection, and reading it does not reveal.

use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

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

/// How much input the kernel holds.
pub(crate) fn unread_bytes(socket: &impl AsFd) -> u64 {
    rustix::io::ioctl_fionread(socket).unwrap_or(0)
}

/// How long ago data last arrived or was sent. The kernel goes on receiving while the process is paused.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper has TCP_INFO")]
pub(crate) fn silence(socket: &impl AsFd) -> Option<Duration> {
    use std::os::fd::AsRawFd;

    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, for which zero is valid. The kernel writes at most `length` bytes of it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, place) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length), info)
    };
    (status == 0)
        .then(|| Duration::from_millis(info.tcpi_last_data_recv.min(info.tcpi_last_data_sent).into()))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn silence(_: &impl AsFd) -> Option<Duration> {
    None
}

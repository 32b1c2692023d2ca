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

/// How long ago a connection last had traffic. The kernel goes on receiving while the process is paused.
pub(crate) struct Ages {
    pub input: Duration,
    /// Or of the connection, if it has had none.
    pub output: Duration,
    /// Of input or output, whichever came last.
    pub silence: Duration,
    /// Of input or an acknowledgment, whichever came last.
    pub heard: Duration,
    /// Output has been sent and not acknowledged. What waits for room at the other end does not count.
    pub awaits_ack: bool,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper has TCP_INFO")]
pub(crate) fn ages(socket: &impl AsFd) -> Option<Ages> {
    use std::os::fd::AsRawFd;

    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, for which zero is valid. The kernel writes at most `length` bytes of it.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, place) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length), info)
    };
    let age = |ms: u32| Duration::from_millis(ms.into());
    (status == 0).then(|| Ages {
        input: age(info.tcpi_last_data_recv),
        output: age(info.tcpi_last_data_sent),
        silence: age(info.tcpi_last_data_recv.min(info.tcpi_last_data_sent)),
        heard: age(info.tcpi_last_data_recv.min(info.tcpi_last_ack_recv)),
        awaits_ack: info.tcpi_unacked > 0,
    })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn ages(_: &impl AsFd) -> Option<Ages> {
    None
}

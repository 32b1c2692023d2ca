//! What the kernel knows of a connection, and reading it does not reveal.

use std::ffi::c_int;
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::ioctl::{Getter, Opcode, ioctl};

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

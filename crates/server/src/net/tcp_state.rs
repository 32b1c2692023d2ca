//! What the kernel knows of a connection, and reading it does not reveal.

use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};

#[cfg(target_os = "linux")]
const CLOSED: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const CLOSED: PollFlags = PollFlags::HUP;

/// The state after a reset or a timeout. The kernel has dropped the unsent output, but still counts it.
#[cfg(target_os = "linux")]
const TCP_CLOSE: u8 = 7;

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
    /// Output has not been acknowledged. What waits for room at the other end does not count.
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
        awaits_ack: awaits_ack(&info),
    })
}

/// Output also stays unsent if this machine has no route to the other end, or filters its packets. The window then has room
/// for the next segment. A smaller window counts as full, since the kernel does not split a segment to fill it.
///
/// Linux before 5.4 returns a shorter `tcp_info`. That leaves the window at zero, so only sent output counts.
#[cfg(target_os = "linux")]
fn awaits_ack(info: &libc::tcp_info) -> bool {
    let next_segment = info.tcpi_notsent_bytes.min(info.tcpi_snd_mss);
    let could_send = info.tcpi_state != TCP_CLOSE && next_segment > 0 && next_segment <= info.tcpi_snd_wnd;
    info.tcpi_unacked > 0 || could_send
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn ages(_: &impl AsFd) -> Option<Ages> {
    None
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    /// An established connection on loopback, with nothing in flight.
    #[allow(unsafe_code, reason = "`tcp_info` has no constructor")]
    fn connection(unsent_bytes: u32, window: u32) -> libc::tcp_info {
        // SAFETY: `tcp_info` has only integers, for which zero is valid.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        (info.tcpi_state, info.tcpi_snd_mss) = (1, 65_483);
        (info.tcpi_notsent_bytes, info.tcpi_snd_wnd) = (unsent_bytes, window);
        info
    }

    #[test]
    fn output_that_stays_unsent_though_the_window_has_room_awaits_an_acknowledgment() {
        for (unsent_bytes, window) in [(5, 65_536), (5, 5), (1 << 20, 65_483)] {
            assert!(awaits_ack(&connection(unsent_bytes, window)), "{unsent_bytes} {window}");
        }
    }

    #[test]
    fn output_that_waits_for_room_or_was_dropped_awaits_no_acknowledgment() {
        for (unsent_bytes, window) in [(0, 0), (0, 65_536), (5, 0), (5, 4), (1 << 20, 65_482)] {
            assert!(!awaits_ack(&connection(unsent_bytes, window)), "{unsent_bytes} {window}");
        }
        let mut reset = connection(5, 65_536);
        reset.tcpi_state = TCP_CLOSE;
        assert!(!awaits_ack(&reset));
    }
}

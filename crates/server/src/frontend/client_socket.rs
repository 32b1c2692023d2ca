//! A real socket, as a frontend sees it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use skein_frontend::Progress;

use crate::net::socket::Socket;
use crate::net::tcp_state;

impl skein_frontend::Socket for Socket {
    fn is_readable(&self) -> bool {
        self.readable
    }

    fn addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        Socket::addresses(self)
    }

    fn site(&self) -> usize {
        self.site
    }

    fn has_hung_up(&self) -> bool {
        self.hung_up
    }

    fn read_up_to<'a>(&mut self, most_bytes: usize, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let end = buffer.len().min(self.headroom_bytes() + most_bytes);
        self.read(&mut buffer[..end])
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        Socket::write(self, bytes)
    }

    fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    fn backlog_bytes(&self) -> usize {
        Socket::backlog_bytes(self)
    }

    fn spare_bytes(&self) -> usize {
        Socket::spare_bytes(self)
    }

    fn set_probing(&mut self, is_on: bool) {
        tcp_state::keep_alive(self, if is_on { Duration::from_secs(1) } else { tcp_state::IDLE_KEEPALIVE });
    }

    fn silent_us(&self) -> Option<u64> {
        tcp_state::silent_us(self)
    }

    /// The queues may still hold the end of the TLS handshake, which the totals leave out.
    fn progress(&self) -> Option<Progress> {
        Some(Progress {
            arrived: self.received_bytes + tcp_state::unread_bytes(self)?,
            written: self.sent_bytes,
            acked: self.sent_bytes.saturating_sub(tcp_state::unacked_bytes(self)?),
            transmitted: self.sent_bytes.saturating_sub(tcp_state::unsent_bytes(self).unwrap_or(0)),
        })
    }
}

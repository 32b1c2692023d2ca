//! What a frontend needs of a connection.

use std::io;
use std::net::SocketAddr;

/// The most that is read from one socket in one turn, so that none can starve the others.
pub const READ_BYTES: usize = 256 << 10;

/// A non-blocking stream that remembers its readiness, as an edge-triggered poller needs. Dropping it closes it.
///
/// All counts are of bytes on the wire, and so of encrypted ones with TLS.
pub trait Socket {
    /// False if it has been read to the end, and no event has come since. A close is read like input, and leaves this true.
    fn is_readable(&self) -> bool;

    /// Whether the client is known to have closed its side, by TCP or by TLS. There may still be input to read.
    fn has_hung_up(&self) -> bool;

    /// Reads once, and no more than `most_bytes`. `None` is the end of the stream. `buffer` has [`READ_BYTES`].
    fn read_up_to<'a>(&mut self, most_bytes: usize, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>>;

    /// Writes its backlog and then `bytes`, and keeps whatever does not fit.
    fn write(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// The total read from the kernel.
    fn received_bytes(&self) -> u64;

    /// The total written to the kernel.
    fn sent_bytes(&self) -> u64;

    /// The output that the kernel does not have yet.
    fn backlog_bytes(&self) -> usize;

    /// The room that its buffer has beside the backlog.
    fn spare_bytes(&self) -> usize;

    /// Asks the kernel, which takes system calls. `None` if it does not tell.
    fn progress(&self) -> Option<Progress>;

    /// Has the kernel send a keepalive each second while the connection is silent, or only seldom again.
    fn set_probing(&mut self, is_on: bool);

    /// How long ago the client's kernel last sent input or an acknowledgment. `None` if the node's does not tell.
    fn silent_us(&self) -> Option<u64>;

    /// The client's address and the node's, if it has any.
    fn addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        None
    }

    /// The number of the site that the client plays, for the injected delay. It is 0 for the node's own.
    fn site(&self) -> usize {
        0
    }
}

/// How far a connection's two streams have come, in bytes from their starts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The input that has reached this machine, read or not.
    pub arrived: u64,
    /// The output that the kernel has been given.
    pub written: u64,
    /// How much of that may have left this machine.
    pub transmitted: u64,
    /// How much of that the client's kernel has acknowledged.
    pub acked: u64,
}

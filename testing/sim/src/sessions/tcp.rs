//! A client's connection: both kernels, and the link between them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::rc::Rc;

use skein_frontend::{Progress, Socket};

/// Of the node's two buffers, and of the client's receive buffer. A client may have any amount waiting to be sent.
const BUFFER_BYTES: usize = 64 << 10;

const KEEPALIVE_US: u64 = 1_000_000;

/// How a client gives up on its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leaving {
    /// Its kernel sends what is left and then the close, unless a reply makes it reset the connection first.
    Closes,
    /// It shuts down its side, and takes the replies.
    HalfCloses,
    /// The same, but the close is inside the stream, so only a read shows it.
    ClosesTls,
    /// No packet passes any more.
    LosesLink,
    /// It stays open, and leaves the replies unread.
    StopsReading,
    /// It stays open and takes the replies, as a proxy does that has lost its client.
    StaysOpen,
}

#[derive(Default)]
pub(super) struct Tcp {
    pub leaving: Option<Leaving>,
    /// The client reads nothing while it has something to send.
    pub writes_first: bool,
    /// Requests at the client, and then at the node.
    pub unsent_input: VecDeque<u8>,
    unread_input: VecDeque<u8>,
    /// Replies at the node, and then at the client.
    unacked_output: VecDeque<u8>,
    unread_output: Vec<u8>,
    progress: Progress,
    /// The time of the last exchange, and of the last packet from the client.
    now_us: u64,
    heard_us: u64,
    is_probed: bool,
    has_close_arrived: bool,
    is_reset: bool,
    is_closed_by_node: bool,
    /// The node's next poll reports it.
    has_event: bool,
}

impl Tcp {
    /// Moves as much each way as the receiver has room for.
    pub fn exchange(&mut self, now_us: u64) {
        self.now_us = now_us;
        let output_bytes = self.unacked_output.len().min(BUFFER_BYTES - self.unread_output.len());
        if self.is_reset {
            return;
        }
        self.progress.transmitted = self.progress.acked + output_bytes as u64;
        match self.leaving {
            Some(Leaving::LosesLink) => return,
            Some(Leaving::Closes) if output_bytes + self.unread_output.len() > 0 => {
                (self.is_reset, self.has_event) = (true, true);
                return;
            }
            _ => {}
        }
        self.has_event |= output_bytes > 0 && self.unacked_output.len() == BUFFER_BYTES;
        self.unread_output.extend(self.unacked_output.drain(..output_bytes));
        self.progress.acked = self.progress.transmitted;

        let input_bytes = self.unsent_input.len().min(BUFFER_BYTES - self.unread_input.len());
        self.unread_input.extend(self.unsent_input.drain(..input_bytes));
        self.progress.arrived += input_bytes as u64;
        if input_bytes + output_bytes > 0 || (self.is_probed && now_us >= self.heard_us + KEEPALIVE_US) {
            self.heard_us = now_us;
        }
        let closes = matches!(self.leaving, Some(Leaving::Closes | Leaving::HalfCloses | Leaving::ClosesTls));
        let close_arrives = closes && self.unsent_input.is_empty() && !self.has_close_arrived;
        self.has_close_arrived |= close_arrives;
        self.has_event |= input_bytes > 0 || close_arrives;
    }

    /// Whether a poll reports it now.
    pub fn take_event(&mut self) -> bool {
        std::mem::take(&mut self.has_event) && !self.is_closed_by_node
    }

    /// What the client reads now.
    pub fn take_output(&mut self) -> Vec<u8> {
        let is_deaf =
            matches!(self.leaving, Some(Leaving::Closes | Leaving::LosesLink | Leaving::StopsReading));
        let is_writing = self.writes_first && !self.unsent_input.is_empty() && !self.is_closed_by_node;
        if is_deaf || is_writing { Vec::new() } else { std::mem::take(&mut self.unread_output) }
    }

    /// Whether the client has read up to the node's close.
    pub fn has_ended(&self) -> bool {
        self.is_closed_by_node && self.unacked_output.is_empty() && self.unread_output.is_empty()
    }
}

/// The node's end.
pub(super) struct NodeSocket {
    tcp: Rc<RefCell<Tcp>>,
    is_readable: bool,
    has_hung_up: bool,
    backlog: VecDeque<u8>,
}

impl NodeSocket {
    pub fn new(tcp: Rc<RefCell<Tcp>>) -> Self {
        let mut socket = Self { tcp, is_readable: true, has_hung_up: false, backlog: VecDeque::new() };
        socket.on_ready();
        socket
    }

    pub fn on_ready(&mut self) {
        let tcp = self.tcp.borrow();
        self.has_hung_up |=
            tcp.is_reset || (tcp.has_close_arrived && tcp.leaving != Some(Leaving::ClosesTls));
        self.is_readable |= tcp.is_reset || tcp.has_close_arrived || !tcp.unread_input.is_empty();
    }

    pub fn shut_down(&mut self) {
        self.tcp.borrow_mut().is_closed_by_node = true;
    }
}

impl Drop for NodeSocket {
    fn drop(&mut self) {
        self.shut_down();
    }
}

impl Socket for NodeSocket {
    fn is_readable(&self) -> bool {
        self.is_readable
    }

    fn has_hung_up(&self) -> bool {
        self.has_hung_up
    }

    fn read_up_to<'a>(&mut self, most_bytes: usize, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let mut tcp = self.tcp.borrow_mut();
        let count = most_bytes.min(tcp.unread_input.len());
        if count == 0 && tcp.is_reset {
            return Err(ErrorKind::ConnectionReset.into());
        }
        tcp.unread_input.read_exact(&mut buffer[..count])?;
        let has_ended = tcp.has_close_arrived && tcp.unread_input.is_empty();
        self.has_hung_up |= has_ended;
        self.is_readable = count == most_bytes || self.has_hung_up;
        Ok((count > 0 || !has_ended).then_some(&buffer[..count]))
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut tcp = self.tcp.borrow_mut();
        self.backlog.extend(bytes);
        if tcp.is_reset && !self.backlog.is_empty() {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let count = self.backlog.len().min(BUFFER_BYTES - tcp.unacked_output.len());
        tcp.unacked_output.extend(self.backlog.drain(..count));
        tcp.progress.written += count as u64;
        Ok(())
    }

    fn received_bytes(&self) -> u64 {
        let tcp = self.tcp.borrow();
        tcp.progress.arrived - tcp.unread_input.len() as u64
    }

    fn sent_bytes(&self) -> u64 {
        self.tcp.borrow().progress.written
    }

    fn backlog_bytes(&self) -> usize {
        self.backlog.len()
    }

    fn spare_bytes(&self) -> usize {
        0
    }

    fn set_probing(&mut self, is_on: bool) {
        self.tcp.borrow_mut().is_probed = is_on;
    }

    fn silent_us(&self) -> Option<u64> {
        let tcp = self.tcp.borrow();
        Some(tcp.now_us - tcp.heard_us)
    }

    fn progress(&self) -> Option<Progress> {
        Some(self.tcp.borrow().progress)
    }
}

//! A multiplexed connection to one node, and its health checks.
//!
//! Each request is preceded by `ASYNC <id>`, and its reply comes as the pair `[id, reply]` whenever it is
//! ready. The only request without an id is an occasional `INFO`, which shows that the node is alive and
//! whether it still leads: a deposed leader goes on serving, one hop slower, and would not be noticed.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use skein_trust::Stream;
use tokio::io::AsyncWrite;
use tokio_util::io::{poll_read_buf, poll_write_buf};

use crate::Reply;
use crate::encode::put_command;
use crate::search::{Found, NodeStatus};

const READ_BYTES: usize = 32 << 10;
/// Requests wait in the route, where they can still be refused, once this much is unwritten.
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;
/// A node that is asked to stop hands over the lead, and begins to turn clients away twice this much later.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// A link on which nothing at all arrives for this long after a check is given up.
const DEAD_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(crate) struct Link {
    /// The replica at the other end.
    pub address: String,
    /// Its last reported status.
    pub status: NodeStatus,
    stream: Stream,
    input: BytesMut,
    output: BytesMut,
    checked_at: Instant,
    check_unanswered: bool,
    heard_at: Instant,
}

impl Link {
    pub fn new(found: Found, now: Instant) -> Self {
        Self {
            address: found.connection.address().to_owned(),
            status: found.status,
            stream: found.connection.into_stream(),
            input: BytesMut::new(),
            output: BytesMut::new(),
            checked_at: now,
            check_unanswered: false,
            heard_at: now,
        }
    }

    pub fn has_room(&self) -> bool {
        self.output.len() < MAX_UNWRITTEN_BYTES
    }

    /// Queues a request. Everything queued before the next [`transfer`](Self::transfer) leaves in one write.
    pub fn queue(&mut self, id: u64, request: &[u8]) {
        put_command(&mut self.output, &[b"ASYNC", itoa::Buffer::new().format(id).as_bytes()]);
        self.output.extend_from_slice(request);
    }

    /// Writes and reads what is possible, and waits if nothing is. Safe to cancel.
    pub async fn transfer(&mut self) -> io::Result<()> {
        self.input.reserve(READ_BYTES);
        poll_fn(|context| {
            let (written, read) = (self.poll_write(context)?, self.poll_read(context)?);
            if written.is_ready() || read.is_ready() { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.output.is_empty() {
            // TLS may still hold what the socket would not take before.
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            return Poll::Pending;
        }
        poll_write_buf(Pin::new(&mut self.stream), context, &mut self.output).map(moved)
    }

    fn poll_read(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let read = ready!(poll_read_buf(Pin::new(&mut self.stream), context, &mut self.input));
        self.heard_at = Instant::now();
        Poll::Ready(moved(read))
    }

    /// The next reply that has arrived, with its request's id.
    pub fn next_reply(&mut self) -> io::Result<Option<(u64, Reply)>> {
        let garbled = || io::Error::from(io::ErrorKind::InvalidData);
        loop {
            match Reply::take(&mut self.input)? {
                None => return Ok(None),
                Some(Reply::Array(pair)) => {
                    let Ok([Reply::Integer(id), reply]) = <[Reply; 2]>::try_from(pair) else {
                        return Err(garbled());
                    };
                    return Ok(Some((id as u64, reply)));
                }
                Some(info) => {
                    self.status = NodeStatus::of(&info).ok_or_else(garbled)?;
                    self.check_unanswered = false;
                }
            }
        }
    }

    /// Sends a health check if one is due. Returns false if the link seems dead.
    pub fn check(&mut self, now: Instant) -> bool {
        self.ask_if_due(now);
        !self.check_unanswered || now < self.heard_at.max(self.checked_at) + DEAD_AFTER
    }

    /// Before requests, so that a link which has lain idle is checked as soon as it is used.
    pub fn ask_if_due(&mut self, now: Instant) {
        if !self.check_unanswered && now >= self.checked_at + CHECK_EVERY {
            put_command(&mut self.output, &[b"INFO"]);
            (self.checked_at, self.check_unanswered) = (now, true);
        }
    }
}

fn moved(bytes: io::Result<usize>) -> io::Result<()> {
    if bytes? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

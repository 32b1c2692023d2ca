//! A multiplexed connection to one node, and its health checks.
//!
//! Each request is preceded by `ASYNC <id>`, and its reply comes as the pair `[id, reply]` whenever it is
//! ready. The only request without an id is an occasional `INFO`, which shows that the node is alive and
//! whether it still leads: a deposed leader goes on serving, one hop slower, and would not be noticed. It also
//! asks the node to say so at once if that changes, which one of release 0.4 does not do.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use skein_data::Database;
use skein_multicast::Term;
use skein_trust::Stream;
use smallvec::SmallVec;
use tokio::io::AsyncWrite;
use tokio_util::io::{poll_read_buf, poll_write_buf};

use crate::Reply;
use crate::dialer::NodeStatus;
use crate::encode::put_command;
use crate::search::Found;

const READ_BYTES: usize = 32 << 10;
/// Requests wait in the route, where they can still be refused, once this much is unwritten.
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;
/// A node that is asked to stop hands over the lead, and begins to turn clients away twice this much later.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// A link on which nothing at all arrives for this long after a check is given up.
const DEAD_AFTER: Duration = Duration::from_secs(2);
/// A check waits behind the requests before it, so it gets this much longer for each of their bytes.
const UPLOAD_PER_BYTE: Duration = Duration::from_micros(10);
/// That doubles with each link in a row that was given up, this often at most, or a slower upload would restart for ever.
const MAX_DOUBLINGS: u32 = 12;
/// In the place of an id, this marks the node's news of itself.
const NEWS: i64 = -1;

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
    /// The bytes of the requests between the last two checks, and after the last one.
    bytes_before_check: u32,
    bytes_after_check: u32,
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
            bytes_before_check: 0,
            bytes_after_check: 0,
            heard_at: now,
        }
    }

    /// Takes its node to lead from `now` on, as the `former` leader has said. The next check shows whether it does.
    pub fn assume_lead(&mut self, former: &NodeStatus, now: Instant) {
        (self.status, self.checked_at) = (former.clone(), now);
    }

    pub fn has_room(&self) -> bool {
        self.output.len() < MAX_UNWRITTEN_BYTES
    }

    /// Queues a request. Everything queued before the next [`transfer`](Self::transfer) leaves in one write.
    pub fn queue(&mut self, id: u64, request: &[u8], is_witnessed: bool, database: Database) {
        let mut digits = itoa::Buffer::new();
        let mut number = itoa::Buffer::new();
        let mut words = SmallVec::<[&[u8]; 5]>::from_slice(&[b"ASYNC", digits.format(id).as_bytes()]);
        words.extend(is_witnessed.then_some(&b"WITNESSED"[..]));
        if !database.is_zero() {
            words.extend([b"DB", number.format(database.number()).as_bytes()]);
        }
        put_command(&mut self.output, &words);
        self.output.extend_from_slice(request);
        self.bytes_after_check = self.bytes_after_check.saturating_add(request.len() as u32);
    }

    /// Writes and reads what is possible, and waits if nothing is. Safe to cancel.
    pub async fn transfer(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_transfer(context)).await
    }

    pub fn poll_transfer(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.input.reserve(READ_BYTES);
        let (written, read) = (self.poll_write(context)?, self.poll_read(context)?);
        if written.is_ready() || read.is_ready() { Poll::Ready(Ok(())) } else { Poll::Pending }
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

    /// The next reply that has arrived, with its request's id, and with a term if it needs witnesses of that.
    pub fn next_reply(&mut self) -> io::Result<Option<(u64, Option<Term>, Reply)>> {
        let garbled = || io::Error::from(io::ErrorKind::InvalidData);
        loop {
            match Reply::take(&mut self.input)? {
                None => return Ok(None),
                Some(Reply::Array(mut items)) => {
                    let reply = items.pop().ok_or_else(garbled)?;
                    return match items[..] {
                        [Reply::Integer(NEWS)] => {
                            self.status = NodeStatus::of(&reply).ok_or_else(garbled)?;
                            continue;
                        }
                        [Reply::Integer(id)] => Ok(Some((id as u64, None, reply))),
                        [Reply::Integer(id), Reply::Integer(term)] => {
                            Ok(Some((id as u64, Some(Term(term as u64)), reply)))
                        }
                        _ => Err(garbled()),
                    };
                }
                Some(info) => {
                    self.status = NodeStatus::of(&info).ok_or_else(garbled)?;
                    self.check_unanswered = false;
                }
            }
        }
    }

    /// Sends a health check if one is due. Returns false if the link seems dead, as the `given_up` before it did.
    pub fn check(&mut self, now: Instant, given_up: u32) -> bool {
        self.ask_if_due(now);
        let per_byte = UPLOAD_PER_BYTE * (1 << given_up.min(MAX_DOUBLINGS));
        let patience = DEAD_AFTER + per_byte * self.bytes_before_check;
        !self.check_unanswered || now < self.heard_at.max(self.checked_at) + patience
    }

    /// Before requests, so that a link which has lain idle is checked as soon as it is used.
    pub fn ask_if_due(&mut self, now: Instant) {
        if now >= self.checked_at + CHECK_EVERY {
            self.ask(now);
        }
    }

    /// Sends a health check, unless one is under way.
    pub fn ask(&mut self, now: Instant) {
        if !self.check_unanswered {
            put_command(&mut self.output, &[b"INFO", b"skein", b"FOLLOW"]);
            (self.checked_at, self.check_unanswered) = (now, true);
            self.bytes_before_check = std::mem::take(&mut self.bytes_after_check);
        }
    }
}

fn moved(bytes: io::Result<usize>) -> io::Result<()> {
    if bytes? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Connection;
    use crate::dialer::Dialer;
    use crate::fake_cluster::{FakeCluster, Health, Response};

    #[tokio::test]
    async fn after_one_check_it_hears_unasked_that_its_node_has_given_way() {
        let cluster = FakeCluster::start(1, |_, _, _| Response::Withhold).unwrap();
        let (connection, status) = Dialer::default().ask(&cluster.address(0), None).await.unwrap();
        let mut link = Link::new(Found { connection, status }, Instant::now());
        link.ask(Instant::now());
        let mut until = async |is_done: fn(&Link) -> bool| {
            while !is_done(&link) {
                tokio::time::timeout(Duration::from_secs(60), link.transfer()).await.unwrap().unwrap();
                assert!(link.next_reply().unwrap().is_none());
            }
        };
        until(|link| !link.check_unanswered).await;
        cluster.set(0, Health::GivingWay(1));
        until(|link| !link.status.leads).await;
        assert_eq!(link.status.leader, Some(cluster.address(1)));
    }

    #[tokio::test]
    async fn a_check_behind_a_large_request_gets_time_for_its_upload() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        for (request_bytes, alive_s) in [(100, 1), (7 << 20, 60)] {
            let status = NodeStatus::of(&Reply::String("skein_role:leader\nskein_ballot:1".into())).unwrap();
            let start = Instant::now();
            let mut link =
                Link::new(Found { connection: Connection::open(&address).await.unwrap(), status }, start);
            link.queue(0, &vec![0; request_bytes], false, Database::ZERO);
            let mut is_alive = |seconds| link.check(start + CHECK_EVERY + Duration::from_secs(seconds), 0);
            assert_eq!([0, alive_s, 3 * alive_s].map(&mut is_alive), [true, true, false]);
        }
    }
}

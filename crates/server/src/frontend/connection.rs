//! One client's connection.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_commands::{RequestId, Session};
use skein_data::Answer;
use skein_protocol::Refusal;

use super::eviction::Activity;
use super::memory::Reservation;
use super::newcomers::Permit;
use super::open_walk::OpenWalk;
use super::tokenless::TokenlessWrites;
use crate::net::socket::Socket;

/// The most bytes that are buffered between a session and its socket, in either direction. Beyond this the session's
/// own limits apply, and stop the reading.
pub(super) const IN_TRANSIT_BYTES: usize = 1 << 20;

/// A connection that needs more work than this at once is busy.
pub(super) const QUIET_BYTES: usize = 16 << 10;

/// Encoding an answer counts as this many times its size. Most of it is only copied, but a scan's names are matched
/// against a pattern.
pub(super) const ANSWER_FACTOR: usize = 4;

/// No more spare room than this is charged, so that a client within its session's limits does not overrun the budget by
/// itself. The budget has room for very few that are so large.
const MAX_SPARE_BYTES: usize = 64 << 20;

pub(super) struct Client {
    pub socket: Socket,
    pub session: Session,
    pub activity: Activity,
    pub reservation: Reservation,
    /// Large answers that the session has not encoded yet.
    pub answers: VecDeque<(RequestId, Answer)>,
    pub answer_bytes: usize,
    /// The walks that have got a page, until the session asks for the next or does not.
    pub walks: Vec<(RequestId, Box<OpenWalk>)>,
    pub delayed_input_bytes: usize,
    pub input_ended: bool,
    /// Whether it is queued in `to_poll`, and in `to_flush`.
    pub polling: bool,
    pub flushing: bool,
    pub is_busy: bool,
    /// When it last got `REFUSED`.
    pub refused_us: Option<u64>,
    /// Set once it is to be closed because the node is not ready. That happens as soon as it is idle.
    pub close_by_us: Option<u64>,
    pub tokenless: TokenlessWrites,
    /// Held until it is first served.
    pub permit: Option<Permit>,
    /// It has made no request of the replica yet, or only such as were refused for overload.
    pub is_new: bool,
    pub _counted: Arc<()>,
}

impl Client {
    pub fn wants_to_read(&self) -> bool {
        self.socket.readable
            && !self.input_ended
            && self.session.wants_input()
            && self.delayed_input_bytes < IN_TRANSIT_BYTES
    }

    /// Whether there is output that waits for nothing but the socket.
    pub fn has_reply(&self) -> bool {
        self.socket.backlog_bytes() > 0
            || !(self.session.output().is_empty() || self.session.output_can_wait())
    }

    pub fn is_idle(&self) -> bool {
        let in_transit_bytes = self.delayed_input_bytes + self.socket.backlog_bytes();
        self.session.is_idle() && in_transit_bytes == 0 && !self.wants_to_read()
    }

    pub fn is_done(&self, node_is_stopping: bool) -> bool {
        (self.session.is_closing() || ((node_is_stopping || self.close_by_us.is_some()) && self.is_idle()))
            && self.session.output().len() + self.socket.backlog_bytes() == 0
    }

    pub fn end_input(&mut self) {
        self.input_ended = true;
        self.session.end_input();
    }

    pub fn held_bytes(&self) -> usize {
        self.session.buffered_bytes() + self.answer_bytes
    }

    /// What it counts as in the [budget](super::memory). Buffers are often far larger than their contents.
    pub fn memory_bytes(&self) -> usize {
        let spare_bytes = self.session.spare_bytes() + self.socket.spare_bytes();
        self.held_bytes() + self.socket.backlog_bytes() + spare_bytes.min(MAX_SPARE_BYTES)
    }

    /// Whether it has unread input, or holds more requests and replies than a quiet connection does.
    pub fn has_backlog(&self) -> bool {
        self.socket.readable || self.held_bytes() >= QUIET_BYTES
    }

    /// Lets the session encode large answers, until the budget is used up.
    pub fn write_answers(&mut self, budget_bytes: &mut isize) {
        while let Some((request_id, answer)) = self.answers.pop_front_if(|_| *budget_bytes > 0) {
            let bytes = answer.size_bytes();
            self.answer_bytes -= bytes;
            *budget_bytes -= (ANSWER_FACTOR * bytes) as isize;
            self.session.complete(request_id, Ok::<_, Refusal>(answer));
        }
    }

    pub fn take_input(&mut self, bytes: &[u8]) {
        if bytes.is_empty() { self.session.end_input() } else { self.session.receive(bytes) }
    }
}

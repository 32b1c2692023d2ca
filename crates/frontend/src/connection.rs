//! One client's connection.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use skein_commands::{ClientRow, RequestId, Session};
use skein_data::{Answer, Warm};
use skein_protocol::Refusal;

use crate::eviction::Activity;
use crate::host::Permit;
use crate::memory::Reservation;
use crate::open_wait::OpenWait;
use crate::open_walk::OpenWalk;
use crate::read_ahead::{Chunk, ReadAhead};
use crate::socket::Socket;
use crate::stamps::Stamps;
use crate::tokenless::TokenlessWrites;

/// The most output that is buffered between a session and its socket. Beyond this the session's own limits apply.
pub(crate) const IN_TRANSIT_BYTES: usize = 1 << 20;

/// A connection that needs more work than this at once is busy.
pub(crate) const QUIET_BYTES: usize = 16 << 10;

/// Encoding an answer counts as this many times its size. Most of it is only copied, but a scan's names are matched
/// against a pattern.
pub(crate) const ANSWER_FACTOR: usize = 4;

/// No more spare room than this is charged, so that a client within its session's limits does not overrun the budget by
/// itself. The budget has room for very few that are so large.
const MAX_SPARE_BYTES: usize = 64 << 20;

/// A new connection.
pub struct Accepted<S> {
    /// It must know of a close that came before its first poll.
    pub socket: S,
    /// A new one.
    pub session: Session,
    /// Unique on this node.
    pub serial: u64,
    /// A time before the connection reached this machine.
    pub opened_us: u64,
    /// The other end may be a proxy that goes on acknowledging for a client that it has lost. See [`crate::stamps`].
    pub is_behind_proxy: bool,
    /// Held until it is first served.
    pub permit: Permit,
    /// Held until it is closed.
    pub counted: Arc<()>,
}

pub(crate) struct Client<S> {
    pub socket: S,
    /// Distinguishes it from a later connection that reuses its key.
    pub serial: u64,
    pub session: Session,
    pub activity: Activity,
    pub reservation: Reservation,
    /// Large answers that the session has not encoded yet.
    pub answers: VecDeque<(RequestId, Answer)>,
    pub answer_bytes: usize,
    /// The walks that have got a page, until the session asks for the next or does not.
    pub walks: Vec<(RequestId, Box<OpenWalk>)>,
    /// Set from a command's first wait until its reply.
    pub wait: Option<Box<OpenWait>>,
    read_ahead: ReadAhead,
    stamps: Stamps,
    is_behind_proxy: bool,
    opened_us: u64,
    /// What the injected delay still holds.
    pub delayed_output_bytes: usize,
    pub input_ended: bool,
    /// It gets no further message, and is about to be closed.
    pub has_missed_messages: bool,
    /// Whether it is queued in `to_poll`, and in `to_flush`.
    pub polling: bool,
    pub flushing: bool,
    pub is_busy: bool,
    /// It is listed among those that [wait patiently](Self::waits_patiently).
    pub is_patient: bool,
    is_probed: bool,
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

impl<S: Socket> Client<S> {
    pub fn new(accepted: Accepted<S>, activity: Activity, reservation: Reservation) -> Self {
        let Accepted { socket, session, serial, opened_us, is_behind_proxy, permit, counted } = accepted;
        Self {
            socket,
            serial,
            session,
            activity,
            reservation,
            answers: VecDeque::new(),
            answer_bytes: 0,
            walks: Vec::new(),
            wait: None,
            read_ahead: ReadAhead::default(),
            stamps: Stamps::new(opened_us),
            is_behind_proxy,
            opened_us,
            delayed_output_bytes: 0,
            input_ended: false,
            has_missed_messages: false,
            polling: false,
            flushing: false,
            is_busy: false,
            is_patient: false,
            is_probed: false,
            refused_us: None,
            close_by_us: None,
            tokenless: TokenlessWrites::default(),
            permit: Some(permit),
            is_new: true,
            _counted: counted,
        }
    }

    /// Warms all of it, but nothing that it points to.
    pub fn warm(&self) {
        Warm::ToWrite.whole(self);
    }

    /// Warms what its next turn will use, `depth` pointers away from its fields, up to 1.
    pub fn warm_for_input(&self, depth: usize) {
        self.read_ahead.warm(depth);
        if depth == 0 && (self.socket.is_readable() || self.read_ahead.size_bytes() > 0) {
            self.session.warm_for_input();
        }
    }

    /// Its socket has had the events of all that came before `polled_us`.
    pub fn on_polled(&mut self, polled_us: u64) {
        if !self.socket.is_readable() {
            self.stamps.on_empty(polled_us);
        }
    }

    fn wants_to_read(&self) -> bool {
        let has_room = || {
            let least_bytes = usize::from(self.session.wants_input());
            let spare_bytes =
                if self.session.awaits_login() { 0 } else { self.reservation.read_ahead_bytes() };
            self.read_ahead.size_bytes() < spare_bytes.max(least_bytes)
        };
        self.socket.is_readable() && !self.input_ended && has_room()
    }

    /// Whether [`Client::read`] would do anything.
    pub fn has_input(&self, now_us: u64) -> bool {
        self.wants_to_read() || (self.read_ahead.has_due(now_us) && self.session.wants_input())
    }

    /// Reads once, if there is room, and returns how much that gave. The session must not get it before `due_us`.
    pub fn read(
        &mut self,
        (most_bytes, buffer): (usize, &mut [u8]),
        due_us: Option<u64>,
        clock: impl FnOnce() -> u64,
    ) -> io::Result<Option<usize>> {
        if !self.wants_to_read() {
            if self.socket.is_readable() {
                self.stamps.on_held_back();
            }
            return Ok(None);
        }
        let earlier_bytes = self.socket.received_bytes();
        let bytes = self.socket.read_up_to(most_bytes, buffer)?;
        let stamp_us = self.stamps.on_read(self.socket.received_bytes() - earlier_bytes, clock);
        self.input_ended = bytes.is_none();
        let bytes = bytes.unwrap_or_default();
        if bytes.is_empty() && !self.input_ended {
            return Ok(None);
        }
        if due_us.is_none() && self.read_ahead.size_bytes() == 0 && self.session.wants_input() {
            self.take_input(bytes, stamp_us);
        } else {
            self.read_ahead.push(Chunk { bytes: bytes.into(), stamp_us, due_us: due_us.unwrap_or(0) });
        }
        Ok(Some(bytes.len()))
    }

    /// Gives the session what has been read ahead, as far as it has room.
    pub fn feed_session(&mut self, now_us: u64) {
        while self.session.wants_input()
            && let Some(Chunk { bytes, stamp_us, .. }) = self.read_ahead.pop_due(now_us)
        {
            self.take_input(&bytes, stamp_us);
        }
    }

    fn take_input(&mut self, bytes: &[u8], stamp_us: u64) {
        self.session.set_stamp(stamp_us);
        if bytes.is_empty() { self.session.end_input() } else { self.session.receive(bytes) }
    }

    /// Must be called before output is written.
    pub fn on_reply(&mut self, now_us: u64) {
        let has_more =
            self.session.has_commands() || self.read_ahead.size_bytes() > 0 || self.socket.is_readable();
        let may_renew = has_more && !self.is_behind_proxy;
        self.stamps.on_reply(now_us, || may_renew.then(|| self.socket.progress())?);
    }

    /// When output was last written.
    pub fn replied_us(&self) -> u64 {
        self.stamps.replied_us
    }

    /// Whether it has commands that wait through faults. A blocked one needs no contact, since it gets a new stamp when it wakes.
    pub fn waits_patiently(&self) -> bool {
        let sleeps = || self.wait.as_ref().is_some_and(|wait| wait.request.is_some());
        self.session.patience.applies()
            && self.session.has_commands()
            && (!sleeps() || self.session.has_queued_commands())
    }

    /// Turns keepalives on or off, and notes their answers. `now_us` must have been read before.
    pub fn keep_in_contact(&mut self, is_on: bool, now_us: u64) {
        if std::mem::replace(&mut self.is_probed, is_on) != is_on {
            self.socket.set_probing(is_on);
        }
        if is_on
            && !self.is_behind_proxy
            && let Some(silent_us) = self.socket.silent_us()
        {
            self.stamps.on_contact(now_us.saturating_sub(silent_us));
        }
    }

    pub fn row(&self, now_us: u64) -> ClientRow {
        let [age_s, idle_s] =
            [self.opened_us, self.stamps.replied_us].map(|at_us| now_us.saturating_sub(at_us) / 1_000_000);
        ClientRow {
            addresses: self.socket.addresses(),
            age_s,
            idle_s,
            memory_bytes: self.memory_bytes(),
            session: self.session.row(),
        }
    }

    pub fn has_gone(&self) -> bool {
        self.input_ended || self.socket.has_hung_up()
    }

    /// A time at which it had not closed, unless that close has been read.
    pub fn open_us(&self) -> u64 {
        self.stamps.next_us()
    }

    /// The renewed stamp of a write, unless that [must not start](Stamps::may_start).
    pub fn stamp_to_start_us(&mut self, stamp_us: u64, now_us: u64) -> Option<u64> {
        if self.socket.has_hung_up() {
            self.stamps.on_closed();
        }
        let stamp_us =
            self.stamps.renew(stamp_us, self.read_ahead.size_bytes(), now_us, || self.socket.progress());
        self.stamps.may_start(stamp_us, now_us).then_some(stamp_us)
    }

    /// The bytes on their way out that the kernel does not have yet.
    pub fn backlog_bytes(&self) -> usize {
        self.socket.backlog_bytes() + self.delayed_output_bytes
    }

    pub fn is_idle(&self) -> bool {
        let in_transit_bytes = self.read_ahead.size_bytes() + self.backlog_bytes();
        self.session.is_idle() && in_transit_bytes == 0 && !self.wants_to_read()
    }

    pub fn is_done(&self, node_is_stopping: bool) -> bool {
        (self.session.is_closing() || ((node_is_stopping || self.close_by_us.is_some()) && self.is_idle()))
            && self.session.output().len() + self.backlog_bytes() == 0
    }

    /// The node runs no more than the session already has.
    pub fn end_input(&mut self) {
        self.read_ahead = ReadAhead::default();
        self.input_ended = true;
        self.session.end_input();
    }

    /// The same, unless that would cut off a pipeline whose first writes may have been applied. The rest of those are then read and
    /// refused, so that its client learns every outcome, and no library sends it all again.
    pub fn wind_down(&mut self, now_us: u64) {
        let is_held_back =
            self.read_ahead.has_due(now_us) || (self.socket.is_readable() && !self.session.wants_input());
        if is_held_back && self.tokenless.could_be_repeated() {
            self.tokenless.end();
            self.session.refuse_writes("this node is stopping");
        } else {
            self.end_input();
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.read_ahead.size_bytes() + self.session.buffered_bytes() + self.answer_bytes
    }

    /// What it counts as in the [budget](crate::memory). Buffers are often far larger than their contents.
    pub fn memory_bytes(&self) -> usize {
        let spare_bytes = self.session.spare_bytes() + self.socket.spare_bytes();
        self.held_bytes() + self.backlog_bytes() + spare_bytes.min(MAX_SPARE_BYTES)
    }

    /// Whether it has unread input, or holds more requests and replies than a quiet connection does.
    pub fn has_backlog(&self) -> bool {
        self.socket.is_readable() || self.held_bytes() >= QUIET_BYTES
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
}

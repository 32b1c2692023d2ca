//! A connection's writes without a token. Such a write is applied as often as it is sent, and whenever it is.
//!
//! - Libraries resend what a lost connection has left unanswered, and some of them the whole pipeline. So the node does not
//!   hang up by choice while that could repeat a write.
//! - Input that meets a closed socket resets the connection, and the client may lose replies that it has yet to read. So a
//!   socket **lingers** after the node has hung up on it: it sends no more, but stays open.
//! - A client that gives up closes its connection, and goes on elsewhere. What it has left behind must not run later, and
//!   overwrite what it has written since. Nothing tells such a connection from one that is half closed, but its silence.
//! - A close cannot pass the input that waits for room in this node's receive buffer. So a silent connection with much unread
//!   input is **in doubt**, and starts no such write. Its next reply is a **probe**, since a closed socket answers data with a reset.
//! - The network may lose the close and the reset. So a client that is **unheard** for a second must acknowledge its next reply before
//!   its later requests start. Until there is a reply, the time that its input has waited in the kernel counts against a write's time limit.
//! - New input hides the age of the old, and may be what a closed socket still had to resend. So a connection whose input may have
//!   been **held up** for two seconds is in doubt however lately it was heard, and until its probe is acknowledged.
//! - A script has no reply to probe with until it ends. So its time limit begins a second after its first run, at the latest.

use std::os::fd::AsFd;
use std::time::Duration;

use crate::net::tcp_state;

/// A closed connection that has been silent both ways for this long is **abandoned**.
const SILENCE: Duration = Duration::from_secs(1);

/// Input that may have waited this long, for the node or for an earlier request, has been held up.
pub(super) const HELD_UP_US: u64 = 2_000_000;

/// A script may take this long before the time limit of its write begins.
pub(super) const SCRIPT_US: u64 = 1_000_000;

/// A receive buffer may be full with this much unread input. No system's first window is smaller.
const FULL_BYTES: u64 = 8 << 10;

/// How long a probe waits for a reset.
pub(super) const PROBE: Duration = Duration::from_millis(250);

/// The kernel is asked about a connection at most this often.
const CHECK_US: u64 = 250_000;

/// A connection that is not idle for this long after a write is taken to be shared, and no longer in that write's pipeline.
const PIPELINE_US: u64 = 10_000_000;

/// A socket lingers until the reply to its last such write has had this long to be read.
const LINGER_US: u64 = 500_000;

#[derive(Default)]
pub(super) struct TokenlessWrites {
    in_flight: usize,
    /// When the last one that was not refused ended, unless the connection has been idle since.
    answered_us: Option<u64>,
    linger_until_us: u64,
    is_abandoned: bool,
    doubt: Option<Doubt>,
    /// Its doubt lasts until the probe is acknowledged.
    was_held_up: bool,
    /// When the turn of the last read began, and how much it took, until the connection is next watched.
    read: Option<(u64, usize)>,
    unheard: Option<Unheard>,
    check_us: u64,
}

#[derive(Clone, Copy, Default)]
struct Unheard {
    /// If its input has waited in the kernel, a write counts as taken up by then.
    taken_up_us: Option<u64>,
    /// Set by the first reply. A client that has no room for it sends no acknowledgment, and is waited for only until then.
    probed_until_us: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Doubt {
    Unprobed,
    Probed { until_us: u64 },
}

impl TokenlessWrites {
    pub fn on_started(&mut self) {
        self.in_flight += 1;
    }

    pub fn on_ended(&mut self, is_refused: bool, now_us: u64) {
        self.in_flight -= 1;
        if !is_refused {
            self.answered_us = Some(now_us);
        }
    }

    /// All replies have been given to the kernel.
    pub fn on_idle(&mut self, now_us: u64) {
        if self.answered_us.take().is_some() {
            self.linger_until_us = now_us + LINGER_US;
        }
    }

    pub fn linger_until_us(&self) -> u64 {
        self.linger_until_us
    }

    /// Whether hanging up could make the client send a write again that has been applied, or may still be.
    pub fn could_be_repeated(&self) -> bool {
        self.in_flight > 0 || self.answered_us.is_some()
    }

    /// Returns whether the node may stop reading, and close the connection once it has answered what it has read. If so, it
    /// starts no more of these writes, because the rest of their pipeline may stay unread.
    pub fn try_to_end(&mut self, now_us: u64) -> bool {
        let may_end =
            self.in_flight == 0 && self.answered_us.is_none_or(|at_us| now_us >= at_us + PIPELINE_US);
        self.is_abandoned |= may_end;
        may_end
    }

    /// Must be called before the connection is read or written, because a reply ends its silence.
    pub fn watch(&mut self, socket: &impl AsFd, now_us: u64) {
        if matches!(self.doubt, Some(Doubt::Probed { until_us }) if now_us >= until_us)
            && !(self.was_held_up && tcp_state::ages(socket).is_some_and(|ages| ages.awaits_ack))
        {
            (self.doubt, self.was_held_up) = (None, false);
            self.is_abandoned |= tcp_state::is_closed(socket);
        }
        // A pause may have come just before that read, which has let more input in and so ended the silence.
        if let Some((turn_us, bytes)) = self.read.take()
            && now_us >= turn_us + SILENCE.as_micros() as u64
            && bytes as u64 + tcp_state::unread_bytes(socket) >= FULL_BYTES
        {
            self.doubt = Some(Doubt::Unprobed);
        }
        self.listen(socket, now_us);
        if now_us < self.check_us {
            return;
        }
        self.check_us = now_us + CHECK_US;
        // In this order, so that input which arrives in between does not look old.
        let unread_bytes = tcp_state::unread_bytes(socket);
        let Some(ages) = tcp_state::ages(socket) else { return };
        if let Some(beyond) = ages.heard.checked_sub(SILENCE) {
            let unheard = self.unheard.get_or_insert_default();
            if unread_bytes > 0 {
                unheard.taken_up_us = Some(now_us.saturating_sub(beyond.as_micros() as u64));
            }
        }
        if ages.silence >= SILENCE {
            self.is_abandoned |= tcp_state::is_closed(socket);
            if !self.is_abandoned && unread_bytes >= FULL_BYTES {
                self.doubt = Some(Doubt::Unprobed);
            }
        }
    }

    /// Finds out whether an unheard client has answered.
    fn listen(&mut self, socket: &impl AsFd, now_us: u64) {
        let Some(Unheard { probed_until_us, .. }) = self.unheard else { return };
        let Some(ages) = tcp_state::ages(socket) else { return };
        // Input alone does not answer a probe, since a closed socket goes on resending it.
        if probed_until_us.is_some() && ages.awaits_ack {
            return;
        }
        if ages.heard < SILENCE || probed_until_us.is_some_and(|until_us| now_us >= until_us) {
            self.unheard = None;
            self.is_abandoned |= ages.input >= SILENCE && tcp_state::is_closed(socket);
        }
    }

    pub fn on_held_up(&mut self) {
        (self.doubt, self.was_held_up) = (Some(Doubt::Unprobed), true);
    }

    /// A new connection may have waited to be accepted.
    pub fn on_adopted(&mut self, socket: &impl AsFd) {
        let is_old = tcp_state::ages(socket).is_some_and(|ages| ages.output.as_micros() >= HELD_UP_US.into());
        if is_old && tcp_state::unread_bytes(socket) > 0 {
            self.on_held_up();
        }
    }

    /// Input was read in the turn that began at `turn_us`. The connection must be watched again before that turn ends.
    pub fn on_read(&mut self, turn_us: u64, bytes: usize) {
        self.read = Some((turn_us, bytes));
    }

    /// A reply is being written. Returns whether it is a probe, and the connection must then be watched again after [`PROBE`].
    pub fn on_reply(&mut self, now_us: u64) -> bool {
        let until_us = now_us + PROBE.as_micros() as u64;
        let mut is_probe = self.doubt == Some(Doubt::Unprobed);
        if is_probe {
            self.doubt = Some(Doubt::Probed { until_us });
        }
        if let Some(Unheard { probed_until_us: unprobed @ None, .. }) = &mut self.unheard {
            (*unprobed, is_probe) = (Some(until_us), true);
        }
        if is_probe {
            // The silence goes on if the client does not read, and it may be waiting for its input to be taken.
            self.check_us = now_us + SILENCE.as_micros() as u64;
        }
        is_probe
    }

    /// Whether the connection's requests should wait for a probe. Without a reply there is none, until a refusal makes one.
    pub fn awaits_probe(&self, has_reply: bool) -> bool {
        self.doubt.is_some_and(|doubt| has_reply || doubt != Doubt::Unprobed)
            || self.unheard.is_some_and(|unheard| has_reply || unheard.probed_until_us.is_some())
    }

    /// When the time limit begins for one that its session gave out at `arrived_us`.
    pub fn taken_up_us(&self, arrived_us: u64) -> u64 {
        self.unheard.and_then(|unheard| unheard.taken_up_us).map_or(arrived_us, |at_us| at_us.min(arrived_us))
    }

    /// Whether another may be started.
    pub fn may_start(&self) -> bool {
        !self.is_abandoned && self.doubt.is_none()
    }
}

//! A proven bound on the age of each command.
//!
//! A client that gives up closes its connection, and goes on elsewhere. A write that it has left behind must not overwrite
//! its later ones, and the node may never learn of the close. So every command has a **stamp**: a time at which its client
//! had not closed. The [deadline](skein_data::WriteDeadline) of a write without a token is [`MAX_AGE_US`] after its stamp.
//!
//! 1. **Arrival.** Input is stamped with the last time at which its socket was known to be empty.
//! 2. **Back-pressure.** While the node does not read, input grows old in the sender's buffers. So stamps stand still for
//!    that time, and lag by it until the node has kept up for a second.
//! 3. **Later input.** A close follows all input. So while replies flow, the commands that wait share the stamp of the newest input.
//!    This keeps a connection that many callers share from being refused for the length of its queue.
//! 4. **Renewal.** A closed socket acknowledges no data. So an acknowledged reply advances the stamps of the commands that
//!    wait, to the time at which it was sent. This lets a long pipeline finish. But:
//!    - A socket that is half closed, or closed only by TLS, does acknowledge. Its close arrives like input, so no stamp is
//!      renewed past that of the next unread byte.
//!    - A **bulk load** may have more input than a node can hold. It is renewed until a close is seen.
//!    - A command that has waited for [`MAX_AGE_US`] while no reply went out is never renewed. That is when clients give up.
//!    - A proxy acknowledges for a client that it has lost, unless it is set up to close then. So nothing is renewed on a node
//!      that is [told of such a proxy](crate::Accepted::is_behind_proxy).
//! 5. **Contact.** A request that waits through an outage has no replies. There an answered keepalive stands in for an acknowledged
//!    reply, but only as far as the input has been read to its end. A gap of [`MAX_AGE_US`] ends that, as a pause in the replies does.
//!
//! Evidence that is missing or late can only cause a refusal. `journal/stamps.md` has the proof and its limits, and
//! `journal/progress-not-age.md` the reason for rule 4.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

pub use skein_data::MAX_AGE_US;

use crate::socket::Progress;

/// Up to this age a stamp leaves a write ample time.
const FRESH_US: u64 = MAX_AGE_US / 2;

/// A receive buffer may be full with this much unread input. No system's first window is smaller.
const FULL_BYTES: u64 = 8 << 10;

/// A shorter wait for a read is not told from the time between two polls.
const STALL_US: u64 = 1_000_000;

/// How long a sender gets to empty its buffers once the node reads again.
const SETTLE_US: u64 = 1_000_000;

/// A load that is this far ahead of the node may have more input than that can hold.
pub(crate) const BULK_BYTES: usize = 1 << 20;

/// Replies are noted at most this often, since that takes system calls.
const SAMPLE_US: u64 = 50_000;

/// The stamps of one connection.
pub(crate) struct Stamps {
    /// The stamp of the next unread byte.
    next_us: u64,
    /// That of the last byte which was read.
    newest_us: u64,
    /// When the socket was last known to be empty.
    empty_us: u64,
    /// What has been read since the sender last had nothing waiting.
    backlog_bytes: u64,
    /// The node has chosen not to read, since its last read.
    is_held_back: bool,
    lag: Option<Lag>,
    is_closed: bool,
    /// How far the streams had come just after each time, before a reply was written.
    samples: VecDeque<(u64, Progress)>,
    /// The last time at which the client's socket is known to have existed.
    alive_us: u64,
    pub replied_us: u64,
    /// The last reply or contact.
    active_us: u64,
    /// When those last began again after [`MAX_AGE_US`] without any.
    resumed_us: u64,
}

/// How much older input may be than its arrival says.
#[derive(Clone, Copy)]
struct Lag {
    by_us: u64,
    until_us: u64,
}

impl Stamps {
    /// For a connection that did not exist before `opened_us`.
    pub fn new(opened_us: u64) -> Self {
        Self {
            next_us: opened_us,
            newest_us: 0,
            empty_us: opened_us,
            backlog_bytes: 0,
            is_held_back: false,
            lag: None,
            is_closed: false,
            samples: VecDeque::new(),
            alive_us: 0,
            replied_us: opened_us,
            active_us: opened_us,
            resumed_us: 0,
        }
    }

    /// At `at_us` or later, the socket held neither input nor a close.
    pub fn on_empty(&mut self, at_us: u64) {
        self.empty_us = self.empty_us.max(at_us);
        self.lag.take_if(|lag| at_us >= lag.until_us);
        if self.lag.is_none() {
            self.backlog_bytes = 0;
        }
        let lag_us = self.lag.map_or(0, |lag| lag.by_us);
        self.next_us = self.next_us.max(at_us.saturating_sub(lag_us));
    }

    /// The stamp of the next unread byte.
    pub fn next_us(&self) -> u64 {
        self.next_us
    }

    /// There is input, and the node has no room for it.
    pub fn on_held_back(&mut self) {
        self.is_held_back = true;
    }

    /// Returns the stamp of the bytes of one read. The clock must be read *after* that, or a pause before it would go unseen.
    pub fn on_read(&mut self, bytes: u64, clock: impl FnOnce() -> u64) -> u64 {
        self.backlog_bytes += bytes;
        if bytes > 0 {
            self.newest_us = self.next_us;
        }
        let was_held_back = std::mem::take(&mut self.is_held_back);
        if self.backlog_bytes >= FULL_BYTES {
            let now_us = clock();
            if was_held_back || now_us >= self.empty_us + STALL_US {
                self.lag =
                    Some(Lag { by_us: now_us.saturating_sub(self.next_us), until_us: now_us + SETTLE_US });
            }
        }
        self.next_us
    }

    /// The client has closed its side, whether or not all input before that has been read.
    pub fn on_closed(&mut self) {
        self.is_closed = true;
    }

    /// Output is about to be written. `progress` need not tell anything if no further command waits.
    pub fn on_reply(&mut self, now_us: u64, progress: impl FnOnce() -> Option<Progress>) {
        self.note_activity(now_us);
        self.replied_us = now_us;
        while self.samples.pop_front_if(|(at_us, _)| now_us >= *at_us + MAX_AGE_US).is_some() {}
        if self.samples.back().is_none_or(|(at_us, _)| now_us >= at_us + SAMPLE_US) {
            self.samples.extend(progress().map(|progress| (now_us, progress)));
        }
    }

    /// The client's kernel was heard from at `at_us`.
    pub fn on_contact(&mut self, at_us: u64) {
        let open_us = at_us.min(self.next_us);
        self.note_activity(open_us);
        self.alive_us = self.alive_us.max(open_us);
    }

    fn note_activity(&mut self, at_us: u64) {
        if at_us >= self.active_us + MAX_AGE_US {
            self.resumed_us = at_us;
        }
        self.active_us = self.active_us.max(at_us);
    }

    /// The latest stamp that can be proven for a command. `waiting_bytes` have been read ahead. The kernel is asked only if
    /// the command would otherwise not be fresh.
    pub fn renew(
        &mut self,
        stamp_us: u64,
        waiting_bytes: usize,
        now_us: u64,
        progress: impl FnOnce() -> Option<Progress>,
    ) -> u64 {
        if self.resumed_us >= stamp_us + MAX_AGE_US {
            return stamp_us;
        }
        let is_answering = now_us < self.replied_us + MAX_AGE_US;
        let stamp_us = if is_answering { stamp_us.max(self.newest_us) } else { stamp_us };
        let is_bulk_load =
            !self.is_closed && self.backlog_bytes.max(waiting_bytes as u64) >= BULK_BYTES as u64;
        if now_us >= stamp_us.max(self.alive_us) + FRESH_US
            && let Some(now) = progress()
        {
            // Many loaders write everything before they read, and so run out of room for replies. A socket that is closed
            // with unread data is reset at once, and sends no more. So then new input says as much as an acknowledgment.
            let input_counts = is_bulk_load && now.acked == now.transmitted && now.transmitted < now.written;
            let is_answered = |then: &Progress| {
                now.acked > then.transmitted || (input_counts && now.arrived > then.arrived)
            };
            let latest = self.samples.iter().rfind(|(_, then)| is_answered(then));
            self.alive_us = self.alive_us.max(latest.map_or(0, |&(at_us, _)| at_us));
        }
        let open_us = if is_bulk_load { self.alive_us } else { self.alive_us.min(self.next_us) };
        stamp_us.max(open_us)
    }

    /// Whether a write with this stamp may start. A client that has closed has probably given up, so its write must be fresh.
    pub fn may_start(&self, stamp_us: u64, now_us: u64) -> bool {
        now_us < stamp_us + if self.is_closed { FRESH_US } else { MAX_AGE_US }
    }
}

//! A connection's writes without a token. Such a write is applied as often as it is sent.
//!
//! - Libraries resend what a lost connection has left unanswered, and some of them the whole pipeline. So the node does not
//!   hang up by choice while that could repeat a write.
//! - Input that meets a closed socket resets the connection, and the client may lose replies that it has yet to read. So a
//!   socket **lingers** after the node has hung up on it: it sends no more, but stays open.

/// A connection that is not idle for this long after a write is taken to be shared, and no longer in that write's pipeline.
const PIPELINE_US: u64 = 10_000_000;

/// A socket lingers until the reply to its last such write has had this long to be read.
const LINGER_US: u64 = 500_000;

#[derive(Default)]
pub(crate) struct TokenlessWrites {
    in_flight: usize,
    /// When the last one that was not refused ended, unless the connection has been idle since.
    answered_us: Option<u64>,
    linger_until_us: u64,
    /// The node is about to hang up.
    has_ended: bool,
}

impl TokenlessWrites {
    pub fn on_started(&mut self) {
        self.in_flight += 1;
    }

    pub fn on_ended(&mut self, has_no_effect: bool, now_us: u64) {
        self.in_flight -= 1;
        if !has_no_effect {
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
        self.has_ended |= may_end;
        may_end
    }

    pub fn end(&mut self) {
        self.has_ended = true;
    }

    /// Whether another may be started.
    pub fn may_start(&self) -> bool {
        !self.has_ended
    }
}

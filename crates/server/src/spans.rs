//! The spans of time over which a thread's load is judged.
//!
//! Long spans ride out a checkpoint. But a load that begins at once may be twice what the thread can take, and a backlog that has grown for
//! a whole span takes several to clear. So spans are short for a while after the thread has been idle. See `journal/opening.md`.

/// A thread with a lower load, in percent, is idle.
const IDLE_PERCENT: u64 = 10;

/// For so long afterwards, a span has only this part of its usual length.
const WATCHFUL_US: u64 = 100_000;
const PARTS: u64 = 5;

#[derive(Clone, Copy, Default)]
pub(crate) struct Spans {
    watchful_until_us: u64,
}

impl Spans {
    /// The least length of a span that would end now.
    pub fn length_us(self, usual_us: u64, now_us: u64) -> u64 {
        if now_us < self.watchful_until_us { usual_us / PARTS } else { usual_us }
    }

    /// A span with this load has ended.
    pub fn on_ended(&mut self, percent: u64, now_us: u64) {
        if percent < IDLE_PERCENT {
            self.watchful_until_us = now_us + WATCHFUL_US;
        }
    }
}

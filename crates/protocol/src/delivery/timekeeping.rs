//! The times that a leader fixes for each transaction: the [shard's time](crate::time::shard_clock), and which tokens are
//! kept.
//!
//! Two guarantees about tokens must hold whatever the clocks say. A token is kept for `keep_tokens_ms` of elapsed time
//! after its entry has committed, however long its transaction was in doubt. And once it is forgotten, every resend
//! with its `SENT` time is told so, which needs a lower bound on `SENT`, the **floor**, that never decreases. If the
//! floor followed a wall clock, a clock that was a day ahead would block every new token for a day.
//!
//! So tokens are dated by the **token clock**. It advances to a request's `SENT`, but not beyond the leader's wall
//! clock, and otherwise only by an occasional tick. A token's date is the later of its `SENT` and the token clock at
//! its delivery. The floor is the value that the token clock had `keep_tokens_ms` ago in the shard's time, and tokens
//! dated below it are forgotten. A sample is never above the date of a token that has yet to commit.
//!
//! Deletions are remembered for `WATCH` for some **periods**. A transaction is dated when it is proposed, and may take effect
//! much later. So a period ends only once it is in the committed log, and all transactions of earlier periods have ended there.
//! Whatever is delivered after a `WATCH`, by any leader, is then dated at most one period before it. A flush gets the earliest
//! date of the transactions whose ends are not logged yet. That keeps the rule, since it is in the log before those ends.

use std::collections::VecDeque;

use skein_data::{Level, ShardTime, TokenWindow};
use skein_format::TokenHistory;

use crate::Index;
use crate::context::Context;

/// A `SENT` that is further than this ahead of the leader's wall clock is refused, for its token would be kept until then.
/// It is far more than a wrong time zone or date makes.
const MAX_SENT_AHEAD_MS: u64 = 7 * 24 * 3_600_000;

/// The offset from Unix time changes only by this much or more, so that what is left of a lifetime does not jitter.
const OFFSET_STEP_US: u64 = 2_000;

/// A period ends after the shard's time has passed a multiple of this.
const PERIOD_MS: u64 = 10_000;

#[derive(Clone, Debug)]
pub(super) struct Timekeeper {
    window: TokenWindow,
    history: TokenHistory,
    /// The blocks with tokens that have yet to commit, each with the earliest of their dates.
    uncommitted: VecDeque<(Index, u64)>,
    /// When the period is due to end.
    period_end_ms: u64,
    /// The former owners of the shard's slots may have forgotten the tokens that were sent before this.
    inherited_floor_ms: u64,
}

/// The token clock at a transaction's delivery.
#[derive(Clone, Copy, Debug)]
pub(super) struct TokenDate {
    clock_ms: u64,
    /// How far it has advanced since the proposal.
    pub delay_ms: u64,
}

impl TokenDate {
    pub fn new(proposed: TokenWindow, delivered: TokenWindow) -> Self {
        Self {
            clock_ms: delivered.token_clock_ms,
            delay_ms: delivered.token_clock_ms - proposed.token_clock_ms,
        }
    }
}

impl Timekeeper {
    pub fn new(logged: TokenWindow, history: TokenHistory) -> Self {
        let window = TokenWindow { is_sent_in_future: false, ..logged };
        Self {
            window,
            history,
            uncommitted: VecDeque::new(),
            period_end_ms: end_of_period(logged.now_ms),
            inherited_floor_ms: 0,
        }
    }

    /// The time of the last window.
    pub fn last_time(&self) -> ShardTime {
        self.window.time()
    }

    pub fn raise_floor(&mut self, floor_ms: u64) {
        self.inherited_floor_ms = self.inherited_floor_ms.max(floor_ms);
    }

    /// The times for the next entry.
    pub fn window(&mut self, cx: &Context) -> TokenWindow {
        let Self { window, history, uncommitted, .. } = self;
        let (keep_ms, wall_ms) = (cx.keep_tokens_ms(), cx.wall_us / 1_000);
        window.now_ms = window.now_ms.max(time_us(cx) / 1_000);
        if (time_us(cx) as i64 - cx.wall_us as i64).abs_diff(window.offset_ms * 1_000) >= OFFSET_STEP_US {
            window.offset_ms = next_offset_ms(window.offset_ms, cx);
        }
        window.token_clock_ms += u64::from(history.is_due(window.now_ms, keep_ms));
        let wall_floor_ms = wall_ms.saturating_sub(keep_ms);
        let sample_ms = uncommitted.front().map_or(window.token_clock_ms, |&(_, date_ms)| date_ms);
        window.floor_ms =
            window.floor_ms.max(history.record(window.now_ms, sample_ms, keep_ms).min(wall_floor_ms));
        // The shard's time began at the Unix time, so it vouches for a new token while the wall clock is ahead.
        window.wall_floor_ms =
            wall_floor_ms.min(window.now_ms.saturating_sub(keep_ms)).max(self.inherited_floor_ms);
        *window
    }

    /// Begins the next period, if that is due and safe. `oldest` is the lowest period that has not ended in the committed log.
    pub fn advance_period(&mut self, oldest: u64) {
        if self.window.now_ms >= self.period_end_ms && oldest == self.window.period {
            self.window.period += 1;
            self.period_end_ms = end_of_period(self.window.now_ms);
        }
    }

    /// The times for a proposal, given its token's `SENT` if it has one.
    pub fn window_for(&mut self, sent_ms: Option<u64>, cx: &Context) -> TokenWindow {
        let (sent_ms, wall_ms) = (sent_ms.unwrap_or(0), cx.wall_us / 1_000);
        self.window.token_clock_ms = self.window.token_clock_ms.max(sent_ms.min(wall_ms));
        TokenWindow { is_sent_in_future: sent_ms > wall_ms + MAX_SENT_AHEAD_MS, ..self.window(cx) }
    }

    /// `window`, with the date for a token that is saved now.
    pub fn dating_token(&self, window: TokenWindow) -> TokenWindow {
        TokenWindow { token_clock_ms: self.window.token_clock_ms, ..window }
    }

    /// Records that the block `index` holds a token of this date. Reading the time can advance the token clock and sample it,
    /// so a token is dated only after that.
    pub fn on_token_logged(&mut self, index: Index, date: TokenDate) {
        debug_assert_eq!(date.clock_ms, self.window.token_clock_ms, "a sample may be above a token's date");
        if self.uncommitted.back().is_none_or(|&(last, _)| last < index) {
            self.uncommitted.push_back((index, date.clock_ms));
        }
    }

    pub fn on_committed(&mut self, commit: Index) {
        while self.uncommitted.pop_front_if(|(index, _)| *index <= commit).is_some() {}
    }
}

/// Unix deadlines end by the offset. So it stays as it is, also through a change of leader, until a majority's wall clocks have left it.
#[cold]
fn next_offset_ms(offset_ms: i64, cx: &Context) -> i64 {
    let unix_us = time_us(cx).saturating_add_signed(-offset_ms * 1_000);
    let agreed_us = match cx.settings.level >= Level::FIXES {
        true => cx.peer_clocks.agreed_us(unix_us, cx.clocks(), (cx.me.replica, cx.settings.majority())),
        false => cx.wall_us,
    };
    match agreed_us.abs_diff(unix_us) {
        ..OFFSET_STEP_US => offset_ms,
        _ => (time_us(cx) as i64 - agreed_us as i64 + 500).div_euclid(1_000),
    }
}

fn end_of_period(now_ms: u64) -> u64 {
    (now_ms / PERIOD_MS + 1) * PERIOD_MS
}

fn time_us(cx: &Context) -> u64 {
    cx.leaders_time().time_us
}

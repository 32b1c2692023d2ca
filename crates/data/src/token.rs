//! Tokens, which make a transaction safe to send again.
//!
//! A token is like another written key, with two differences: it is written however the transaction ends, and if it
//! already exists, its saved answer replaces every verdict.

use serde::{Deserialize, Serialize};

use crate::{Answer, Blob, Key, Record, Rejection, ShardTime, TokenRecord, Value, Verdict, Version};

/// A token, as it travels in a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Token {
    /// Its name, in [`Space::Token`](crate::Space::Token).
    pub key: Key,
    /// When the client first sent it, by the client's clock.
    pub sent_ms: Option<u64>,
    /// What the client wants.
    pub purpose: TokenUse,
}

/// What a transaction does with its token.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TokenUse {
    /// `ONCE`: run the steps unless the token is known, and save the answer.
    Once {
        /// A hash of the commands, to tell a resend from a misuse.
        fingerprint: u128,
    },
    /// `OUTCOME`: answer as the token's transaction was answered, or else close the token with a conflict.
    Outcome,
    /// As [`Once`](Self::Once), and the answer is saved [with a layout](Answer::WithLayout). It needs level 4.
    OnceWithLayout {
        /// The same as without.
        fingerprint: u128,
        /// How the answer becomes a reply. No shard looks into it.
        layout: Blob,
    },
}

impl TokenUse {
    /// `None` for `OUTCOME`.
    #[inline]
    pub fn fingerprint(&self) -> Option<u128> {
        match *self {
            Self::Once { fingerprint } | Self::OnceWithLayout { fingerprint, .. } => Some(fingerprint),
            Self::Outcome => None,
        }
    }
}

/// The time as a transaction sees it. The leader fixes it in the log, so that no replica reads a clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenWindow {
    /// The shard's time, in milliseconds.
    pub now_ms: u64,
    /// See [`ShardTime::offset_ms`].
    pub offset_ms: i64,
    /// The earliest date that a token saved now gets. It never goes back.
    pub token_clock_ms: u64,
    /// Tokens dated before this count as forgotten, whether or not the store has dropped them yet. It never goes back.
    pub floor_ms: u64,
    /// A token that was sent before this is too old by the leader's wall clock. It goes back if that clock does.
    pub wall_floor_ms: u64,
    /// The token's `SENT` is far ahead of the leader's wall clock.
    pub is_sent_in_future: bool,
    /// The number of the shard's current period, by which deletions are dated. No transaction that takes effect later has a
    /// period that is lower by more than one.
    pub period: u64,
}

impl TokenWindow {
    /// The time that steps see.
    pub fn time(self) -> ShardTime {
        ShardTime { now_ms: self.now_ms, offset_ms: self.offset_ms }
    }
}

impl Token {
    /// The verdict, if the token leaves nothing for the steps to decide. `stored` is the record under its key.
    pub(crate) fn verdict(&self, window: TokenWindow, stored: Option<Record>) -> Option<Verdict> {
        let kept = stored.filter(|record| record.deadline_ms >= Some(window.floor_ms));
        let kept = kept.map(|record| record.value).filter(|value| !self.is_newer_than(value));
        let answer = match (kept, self.purpose.fingerprint()) {
            (Some(Value::Token(saved)), _) if saved.answer == Answer::TokenExpired => saved.answer,
            (Some(Value::Token(saved)), Some(fingerprint))
                if saved.fingerprint.is_some_and(|saved| saved != fingerprint) =>
            {
                Answer::TokenMisused
            }
            // A resend knows its own layout, and its node may expect none.
            (Some(Value::Token(saved)), Some(_)) => saved.answer.without_layout(),
            (Some(Value::Token(saved)), None) => saved.answer,
            _ if self.sent_ms.is_some_and(|sent| sent < window.floor_ms.max(window.wall_floor_ms)) => {
                return Some(Verdict::TokenTooOld);
            }
            _ if window.is_sent_in_future => Answer::SentInFuture,
            (_, None) => return Some(Verdict::No(Rejection::Conflict)),
            (_, Some(_)) => return None,
        };
        Some(Verdict::DecidedByToken(Box::new(answer)))
    }

    /// Whether `value` only says that an earlier `SENT` has expired, which leaves the name free.
    fn is_newer_than(&self, value: &Value) -> bool {
        matches!(value, Value::Token(saved) if saved.answer == Answer::TokenExpired
            && self.sent_ms.is_none_or(|sent| Some(sent.into()) > saved.fingerprint))
    }

    /// The record that saves `answer` under this token.
    pub(crate) fn record(&self, answer: Answer, window: TokenWindow) -> Record {
        let (fingerprint, answer) = match &self.purpose {
            // It may replace a forgotten record, which a copy with a lower floor would still have seen.
            _ if answer == Answer::TokenExpired => {
                (Some(self.sent_ms.unwrap_or(0).max(window.floor_ms.saturating_sub(1)).into()), answer)
            }
            TokenUse::OnceWithLayout { fingerprint, layout } => {
                (Some(*fingerprint), Answer::WithLayout(Box::new((layout.clone(), answer))))
            }
            other => (other.fingerprint(), answer),
        };
        // Never earlier than `sent_ms`: by the time the token is forgotten a resend counts as expired,
        // however wrong the client's clock or the shard's may be.
        let date_ms = window.token_clock_ms.max(self.sent_ms.unwrap_or(0));
        Record {
            value: Value::Token(Box::new(TokenRecord { fingerprint, answer })),
            version: Version::default(),
            deadline_ms: Some(date_ms),
        }
    }
}

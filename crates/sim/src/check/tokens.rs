//! Every use of a token gets the same answer, until the token has been kept for as long as was promised.
//!
//! That its transaction runs at most once follows from strict serializability, whose one machine never forgets a
//! token.

use skein_data::{Answer, Key, Map, Transaction};
use skein_protocol::Ticket;

use super::{Invariant, Verdict, ensure};

pub(crate) struct Tokens {
    keep_ms: u64,
    /// The most that any node's clock has been ahead. `SENT` is judged by such clocks.
    ahead_us: u64,
    answers: Map<Key, (Ticket, Answer)>,
}

impl Tokens {
    pub fn new(keep_ms: u64) -> Self {
        Self { keep_ms, ahead_us: 0, answers: Map::default() }
    }

    pub fn on_clock_set(&mut self, offset_us: i64) {
        self.ahead_us = self.ahead_us.max(offset_us.try_into().unwrap_or(0));
    }

    pub fn on_answer(
        &mut self,
        ticket: Ticket,
        asked: &Transaction,
        answer: &Answer,
        now_us: u64,
    ) -> Verdict {
        let Some(token) = &asked.token else { return Ok(()) };
        match answer {
            Answer::TokenMisused => {}
            Answer::TokenExpired => {
                let now_ms = (now_us + self.ahead_us) / 1_000;
                let is_old = token.sent_ms.is_some_and(|sent_ms| sent_ms + self.keep_ms <= now_ms);
                ensure!(
                    is_old,
                    Invariant::Tokens,
                    "#{ticket} is told too early that {:?} expired",
                    token.key
                );
            }
            _ => {
                let (first, known) =
                    self.answers.entry(token.key.clone()).or_insert((ticket, answer.clone()));
                let key = &token.key;
                ensure!(
                    known == answer,
                    Invariant::Tokens,
                    "{key:?} got {known:?} in #{first}, {answer:?} in #{ticket}"
                );
            }
        }
        Ok(())
    }
}

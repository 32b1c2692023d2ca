//! Every use of a token gets the same answer, until the token has been kept for as long as was promised. That counts from
//! its outcome, and not from its proposal.
//!
//! That its transaction runs at most once follows from strict serializability, whose reference model never forgets a
//! token.

use std::collections::BTreeSet;

use skein_data::Verdict::{DecidedByToken, TokenTooOld};
use skein_data::script::Cause;
use skein_data::{Answer, Key, Map, Part, Transaction, Verdict};
use skein_protocol::{Delivery, Effect, Ticket, TxnId};

use super::{CheckResult, Invariant, ensure};

pub(crate) struct Tokens {
    keep_ms: u64,
    /// The most that any node's clock has been ahead. `SENT` is judged by such clocks.
    ahead_us: u64,
    answers: Map<Key, (Ticket, Answer)>,
    /// When a replica first knew that each token's answer was committed.
    committed_us: Map<Key, u64>,
    /// The attempts that were too old before their token was ever saved. Their answers may arrive after that.
    expired_unused: BTreeSet<(TxnId, Key)>,
}

impl Tokens {
    pub fn new(keep_ms: u64) -> Self {
        let (answers, committed_us, expired_unused) = Default::default();
        Self { keep_ms, ahead_us: 0, answers, committed_us, expired_unused }
    }

    pub fn on_clock_set(&mut self, offset_us: i64) {
        self.ahead_us = self.ahead_us.max(offset_us.try_into().unwrap_or(0));
    }

    /// Called with a turn's effects and the time at which the turn began, since that is when the replica reads its clock.
    pub fn on_effects(&mut self, effects: &[Effect], true_us: u64) {
        for effect in effects {
            let Effect::Apply { deliveries, .. } = effect else { continue };
            for Delivery { id, proposed, decision, .. } in deliveries {
                let part = proposed.part.unpack();
                if part.is_batch() {
                    let by_member = Verdict::by_member(&decision.verdicts);
                    for (index, member) in
                        part.members().filter(|(index, _)| (*index as usize) < by_member.len())
                    {
                        self.on_delivery(*id, member, &by_member[index as usize], true_us);
                    }
                } else {
                    self.on_delivery(*id, part, &decision.verdicts, true_us);
                }
            }
        }
    }

    fn on_delivery(&mut self, id: TxnId, part: Part, verdicts: &[Verdict], true_us: u64) {
        let Some(token) = part.token else { return };
        let answer = Answer::of(verdicts);
        if answer == Answer::TokenExpired && !self.committed_us.contains_key(&token.key) {
            self.expired_unused.insert((id, token.key));
        } else if answer.is_final()
            && !verdicts.iter().any(|one| matches!(one, DecidedByToken(_) | TokenTooOld))
        {
            self.committed_us.entry(token.key).or_insert(true_us);
        }
    }

    pub fn on_answer(
        &mut self,
        ticket: Ticket,
        attempt: Option<TxnId>,
        asked: &Transaction,
        answer: &Answer,
        now_us: u64,
    ) -> CheckResult {
        let Some(token) = &asked.token else { return Ok(()) };
        let answer = if let Answer::WithLayout(saved) = answer { &saved.1 } else { answer };
        // No simulated clock is wrong by a day.
        let is_in_future = token.sent_ms.is_some_and(|sent_ms| sent_ms > now_us / 1_000 + 86_400_000);
        let is_told_so = *answer == Answer::SentInFuture;
        ensure!(is_in_future == is_told_so, Invariant::Tokens, "#{ticket} gets {answer:?} for {token:?}");
        match answer {
            Answer::TokenMisused | Answer::SentInFuture => {}
            // It says nothing of the token, which stays unused.
            Answer::ScriptFailed(failure) if failure.cause == Cause::NoSuchScript => {}
            Answer::TokenExpired => {
                let now_ms = (now_us + self.ahead_us) / 1_000;
                let is_old = token.sent_ms.is_some_and(|sent_ms| sent_ms + self.keep_ms <= now_ms);
                ensure!(
                    is_old,
                    Invariant::Tokens,
                    "#{ticket} is told too early that {:?} expired",
                    token.key
                );
                // A shard's time is in whole milliseconds.
                let kept_ms = self.committed_us.get(&token.key).map(|at_us| (now_us - at_us) / 1_000 + 1);
                let came_first =
                    attempt.is_some_and(|id| self.expired_unused.contains(&(id, token.key.clone())));
                ensure!(
                    came_first || kept_ms.is_none_or(|kept_ms| kept_ms >= self.keep_ms),
                    Invariant::Tokens,
                    "#{ticket} finds {:?} forgotten within {kept_ms:?} ms of its outcome",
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

//! What a shard may answer once it has forgotten a deletion, for the reference model in
//! [`serializability`](super::serializability).
//!
//! The model has no clock and forgets nothing. A shard remembers a deletion for at least five minutes. After that a `WATCH` need not
//! name it, and a watch that old on a key that is still missing may fail. Both are judged here by true time, not by the shard's periods.

use std::borrow::Cow;

use skein_data::{Answer, Condition, KEPT_PERIODS, Key, Map, Op, Output, Part, Records, Rejection, Step};
use skein_data::{StepError, Timestamp, TokenWindow, Transaction, Verdict, Watched};

use super::history::{Call, History};

/// As promised in `docs/commands.md`.
const REMEMBERED_US: u64 = 300_000_000;

/// The model's only period. It is late enough for a watch of period 0 to be too old.
const PERIOD: u64 = KEPT_PERIODS + 1;

/// The times with which the model runs everything.
pub(super) fn window() -> TokenWindow {
    TokenWindow { period: PERIOD, ..TokenWindow::default() }
}

#[derive(Default)]
pub(super) struct Deletions<'a> {
    /// When the transaction with each final timestamp was decided.
    decided_us: Map<Timestamp, u64>,
    /// For each name of a missing key, the requests that were given it, each with the earliest time at which it can have run.
    watches: Map<(Key, Watched), Vec<(&'a Call, u64)>>,
    /// The first rejection that a client was told under each token.
    rejections: Map<Key, Answer>,
}

impl<'a> Deletions<'a> {
    pub fn new(history: &'a History) -> Self {
        let (mut this, mut first_used_us) = (Self::default(), Map::<Key, u64>::default());
        for decided in history.calls.iter().chain(&history.expiries).filter_map(|call| call.decided) {
            this.decided_us.entry(decided.timestamp).or_insert(decided.at_us);
        }
        for call in history.calls.iter().filter(|call| call.is_from_client()) {
            // A token may repeat an old answer.
            let since_us = call.transaction.token.as_ref().map_or(call.asked_us, |token| {
                *first_used_us.entry(token.key.clone()).or_insert(call.asked_us)
            });
            match &call.reply {
                Some(Ok(Answer::Committed(outputs))) => {
                    for (position, output) in outputs {
                        if let Output::Version(watched @ Watched::Missing { .. }) = output
                            && let Some(Step { key, .. }) = call.transaction.steps.get(*position as usize)
                        {
                            this.watches.entry((key.clone(), *watched)).or_default().push((call, since_us));
                        }
                    }
                }
                Some(Ok(Answer::Batch(answers))) => {
                    call.members().iter().zip(answers).for_each(|(member, told)| this.note(member, told));
                }
                Some(Ok(told)) => this.note(&call.transaction, told),
                _ => {}
            }
        }
        this
    }

    fn note(&mut self, transaction: &Transaction, told: &Answer) {
        if let (Some(token), Answer::Rejected(_) | Answer::ScriptFailed(_)) = (&transaction.token, told) {
            self.rejections.entry(token.key.clone()).or_insert_with(|| told.clone());
        }
    }

    /// The `WATCH`es that `call` can have the name from.
    fn sources(&self, call: &Call, key: &Key, watched: Watched) -> impl Iterator<Item = &(&'a Call, u64)> {
        let watches = self.watches.get(&(key.clone(), watched)).into_iter().flatten();
        watches.filter(|(watch, _)| watch.answered < call.asked)
    }

    /// When the latest of them began. A name that no client was given is that of a new shard.
    fn watched_us(&self, call: &Call, key: &Key, watched: Watched) -> u64 {
        self.sources(call, key, watched).map(|(_, us)| *us).max().unwrap_or(0)
    }

    /// Whether the deletion may have been forgotten by the time that `call` ran.
    fn is_old(&self, deletion: Option<Timestamp>, call: &Call) -> bool {
        self.decided_us(deletion).is_some_and(|us| us + REMEMBERED_US <= call.ran_by_us())
    }

    /// `transaction`, which is `call`'s or a member of it, with its watches on missing keys as the model must see them in `state`.
    pub fn as_modelled<'t>(
        &self,
        call: &Call,
        transaction: &'t Transaction,
        told: Option<&Answer>,
        state: &Records,
    ) -> Cow<'t, Transaction> {
        // If the reply was lost, a resend may have been told.
        let told = told.or_else(|| self.rejections.get(&transaction.token.as_ref()?.key));
        let has_failed = matches!(told, Some(Answer::Rejected(_) | Answer::ScriptFailed(_)))
            && told != Some(&Answer::Rejected(Rejection::Conflict));
        let mut modelled = Cow::Borrowed(transaction);
        for (index, Step { position, key, op }) in transaction.steps.iter().enumerate() {
            let Op::Guard(Condition::Unchanged(watched @ Watched::Missing { deleted, .. })) = *op else {
                continue;
            };
            let (watched_us, last) = (self.watched_us(call, key, watched), last_deletion(key, state));
            // Another failure may have outranked this guard's.
            let may_have_lapsed = has_failed && watched_us + REMEMBERED_US <= call.ran_by_us();
            // Whether the `WATCH` was right to leave that deletion out is checked with its own answer.
            let ran_late =
                |(watch, _): &(&Call, u64)| watch.transaction.token.is_none() && self.is_old(last, watch);
            let came_first = self.decided_us(last).is_some_and(|us| us < watched_us)
                || self.sources(call, key, watched).any(ran_late);
            let was_forgotten = came_first && deleted.is_none();
            let too_old = Rejection::Failed { position: *position, error: StepError::WatchTooOld };
            modelled.to_mut().steps[index].op = Op::Guard(Condition::Unchanged(Watched::Missing {
                deleted: if may_have_lapsed || was_forgotten { last } else { deleted },
                period: if may_have_lapsed && told == Some(&Answer::Rejected(too_old)) { 0 } else { PERIOD },
            }));
        }
        modelled
    }

    fn decided_us(&self, deletion: Option<Timestamp>) -> Option<u64> {
        self.decided_us.get(&deletion?).copied()
    }

    /// Whether what `call` was told is the model's answer, but for periods and for deletions that may be forgotten.
    pub fn is_same_answer(&self, call: &Call, told: &Answer, modelled: &Answer) -> bool {
        let (Answer::Committed(told), Answer::Committed(modelled)) = (told, modelled) else {
            return told == modelled;
        };
        let is_same = |told: &Output, modelled: &Output| match (told, modelled) {
            (
                Output::Version(Watched::Missing { deleted, .. }),
                Output::Version(Watched::Missing { deleted: last, .. }),
            ) => deleted == last || (deleted.is_none() && self.is_old(*last, call)),
            _ => told == modelled,
        };
        told.len() == modelled.len()
            && told.iter().zip(modelled).all(|(one, other)| one.0 == other.0 && is_same(&one.1, &other.1))
    }
}

/// The deletion that a `WATCH` would name in the model.
fn last_deletion(key: &Key, state: &Records) -> Option<Timestamp> {
    let steps = vec![Step { position: 0, key: key.clone(), op: Op::Version }];
    match skein_data::certify(&Part::from(Transaction { steps, token: None }), window(), state) {
        Verdict::Yes(outputs) => match outputs[..] {
            [(_, Output::Version(Watched::Missing { deleted, .. }))] => deleted,
            _ => None,
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests;

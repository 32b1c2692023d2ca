//! The keys that a connection watches, with the versions at which it saw them.
//!
//! `EXEC` ends them, unless its reply tells the client to send the block again. Then they guard that resend, but no other
//! block: a pool may have given the connection to another user, who would get a false conflict.
//!
//! A shard forgets a deletion after five minutes. So the guards of missing keys are also run by themselves, once a minute. If they hold,
//! that **renews** the watches: the keys are unchanged so far, and any later write is remembered as long as after a new `WATCH`.

use std::collections::BTreeMap;

use skein_data::limits::{MAX_STEPS, MAX_TRANSACTION_BYTES};
use skein_data::script::Cause;
use skein_data::{Answer, Condition, Key, Op, Output, Rejection, StepError, Transaction, Watched};

use super::blocked::transaction;
use crate::error::Error;
use crate::node::NodeInfo;
use crate::plan::Plan;
use crate::reply::Outputs;

const WATCH_REFUSED: &str = "a WATCH was refused; start again from WATCH";

/// The longest watch on a missing key without a renewal. A shard remembers deletions for a little longer.
const MAX_MISSING_US: u64 = 305_000_000;

/// A block that such a watch guards has this much longer to reach its shards. They remember a deletion for at least 310 s.
const TRANSIT_US: u64 = 3_000_000;

/// Such watches are renewed at this age, and one attempt follows another after this pause.
const RENEW_AFTER_US: u64 = 60_000_000;
const RENEWAL_PAUSE_US: u64 = 10_000_000;

/// How far a connection's renewal has got. It can outlast the watches that it is for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Renewal {
    #[default]
    Idle,
    Due,
    InFlight,
}

#[derive(Default)]
pub(super) struct Watches {
    versions: BTreeMap<Key, Watched>,
    key_bytes: usize,
    /// When the first `WATCH` that found a key missing was sent, or the last renewal that has held.
    missing_since_us: Option<u64>,
    /// What that becomes if the renewal in flight holds.
    renewed_since_us: Option<u64>,
    next_renewal_us: u64,
    /// A renewal has found a key changed.
    have_changed: bool,
    /// That was too long ago, so their block cannot commit.
    are_too_old: bool,
    /// The reply to the next `EXEC`, if a `WATCH` has failed. The client may have pipelined that `EXEC` without seeing
    /// the error, and it must not run unguarded.
    error: Option<Error>,
    /// The fingerprint of the block that they have guarded.
    block: Option<u128>,
}

impl Watches {
    /// Takes any answer to a `WATCH`.
    pub fn on_answer(&mut self, keys: &[Key], answer: &Result<Answer, Error>, sent_us: u64) {
        match answer {
            Ok(Answer::Committed(outputs)) => self.note(keys, outputs, sent_us),
            Ok(Answer::Rejected(Rejection::Failed { error, .. })) => self.fail(Error::from(*error).aborts()),
            _ => self.fail(Error::Refused(WATCH_REFUSED.into())),
        }
    }

    /// Notes what a `WATCH` found. A key that is watched already keeps its earlier version.
    pub fn note(&mut self, keys: &[Key], outputs: Outputs, sent_us: u64) {
        self.drop_if_used();
        assert_eq!(keys.len(), outputs.len(), "every watched key has a version");
        for (key, (_, output)) in keys.iter().zip(outputs) {
            let Output::Version(version) = output else { panic!("WATCH found {output:?}, not a version") };
            if self.versions.contains_key(key) {
                continue;
            }
            if self.versions.len() == MAX_STEPS || self.key_bytes + key.name.len() > MAX_TRANSACTION_BYTES {
                return self.fail(Error::TransactionTooLarge.aborts());
            }
            if matches!(version, Watched::Missing { .. }) {
                // A renewal that has overtaken this `WATCH` does not cover its key.
                self.missing_since_us = Some(self.missing_since_us.unwrap_or(sent_us).min(sent_us));
                self.renewed_since_us = self.renewed_since_us.min(Some(sent_us));
            }
            self.key_bytes += key.name.len();
            self.versions.insert(key.clone(), *version);
        }
    }

    /// When they lapse on the monotonic clock, if any is on a missing key and their block can still commit.
    pub fn lapse_us(&self) -> Option<u64> {
        Some(self.missing_since_us.filter(|_| !self.are_too_old)? + MAX_MISSING_US + TRANSIT_US)
    }

    fn are_past_limit(&self, now_us: u64) -> bool {
        self.missing_since_us.is_some_and(|since_us| now_us > since_us + MAX_MISSING_US)
    }

    fn can_be_renewed(&self, now_us: u64) -> bool {
        !(self.have_changed || self.error.is_some() || self.are_past_limit(now_us))
    }

    pub fn need_renewal(&self, now_us: u64) -> bool {
        let is_due = |since_us| now_us >= self.next_renewal_us.max(since_us + RENEW_AFTER_US);
        self.missing_since_us.is_some_and(is_due) && self.can_be_renewed(now_us)
    }

    /// The read that renews them, if they need one. It must have their [lapse](Self::lapse_us), like a block.
    pub fn begin_renewal(&mut self, now_us: u64) -> Option<Transaction> {
        self.need_renewal(now_us).then(|| {
            (self.renewed_since_us, self.next_renewal_us) = (Some(now_us), now_us + RENEWAL_PAUSE_US);
            let missing =
                self.versions.iter().filter(|(_, version)| matches!(version, Watched::Missing { .. }));
            transaction(missing.map(|(key, &version)| (key.clone(), guard_of(version))))
        })
    }

    /// Takes the answer to a renewal, which may have been that of earlier watches.
    pub fn end_renewal(&mut self, answer: &Result<Answer, Error>) {
        match (self.renewed_since_us.take(), answer) {
            (Some(since_us), Ok(Answer::Committed(_))) => self.missing_since_us = Some(since_us),
            (Some(_), Ok(Answer::Rejected(Rejection::Conflict))) => self.have_changed = true,
            _ => {}
        }
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.error.is_none()
    }

    pub fn size_bytes(&self) -> usize {
        self.key_bytes + self.versions.len() * size_of::<(Key, Watched)>()
    }

    pub fn fail(&mut self, reply: Error) {
        self.drop_if_used();
        self.error.get_or_insert(reply);
    }

    fn drop_if_used(&mut self) {
        if self.block.is_some() {
            *self = Self::default();
        }
    }

    /// Makes `plan` depend on the watched keys.
    pub fn guard(&mut self, plan: &mut Plan, node: &dyn NodeInfo) -> Result<(), Error> {
        if self.block.is_some_and(|block| block != plan.fingerprint) {
            *self = Self::default();
        }
        (self.block, self.renewed_since_us) = (Some(plan.fingerprint), None);
        if let Some(error) = &mut self.error {
            // No resend can make up for the `WATCH`, so it is not refused again.
            return Err(std::mem::replace(error, Error::Invalid(WATCH_REFUSED).aborts()));
        }
        if self.missing_since_us.is_some() && self.are_past_limit(node.monotonic_us()) {
            let is_conflict = self.have_changed || plan.transaction.token.is_some();
            let Some(key) = self.versions.keys().next().filter(|_| is_conflict) else {
                return Err(Error::from(StepError::WatchTooOld).aborts());
            };
            // An earlier attempt may have committed, so a token must answer. Otherwise one of these guards fails.
            self.are_too_old = true;
            return [Condition::Exists, Condition::Absent]
                .into_iter()
                .try_for_each(|condition| plan.push_key(key.clone(), Op::Guard(condition)))
                .map_err(Error::aborts);
        }
        let mut versions = self.versions.iter();
        versions
            .try_for_each(|(key, &version)| plan.push_key(key.clone(), guard_of(version)))
            .map_err(Error::aborts)
    }
}

/// Each shard numbers its own periods, so they do not tell a watch's age once its key has moved. The block's [lapse](Watches::lapse_us) bounds that.
fn guard_of(watched: Watched) -> Op {
    Op::Guard(Condition::Unchanged(match watched {
        Watched::Missing { deleted, .. } => Watched::Missing { deleted, period: u64::MAX },
        Watched::Present(_) => watched,
    }))
}

/// Whether a client is meant to send a block again after this answer.
pub(super) fn invites_resend(answer: &Result<Answer, Error>) -> bool {
    match answer {
        Ok(Answer::ScriptFailed(failure)) => matches!(failure.cause, Cause::NoSuchScript),
        other => matches!(other, Err(Error::Refused(_))),
    }
}

//! Flow control at a leader. It keeps count of the work done, and advises the scheduler to delay or refuse more. Nothing in this
//! folder logs, sends, writes or ends anything, so it cannot change a verdict or the order of transactions.
//!
//! This file advises on whether an arriving part is proposed at all. [`throttle`] keeps expensive requests from delaying
//! cheap ones, [`shedding`] keeps the wait at each key short, [`small_disks`] keeps large writes from using up a reserve, and
//! [`lifetimes`] keeps expired keys from piling up.

mod costs;
mod lifetimes;
mod shedding;
mod slack;
mod small_disks;
mod throttle;

use skein_data::{Control, ShardId, View};

pub(super) use self::costs::{LOGGING_FACTOR, PartCosts};
use self::lifetimes::ExpiryDebt;
pub(super) use self::shedding::{Backpressure, StallTimeout};
use self::small_disks::Room;
pub(crate) use self::throttle::Throttle;
use super::{Env, Intake, queues};
use crate::{Mark, Notice, PreparedPart, TxnId};

/// When a new part should be proposed.
pub(super) enum Admission {
    /// Running it may cost `allowance`, and its delegate should get the `warning`.
    Now { allowance: u64, warning: Option<Notice> },
    /// It should wait at the throttle.
    Later,
}

/// Why a transaction should be abandoned, and what its delegate should be told.
pub(super) struct Objection {
    pub mark: Mark,
    pub notice: Option<Notice>,
}

impl From<Mark> for Objection {
    fn from(mark: Mark) -> Self {
        Self { mark, notice: None }
    }
}

impl Objection {
    fn no_room(notice: Notice) -> Self {
        Self { mark: Mark::AbandonedDiskFull, notice: Some(notice) }
    }
}

impl Intake<'_> {
    /// Objects to a new part because of a full disk, overload or a congested key, or else says when to propose it.
    /// One that `has_queued` at its keys already is not turned away from them now.
    pub(super) fn admission(
        &mut self,
        id: TxnId,
        (part, destinations): (&PreparedPart, &[ShardId]),
        has_queued: bool,
        store: &impl View,
        env: &Env,
    ) -> Result<Admission, Objection> {
        if env.group.must_stop_growth(env.cx) && !part.is_allowed_when_full() && !slack::may_fit(part, env) {
            return Err(Objection::no_room(Notice::ShardFull));
        }
        // Most large parts are values, which go into the log and into the store.
        let disk_bytes = 2 * part.packed().len() as u64 + part.others_replies_bytes();
        if let Some(notice) = part.lacks_room(id, disk_bytes, env) {
            return Err(Objection::no_room(notice));
        }
        if self.is_overloaded(env) || self.throttle.expiry_debt.objects_to(part, &env.cx.settings.limits) {
            return Err(Mark::AbandonedOverloaded.into());
        }
        let rows = part.control().and_then(Control::rows);
        if rows.is_some_and(|rows| !rows.is_empty()) && env.group.has_straggler(env.cx) {
            return Err(Mark::AbandonedOverloaded.into());
        }
        if part.takes_snapshot().is_some() && self.key_snapshots.is_full() {
            return Err(Mark::AbandonedKeySnapshot.into());
        }
        let (allowance, handling_bytes) = (self.throttle.allowance(env), part.handling_bytes());
        if handling_bytes > allowance || env.group.must_pause_log(env.cx) {
            return Ok(Admission::Later);
        }
        if !self.set_room_aside(id, (part, destinations), store, env)? {
            return Ok(Admission::Later);
        }
        self.throttle.charge(handling_bytes, env.cx);
        let backpressure = self.backpressure(part, store, env.cx).filter(|_| !has_queued);
        let notice =
            backpressure.map(|backpressure| queues!(self).contention(id, part, backpressure, env.cx));
        match backpressure {
            Some(backpressure) if backpressure.refuses => {
                Err(Objection { mark: backpressure.mark(), notice })
            }
            _ => {
                self.throttle.expiry_debt.charge(part);
                Ok(Admission::Now { allowance, warning: notice })
            }
        }
    }

    fn is_overloaded(&self, env: &Env) -> bool {
        self.open.len() >= env.cx.settings.limits.open
            || env.group.is_backlogged(env.cx)
            || self.throttle.is_overloaded(env.cx)
    }
}

//! Flow control at a leader. It delays or refuses work, and never changes a verdict or the order of transactions.
//!
//! This file decides whether an arriving part is proposed at all. [`throttle`] keeps expensive requests from delaying
//! cheap ones, [`shedding`] keeps the wait at each key short, and [`small_disks`] keeps large writes from using up a reserve.

mod costs;
mod shedding;
mod small_disks;
mod throttle;

use std::sync::Arc;

use skein_data::View;

pub(super) use self::costs::{LOGGING_FACTOR, PartCosts};
pub(super) use self::shedding::{Backpressure, StallTimeout};
pub(super) use self::small_disks::Room;
pub(super) use self::throttle::Throttle;
use super::{Env, Scheduler};
use crate::{Destinations, Mark, Notice, PreparedPart, Request, TimeLimit, TxnId};

impl Scheduler {
    /// Proposes a new part, unless a full disk, overload or a congested key makes the leader defer or reject it.
    pub(super) fn admit(
        &mut self,
        id: TxnId,
        destinations: Destinations,
        part: Arc<PreparedPart>,
        limit: Option<TimeLimit>,
        store: &impl View,
        env: &mut Env,
    ) {
        if env.group.must_stop_growth(env.cx) && !part.is_allowed_when_full() {
            env.cx.send(id.delegate, Notice::ShardFull);
            return self.reject(id, id.delegate, &destinations, Mark::AbandonedDiskFull, env);
        }
        // Most large parts are values, which go into the log and into the store.
        let logged_bytes = part.packed().len() as u64;
        if let Some(why) = part.lacks_room(id, 2 * logged_bytes + part.others_replies_bytes(), env) {
            env.cx.send(id.delegate, why);
            return self.reject(id, id.delegate, &destinations, Mark::AbandonedDiskFull, env);
        }
        let (allowance, handling_bytes) = (self.allowance(env), part.handling_bytes());
        if self.is_overloaded(env) {
            return self.reject(id, id.delegate, &destinations, Mark::AbandonedOverloaded, env);
        }
        if part.takes_snapshot().is_some() && self.key_snapshots.is_full() {
            return self.reject(id, id.delegate, &destinations, Mark::AbandonedKeySnapshot, env);
        }
        if handling_bytes > allowance || env.group.must_pause_log(env.cx) {
            return self.defer_part(id, destinations, part, limit, env);
        }
        self.throttle.charge(handling_bytes, env.cx);
        if let Some(backpressure) = self.backpressure(&part, store, env.cx) {
            self.report(id, &part, backpressure, env.cx);
            if backpressure.refuses {
                return self.reject(id, id.delegate, &destinations, backpressure.mark(), env);
            }
        }
        self.on_admitted(id, destinations, part, (allowance, limit), store, env);
        self.throttle.rest_after_writing(logged_bytes, env);
    }

    /// Queues a part at the throttle, or rejects it if that queue is full.
    pub(super) fn defer_part(
        &mut self,
        id: TxnId,
        destinations: Destinations,
        part: Arc<PreparedPart>,
        limit: Option<TimeLimit>,
        env: &mut Env,
    ) {
        if !self.throttle.has_room(env.cx) {
            return self.reject(id, id.delegate, &destinations, Mark::AbandonedOverloaded, env);
        }
        // A flush holds up all the other shards meanwhile.
        let goes_first = part.flushes();
        self.throttle.defer(
            id,
            Some(Request::Part { id, destinations, part, origin: Some(env.cx.origin()), limit }),
            goes_first,
            env.cx,
        );
    }

    pub fn is_overloaded(&self, env: &Env) -> bool {
        self.open.len() >= env.cx.settings.limits.open
            || env.group.is_backlogged(env.cx)
            || self.throttle.is_overloaded(env.cx)
    }
}

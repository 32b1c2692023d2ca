//! Serving a request of this node's own delegate, which keeps a [`Provisional`] result itself.
//!
//! The scheduler has no record of such a transaction until its block is in the transaction table. It needs none: no other node knows the
//! id, and the delegate sends no second copy for as long as this scheduler lasts.

use skein_data::View;
use skein_data::limits::RECORD_COST_BYTES;

use super::proposing::Arrival;
use super::{Env, Scheduler};
use crate::Request;
use crate::provisional::Provisional;

/// The scheduler keeps larger results, because they count toward its limits.
const MAX_RESULT_BYTES: u64 = 1 << 10;

impl Scheduler {
    /// As [`receive`](Self::receive). If it returns nothing, the delegate is answered like any other.
    #[inline]
    pub fn receive_direct(
        &mut self,
        request: Request,
        is_witnessed: bool,
        store: &impl View,
        env: &mut Env,
    ) -> Option<Provisional> {
        self.review_late_writes(env);
        let most_bytes = MAX_RESULT_BYTES.min(env.cx.settings.limits.cheap_bytes);
        match request {
            Request::Part { id, destinations, part, origin, limit } if self.turns.is_empty() => {
                self.throttle.charge(RECORD_COST_BYTES, env.cx);
                let arrival = Arrival { id, destinations, part, limit };
                let (index, decision) =
                    self.fetching_for(id, store, env, |it, env| it.on_part(arrival, origin, store, env))?;
                if decision.size_bytes() <= most_bytes {
                    return Some(Provisional::Write { index, decision });
                }
                self.ends.announce_on_commit(id, Some((index, decision)));
            }
            Request::Read(id, part) if self.turns.is_empty() => {
                self.throttle.charge(RECORD_COST_BYTES, env.cx);
                let read = self.fetching_for(id, store, env, |it, env| {
                    it.reader().on_read(id, part, None, store, env)
                })?;
                if is_witnessed && read.is_settled && read.bytes <= most_bytes {
                    return Some(Provisional::Witnessed {
                        term: env.group.term(env.cx),
                        verdict: read.verdict,
                    });
                }
                if read.bytes <= most_bytes && read.needs <= env.group.commit() {
                    let round = env.group.leader().read_index.request();
                    return Some(Provisional::Read { round, verdict: read.verdict });
                }
                self.reads.keep(Some(read), &mut self.throttle, env);
            }
            other => self.receive(env.cx.me, other, store, env),
        }
        None
    }
}

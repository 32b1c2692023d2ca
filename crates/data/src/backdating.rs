//! Lifetimes that a block gives and reads back on several shards.
//!
//! Each shard must prove that such a `TTL` has stayed the same for some message delays. That of `PX 1500` falls after a millisecond, in
//! every attempt. But a lifetime may count from any time since its request came. So a later attempt gives what is left of it.

use std::collections::BTreeSet;

use crate::{Deadline, ExpiryOp, Part, Precision, Step};

impl Part {
    /// The lifetimes that it gives and whose `TTL` it then reads, each with the time for which that stays the same.
    /// No `TTL` shows one that a step in between has replaced.
    pub fn lifetimes_read_back(&self) -> impl Iterator<Item = (&Step, u64)> {
        let (mut shown_later, mut lifetimes) = (BTreeSet::new(), Vec::new());
        for step in self.steps.iter().rev() {
            if step.shows_time() == Some(Precision::Seconds) {
                shown_later.insert(&step.key);
            } else if shown_later.contains(&step.key) {
                let steady_ms = step.expiry_op().and_then(ExpiryOp::first_ttl_lasts_ms);
                lifetimes.extend(steady_ms.map(|steady_ms| (step, steady_ms)));
                if step.op.traits().replaces_lifetime {
                    shown_later.remove(&step.key);
                }
            }
        }
        lifetimes.into_iter().rev()
    }

    /// The same part, with all its lifetimes begun `by_ms` earlier. `None` if one would be over, or is compared with another's.
    pub fn backdated(&self, by_ms: u64) -> Option<Self> {
        let mut part = self.clone();
        for step in &mut part.steps {
            let Some(op) = step.op.on_deadline_mut() else { continue };
            match op {
                ExpiryOp::Limit(Deadline::In(_), only) if only.later.is_some() => return None,
                ExpiryOp::Set { deadline: Some(Deadline::In(lifetime_ms @ 1..)), .. }
                | ExpiryOp::Limit(Deadline::In(lifetime_ms @ 1..), _) => {
                    *lifetime_ms = lifetime_ms.checked_sub(by_ms).filter(|&left_ms| left_ms > 0)?;
                }
                _ => {}
            }
        }
        Some(part)
    }
}

//! Lifetimes that a block gives and reads back on several shards.
//!
//! Each shard must prove that such a `TTL` has stayed the same for some message delays. That of `PX 1500` falls after a millisecond, in
//! every attempt. But a lifetime may count from any time since its request came. So a later attempt gives what is left of it.

use crate::{Deadline, ExpiryOp, Op, Part, Precision, Step};

impl Part {
    /// The lifetimes that it gives and whose `TTL` it then reads, each with the time for which that stays the same.
    pub fn lifetimes_read_back(&self) -> impl Iterator<Item = (&Step, u64)> {
        let steps = || self.steps.iter().enumerate();
        let reads = steps().filter(|(_, step)| step.shows_time() == Some(Precision::Seconds));
        let mut last_read = std::collections::BTreeMap::new();
        last_read.extend(reads.map(|(at, step)| (&step.key, at)));
        let given = steps().filter(move |(at, step)| last_read.get(&step.key).is_some_and(|read| read >= at));
        given.filter_map(|(_, step)| Some((step, step.expiry_op()?.first_ttl_lasts_ms()?)))
    }

    /// The same part, with all its lifetimes begun `by_ms` earlier. `None` if one would be over, or is compared with another's.
    pub fn backdated(&self, by_ms: u64) -> Option<Self> {
        let mut part = self.clone();
        for step in &mut part.steps {
            let Op::Expiry(op) = &mut step.op else { continue };
            match &mut **op {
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

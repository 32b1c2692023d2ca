//! Lifetimes that a block gives and reads back on several shards.
//!
//! Each shard must prove that such a `TTL` has stayed the same for some message delays. That of `PX 1500` falls after a millisecond, in
//! every attempt. But a lifetime may count from any time since its request came. So a later attempt gives what is left of it.

use crate::{Deadline, ExpiryOp, Op, Part, Precision, Step};

impl Step {
    /// The lifetime that it gives.
    fn given_ms(&self) -> Option<u64> {
        match *self.expiry_op()? {
            ExpiryOp::Set { deadline: Some(Deadline::In(lifetime_ms @ 1..)), .. }
            | ExpiryOp::Limit(Deadline::In(lifetime_ms @ 1..), _) => Some(lifetime_ms),
            _ => None,
        }
    }
}

impl Part {
    /// The lifetimes that it gives and whose `TTL` it reads, each with the time for which that stays the same.
    pub fn lifetimes_read_back(&self) -> impl Iterator<Item = (&Step, u64, u64)> {
        let reads = self.steps.iter().filter(|step| step.shows_time() == Some(Precision::Seconds));
        let read = std::collections::BTreeSet::from_iter(reads.map(|step| &step.key));
        let given = self.steps.iter().filter(move |step| read.contains(&step.key));
        given.filter_map(|step| Some((step, step.given_ms()?, step.expiry_op()?.first_ttl_lasts_ms()?)))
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

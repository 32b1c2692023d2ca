//! [Warming](Warm) a request.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::{Op, Part, Warm};

use crate::Prepared;

/// No more of a part's steps have been warmed.
pub(crate) const MAX_STEPS: usize = 10;

/// How many items of a queue are warmed together.
pub(crate) const BATCH: usize = 16;

/// Warms a shared value for reading, and its counts for a clone or a drop.
#[inline(always)]
pub(crate) fn warm_shared<T>(shared: &Arc<T>) {
    Warm::ToWrite.counts(&**shared);
    Warm::ToRead.value(&**shared);
}

/// Takes the first item of a queue that is emptied in every turn. An empty one starts again at the beginning of its buffer, which
/// is in the cache. Otherwise it would go round all the room that its largest burst has left.
#[inline(always)]
pub(crate) fn pop_rewinding<T>(queue: &mut VecDeque<T>) -> Option<T> {
    let first = queue.pop_front();
    if queue.is_empty() {
        queue.clear();
    }
    first
}

/// Warms the counts of the values that a warm part sets.
#[inline]
pub(crate) fn warm_values(part: &Part) {
    for step in part.steps.iter().take(MAX_STEPS) {
        if let Op::Set(value) = &step.op {
            Warm::ToWrite.counts(&value[..]);
        }
    }
}

impl Prepared {
    /// How many passes [`warm`](Self::warm) takes.
    pub const DEPTHS: usize = 5;

    /// Warms what is `depth` pointers away from the request. Make one pass over a batch for each depth, from 0 up. The first two
    /// cover all that a leader reads of it, but for its scripts.
    #[inline]
    pub fn warm(&self, purpose: Warm, depth: usize) {
        for (_, part) in &self.parts {
            match depth {
                0 => {
                    purpose.counts(&**part);
                    purpose.value(&**part);
                }
                1 => part.warm_contents(purpose),
                2 if purpose == Warm::ToWrite => warm_values(part),
                _ => {}
            }
        }
        if let Some(depth) = depth.checked_sub(1)
            && let Some(program) = self.program.as_ref().or_else(|| self.parts.first()?.1.program())
        {
            purpose.program(program, depth);
        }
    }
}

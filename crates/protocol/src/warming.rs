//! [Warming](Warm) a request.

use skein_data::{Op, Warm};

use crate::Prepared;

/// No more of a part's steps have been warmed.
const MAX_STEPS: usize = 10;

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
                2 if purpose == Warm::ToWrite => {
                    for step in part.steps.iter().take(MAX_STEPS) {
                        if let Op::Set(value) = &step.op {
                            purpose.counts(&value[..]);
                        }
                    }
                }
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

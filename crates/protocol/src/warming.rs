//! [Warming](Warm) a request.

use skein_data::Warm;

use crate::Prepared;

impl Prepared {
    /// How many passes [`warm`](Self::warm) takes.
    pub const DEPTHS: usize = 5;

    /// Warms what is `depth` pointers away from the request. Make one pass over a batch for each depth, from 0 up. The first two
    /// cover all but its scripts.
    #[inline]
    pub fn warm(&self, purpose: Warm, depth: usize) {
        for (_, part) in &self.parts {
            match depth {
                0 => purpose.value(&**part),
                1 => purpose.value(&part.steps[..]),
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

//! Which learner a server talks to.
//!
//! All learners of a server have that server's own id, and so would share one link. One that was cancelled may still run. So
//! the highest generation wins, as in the protocol, and lower ones are turned away for as long as it keeps calling.

use parking_lot::Mutex;
use skein_protocol::Generation;

/// A learner calls twice a second. One that has not for this long is gone.
const SILENCE_US: u64 = 5_000_000;

/// The learner's generation, and when it last called.
#[derive(Default)]
pub(super) struct CurrentLearner(Mutex<Option<(Generation, u64)>>);

impl CurrentLearner {
    /// Records a learner's call. Returns whether it displaces another, whose connections must then be closed.
    pub fn hear(&self, caller: Generation, now_us: u64) -> bool {
        let mut current = self.0.lock();
        if current.is_some_and(|(known, heard_us)| known > caller && now_us < heard_us + SILENCE_US) {
            return false;
        }
        current.replace((caller, now_us)).is_some_and(|(known, _)| known != caller)
    }

    pub fn is(&self, caller: Generation) -> bool {
        self.0.lock().is_some_and(|(known, _)| known == caller)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_learner_is_heard_only_while_the_later_one_is_silent() {
        let current = CurrentLearner::default();
        assert!(!current.hear(2, 0) && !current.hear(1, SILENCE_US - 1) && current.is(2));
        assert!(current.hear(1, SILENCE_US) && current.is(1));
        assert!(current.hear(2, SILENCE_US) && !current.hear(2, SILENCE_US) && current.is(2));
    }
}

//! The shape that a part must have. Stores and executors rely on it, and stop their node at any other.

use crate::{Condition, Op, Part, Space, Step, Subject};

/// A part that no shard can run. Only a bug makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

impl Part {
    /// Whether a shard can run it. A node asks before it sends a part, when it receives one, and when a leader's run has made one.
    /// What is in the log already is never checked.
    #[inline]
    pub fn check(&self) -> Result<(), Malformed> {
        let is_batch = self.is_batch();
        let fits = |step: &Step| {
            step.is_in_batch() == is_batch && self.has_place_for(step) && has_usable_condition(&step.op)
        };
        let has_usable_token =
            self.token.as_ref().is_none_or(|token| token.key.space == Space::Token && !is_batch);
        (has_usable_token && self.steps.iter().all(fits)).then_some(()).ok_or(Malformed)
    }

    #[inline]
    fn has_place_for(&self, Step { key, op, .. }: &Step) -> bool {
        match op.traits().subject {
            Subject::Key => key.space == Space::Data,
            Subject::KeyOrAll | Subject::Previous | Subject::Ending => {
                matches!(key.space, Space::Data | Space::All)
            }
            Subject::Flushed => key.space == Space::All && !self.is_batch(),
            Subject::Shard => {
                key.space == Space::All && self.steps.len() == 1 && self.token.is_none() && !self.is_batch()
            }
            Subject::Token => key.space == Space::Token && self.is_batch(),
            Subject::Script => false,
        }
    }
}

/// Only a guard can test a version, and only a requirement a field.
#[inline]
fn has_usable_condition(op: &Op) -> bool {
    let tested = match op {
        Op::Guard(Condition::Unchanged(_)) => None,
        Op::Require(Condition::Field(test)) => Some(&test.1),
        _ => op.condition(),
    };
    !matches!(tested, Some(Condition::Unchanged(_) | Condition::Field(_)))
}

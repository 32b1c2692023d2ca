//! Keeps a guarded block whole when Lettuce sends it again.
//!
//! After a lost connection Lettuce sends only the commands that have had no reply, and so no `MULTI`. If that begins behind the block's
//! `ONCE` or `REQUIRE`, it looks like single commands, and runs. So from the first guard on, Lettuce gets no reply until the block ends.
//! What it sends again then begins with that guard, after which nothing runs. It never waits for `QUEUED`, as other libraries do.

use crate::interpreter::{Interpreter, Work};

/// A longer block gets its replies.
const MAX_BYTES: usize = 64 << 10;

/// The replies to the open block's commands, from its first guard on.
#[derive(Default)]
pub(super) struct Withheld(Vec<u8>);

impl Withheld {
    /// Takes the reply to the last command, if that has to wait.
    #[inline]
    pub fn takes(&mut self, work: &Work, interpreter: &Interpreter) -> bool {
        let Work::Reply(text) = work else { return false };
        let waits = interpreter.has_block_of("Lettuce")
            && (!self.0.is_empty() || matches!(interpreter.last_command, "once" | "require"))
            && self.0.len() + text.len() <= MAX_BYTES;
        if waits {
            self.0.extend_from_slice(text);
        }
        waits
    }

    /// What must be sent before any reply that it has not taken.
    #[inline]
    pub fn release(&mut self) -> Option<Work> {
        (!self.0.is_empty()).then(|| Work::Reply(std::mem::take(&mut self.0).into()))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

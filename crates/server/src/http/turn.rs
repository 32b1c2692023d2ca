//! This server's part in a shard's **turn** to promote a learner. A `skein replace` needs it from a majority of the servers.
//!
//! It is a lease, since the command may be killed. It is kept only in memory, and only keeps commands apart: no promise about
//! data rests on it.

use std::sync::Arc;

use axum::Extension;
use axum::extract::Path;
use axum::http::StatusCode;
use parking_lot::Mutex;

use crate::clock;

const LEASE_US: u64 = 15_000_000;

/// The command that last had it, and until when.
#[derive(Default)]
pub(super) struct Turn(Mutex<Option<(u64, u64)>>);

#[derive(Clone, Copy, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Action {
    /// Succeeds unless another command has it now.
    Take,
    /// Succeeds if no other command has had it since this one took it.
    Keep,
    End,
}

impl Turn {
    fn act(&self, action: Action, command: u64, now_us: u64) -> bool {
        let mut turn = self.0.lock();
        let is_own = turn.is_some_and(|(holder, _)| holder == command);
        let is_free = turn.is_none_or(|(_, until_us)| now_us >= until_us);
        let is_granted = is_own || (is_free && matches!(action, Action::Take));
        if is_granted {
            *turn = (!matches!(action, Action::End)).then_some((command, now_us + LEASE_US));
        }
        is_granted
    }
}

pub(super) async fn serve(
    Extension(turn): Extension<Arc<Turn>>,
    Path((action, command)): Path<(Action, u64)>,
) -> (StatusCode, &'static str) {
    if turn.act(action, command, clock::monotonic_us()) {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "it is not this command's turn\n")
    }
}

#[cfg(test)]
mod tests {
    use super::Action::*;
    use super::*;

    #[test]
    fn a_command_that_was_silent_keeps_its_turn_only_if_no_other_has_had_it() {
        let turn = Turn::default();
        assert!(turn.act(Take, 1, 0) && !turn.act(End, 2, 0) && !turn.act(Take, 2, LEASE_US - 1));
        assert!(turn.act(Keep, 1, 2 * LEASE_US) && !turn.act(Take, 2, 2 * LEASE_US));
        assert!(turn.act(Take, 2, 3 * LEASE_US) && turn.act(End, 2, 3 * LEASE_US));
        assert!(!turn.act(Keep, 1, 3 * LEASE_US) && turn.act(Take, 1, 3 * LEASE_US));
    }
}

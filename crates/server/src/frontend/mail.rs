//! What a frontend can be told.

use skein_commands::SlowScript;
use skein_data::{Answer, ShardId};
use skein_protocol::{Refusal, Ticket};

use super::newcomers::{Newcomer, Permit};

pub(super) type Reply = Result<Answer, Refusal>;

/// How a session's request has ended.
pub(crate) enum Completion {
    Reply(Reply),
    SlowScriptRan(Box<SlowScript>),
}

/// A message for a frontend.
pub(crate) enum FrontendMail {
    Accepted(Box<Newcomer>, Permit),
    Replies(Vec<(Ticket, Reply)>),
    /// A slow script has run, or was refused.
    SlowScript(Ticket, Completion),
    /// The published stats now have the leader of each shard.
    LeadersFound,
    /// Clients are over their memory budget, and another frontend has none of the largest.
    OverBudget,
    /// These are now the shards that have failed.
    Failed(Vec<ShardId>),
    /// The node is stopping.
    Close(Closing),
    /// The node is not ready for clients. This is repeated for as long as that lasts.
    NotReady {
        is_draining: bool,
    },
}

/// When a stopping node closes a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Closing {
    /// Once it waits for no answer, and is in no `MULTI` or `WATCH`.
    WhenIdle,
    /// Once it has the answers to what it has sent so far. Nothing more is read.
    WhenAnswered,
}

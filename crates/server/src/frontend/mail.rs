//! What a frontend can be told.

use skein_data::{ShardId, SlotMap, WaiterId};
use skein_frontend::{Closing, Completion, Permit, Reply};
use skein_protocol::Ticket;

use super::newcomers::Newcomer;

/// A message for a frontend.
pub(crate) enum FrontendMail {
    Accepted(Box<Newcomer>, Permit),
    Replies(Vec<(Ticket, Reply)>),
    /// A blocked client should try again.
    Woken(WaiterId),
    /// A slow script has run, or was refused.
    SlowScript(Ticket, Completion),
    /// The published stats now have the leader of each shard.
    LeadersFound,
    /// Clients are over their memory budget, and another frontend has none of the largest.
    OverBudget,
    /// These are now the shards that have failed.
    Failed(Vec<ShardId>),
    /// Slots have moved.
    Slots(SlotMap),
    /// The node is stopping.
    Close(Closing),
    /// The node is not ready for clients. This is repeated for as long as that lasts.
    NotReady {
        is_draining: bool,
    },
}

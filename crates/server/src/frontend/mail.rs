//! What a frontend can be told.

use std::sync::Arc;

use skein_commands::{ClientFilter, ClientRow};
use skein_data::{ShardId, SlotMap, WaiterId};
use skein_frontend::{Closing, Completion, Permit, Reply};
use skein_protocol::{Term, Ticket};
use tokio::sync::oneshot;

use super::newcomers::Newcomer;

/// A message for a frontend.
pub(crate) enum FrontendMail {
    Accepted(Box<Newcomer>, Permit),
    /// With a term, they are unconfirmed.
    Replies(Vec<(Ticket, Reply)>, Option<Term>),
    /// A blocked client should try again.
    Woken(WaiterId),
    /// Another frontend's client, or one of its own, asks about connections.
    Survey(Arc<ClientFilter>, oneshot::Sender<Vec<ClientRow>>),
    /// A slow script or a survey has ended.
    Finished(Ticket, Completion),
    /// The published stats now have the leader of each shard.
    LeadersFound,
    /// Clients are over their memory budget, and another frontend has none of the largest.
    OverBudget,
    /// These are now the shards that have failed.
    Failed(Vec<ShardId>),
    /// The users have been read again.
    UsersReloaded,
    /// Slots have moved.
    Slots(SlotMap),
    /// The node is stopping.
    Close(Closing),
    StopClosing,
    /// The node is not ready for clients. This is repeated for as long as that lasts.
    NotReady,
    /// This is for its subscribers.
    Heard(skein_protocol::Heard),
}

//! What a frontend can be told.

use skein_commands::{RequestId, SlowScript};
use skein_data::Answer;
use skein_protocol::{Refusal, Ticket};
use skein_trust::Channel;

use super::connection::Client;

pub(super) type Reply = Result<Answer, Refusal>;

/// How a session's request has ended.
pub(super) enum Completion {
    Reply(Reply),
    SlowScriptRan(Box<SlowScript>),
}

/// News for a frontend.
pub(super) enum FrontendMail {
    Accepted(Channel),
    Replies(Vec<(Ticket, Reply)>),
    /// A slow script has run, or was refused.
    SlowScript(Ticket, Completion),
    /// Connections from another frontend, and the replies that follow them.
    Moved(Vec<Mover>),
    Forwarded(Vec<Forwarded>),
    /// The node's readings now show what the shards said about their leaders.
    LeadersFound,
    /// Clients hold too much, and another frontend has none that hold the most.
    OverBudget,
    /// The node is stopping.
    Close(Closing),
}

/// When a stopping node hangs up on a client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Closing {
    /// Once it waits for no answer, and is in no `MULTI` or `WATCH`.
    WhenIdle,
    /// Once it has the answers to what it has sent so far. Nothing more is read.
    WhenAnswered,
}

/// A connection between two frontends.
pub(super) struct Mover {
    pub client: Client,
    pub delayed_input: Vec<Vec<u8>>,
    pub delayed_output: Vec<Vec<u8>>,
    /// Its requests for the map, which the next frontend starts again.
    pub map_requests: Vec<RequestId>,
}

/// A reply that follows its connection.
pub(super) struct Forwarded {
    pub serial: u64,
    pub request_id: RequestId,
    pub completion: Completion,
}

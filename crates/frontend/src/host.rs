//! What a frontend needs of the rest of its node.

use std::io;
use std::sync::Arc;

use skein_commands::script::Attempt;
use skein_commands::{NodeInfo, SlowScript, Survey};
use skein_data::{Answer, Walk};
use skein_protocol::{Refusal, Ticket};

use crate::open_wait::WaitChange;
use crate::socket::Socket;

/// Held by a new connection until its first answer. An overloaded node lets only so many in at once.
pub type Permit = Arc<()>;

/// What a replica says to a request.
pub type Reply = Result<Answer, Refusal>;

/// The node of one frontend. Whatever takes time is only started here, and its end is reported to [`Clients`](crate::Clients).
///
/// Tickets are the frontend's own. It uses one again once its request has ended.
pub trait Host {
    /// Its connections.
    type Socket: Socket;

    /// What sessions may ask of the node, the clock included.
    fn node(&self) -> &impl NodeInfo;

    /// How many client connections the whole node has.
    fn connections(&self) -> usize;

    /// A bit for each [site](Socket::site) whose clients are to hear nothing, as an injected fault.
    fn cut_sites(&self) -> u32 {
        0
    }

    /// Counts one more new connection as waiting for its first answer.
    fn permit(&self) -> Permit;

    /// A request has been refused because the node is overloaded.
    fn note_overload(&mut self, now_us: u64);

    /// A session has given out this transaction. It may yet be refused before it is submitted.
    fn observe(&mut self, ticket: Ticket, attempt: &Attempt, now_us: u64);

    /// The name of this frontend's ticket among those of all the node's frontends.
    fn ticket_in_node(&self, ticket: Ticket) -> Ticket {
        ticket
    }

    /// Takes replies under [such names](Self::ticket_in_node). Returns those that are this frontend's, under its own tickets.
    fn pass_to_other_frontends(&mut self, replies: Vec<(Ticket, Reply)>) -> Vec<(Ticket, Reply)> {
        replies
    }

    /// Runs a script in the background. [`Clients::finish`](crate::Clients::finish) must follow.
    fn run_slow(&mut self, ticket: Ticket, script: Box<SlowScript>);

    /// Looks up each shard's leader. [`Clients::on_leaders_found`](crate::Clients::on_leaders_found) must follow.
    fn find_leaders(&mut self);

    /// Has the replica [check all shards](skein_protocol::Command::CheckShards). [`Clients::on_failed`](crate::Clients::on_failed) may follow.
    fn check_shards(&mut self);

    /// Starts a survey, with [`Clients::survey`](crate::Clients::survey) of each frontend if it is of connections.
    /// [`Clients::finish`](crate::Clients::finish) must follow.
    fn survey(&mut self, ticket: Ticket, survey: Survey);

    /// Tells the replica that nobody will ask for this rest of a walk.
    fn stop_walk(&mut self, rest: Walk);

    /// Tells the replica what connections [wait for](skein_protocol::Command::Wait), in this order.
    /// [`Clients::on_woken`](crate::Clients::on_woken) may follow.
    fn wait(&mut self, changes: Vec<WaitChange>);

    /// Has the replica [listen](skein_protocol::Replica::listen) for this connection. [`Clients::on_heard`](crate::Clients::on_heard) must follow.
    fn listen(&mut self, serial: u64, slots: Vec<std::ops::RangeInclusive<u16>>);

    /// Gives the replica the [changes](skein_commands::Subscribers::take_changes) to [count](skein_protocol::Replica::count_subscribers),
    /// and the connection that waits for that, if any.
    fn count_subscribers(&mut self, waiting: Option<(u64, Vec<std::ops::RangeInclusive<u16>>)>);

    /// Ends a socket's output and its events. Its input is left unread.
    fn shut_down(&mut self, socket: &mut Self::Socket) -> io::Result<()>;
}

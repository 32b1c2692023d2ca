//! The messages, and the sizes that they would have with a real booking in them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::plan::WIDEST;
use crate::record::Record;

/// One attempt at a booking.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Booking {
    pub generator: usize,
    pub id: u64,
    pub variant: usize,
    /// How many shards take part.
    pub width: usize,
    /// The server that handles it in each of them. The first, in the train's shard, is the delegate.
    pub servers: [usize; WIDEST],
}

impl Booking {
    pub fn servers(&self) -> &[usize] {
        &self.servers[..self.width]
    }

    pub fn delegate(&self) -> usize {
        self.servers[0]
    }
}

/// What one shard tells another about a booking.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Step {
    /// The receiver's share of the booking, with the delegate's proposal.
    Part,
    Proposal,
    /// The sender's vote and proposal, and word that a majority of its shard has saved its part.
    Vote,
    Outcome,
}

#[derive(Debug, Deserialize, Serialize)]
pub enum ToServer {
    Read { id: u64 },
    Question { number: u64 },
    Commit(Booking),
    Between(Step, Booking),
    Append { round: u64, bytes: usize, work: Duration },
    Ack { round: u64, save_time: Duration },
}

#[derive(Debug, Deserialize, Serialize)]
pub enum ToGenerator {
    Value { id: u64 },
    Testimony { number: u64 },
    Booked { id: u64 },
}

#[derive(Debug, Deserialize, Serialize)]
pub enum ToCoordinator {
    /// All of the sender's links are up.
    Linked,
    /// The sender is past the last slice, and awaits no answer.
    Finished,
    Record(Box<Record>),
}

#[derive(Debug, Deserialize, Serialize)]
pub enum Message {
    Server(ToServer),
    Generator(ToGenerator),
    Coordinator(ToCoordinator),
    Start,
    SendRecord,
}

impl Message {
    /// The bytes to which its frame is padded.
    pub fn size(&self) -> usize {
        match self {
            Self::Server(ToServer::Read { .. }) => 96,
            Self::Server(ToServer::Commit(_)) => 704,
            Self::Server(ToServer::Between(Step::Part, _)) => 160,
            Self::Server(ToServer::Between(Step::Vote, _)) => 80,
            Self::Server(ToServer::Append { bytes, .. }) => 64 + bytes,
            Self::Generator(ToGenerator::Booked { .. }) => 72,
            _ => 48,
        }
    }
}

/// The messages of a turn, each with its receiver.
#[derive(Default)]
pub struct Outbox(pub Vec<(usize, Message)>);

impl Outbox {
    pub fn server(&mut self, to: usize, message: ToServer) {
        self.0.push((to, Message::Server(message)));
    }

    pub fn generator(&mut self, to: usize, message: ToGenerator) {
        self.0.push((to, Message::Generator(message)));
    }
}

//! The queues of large messages, one for each peer.
//!
//! A connection is given the next message only when the last has left. Until then a message waits here, where it can still
//! be dropped. The protocol resends whatever gets no answer, so without that a link that has fallen behind would carry
//! mostly copies and replies that nobody waits for, and would never catch up. A message is dropped:
//!
//! - if a copy of it is still queued;
//! - if it is the reply to a read, and has waited so long that its delegate is about to give up;
//! - if its link has its share of a **budget**, which all links have in common. That share is as much as is still free. So
//!   the sum is bounded in a cluster of any size, and stalled links leave room for the others.
//!
//! Replies to reads and polls have a budget of their own. A read costs its sender next to nothing, and a flood of them must not keep
//! writes from ending.

use std::collections::{HashSet, VecDeque};

use skein_data::{Map, Timestamp};
use skein_protocol::{
    Ballot, Bookmark, Evidence, GroupMessage, Message, NodeId, Notice, Position, Request, TxnId,
};

/// The most bytes that are queued for one connection.
pub(super) const BACKLOG_BYTES: usize = 32 << 20;

/// The budgets for the replies to reads, and for all else.
pub(super) const BUDGET_BYTES: [usize; 2] = [128 << 20, 256 << 20];

/// A reply is dropped if it has not begun to leave in this time. That leaves it some of its read's deadline to get there.
pub(super) const REPLY_LIFE_US: u64 = 500_000;

#[derive(Default)]
pub(super) struct BulkQueues {
    /// Only those that hold anything.
    queues: Map<NodeId, Queue>,
    held_bytes: [usize; 2],
    /// How many messages were dropped, apart from copies.
    pub dropped: u64,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Entry, Message)>,
    /// The message that the connection has been given. It counts as queued until the next is asked for.
    leaving: Option<Entry>,
    subjects: HashSet<Subject>,
    held_bytes: [usize; 2],
}

#[derive(Clone, Copy)]
struct Entry {
    subject: Subject,
    bytes: usize,
    queued_us: u64,
}

/// What the copies of a message have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Request(TxnId),
    Reply(TxnId),
    Vote(TxnId, Ballot, Timestamp),
    Outcome(TxnId),
    Blocks { nonce: u64, after: Position },
    Published(u16, Bookmark),
}

impl Subject {
    fn of(message: &Message) -> Self {
        match message {
            Message::Request(
                Request::Part { id, .. } | Request::Read(id, _) | Request::OptimisticRead(id, ..),
            ) => Self::Request(*id),
            Message::ReadReply(id, _) => Self::Reply(*id),
            Message::Evidence(Evidence::Vote(vote)) => Self::Vote(vote.id, vote.ballot, vote.timestamp),
            Message::Evidence(Evidence::Outcome(id, _)) => Self::Outcome(*id),
            &Message::Group(_, GroupMessage::Blocks { nonce, after, .. }) => Self::Blocks { nonce, after },
            Message::Notice(Notice::Polled(polled) | Notice::PolledPastGap(polled)) => {
                Self::Published(polled.poll.range.first, polled.poll.from)
            }
            _ => unreachable!("no other message has a payload"),
        }
    }

    fn budget(self) -> usize {
        usize::from(!matches!(self, Self::Reply(_) | Self::Published(..)))
    }
}

impl Queue {
    fn release(&mut self, Entry { subject, bytes, .. }: Entry, all_bytes: &mut [usize; 2]) {
        self.subjects.remove(&subject);
        self.held_bytes[subject.budget()] -= bytes;
        all_bytes[subject.budget()] -= bytes;
    }

    /// Drops the replies at the head that are too old, and returns their number.
    fn expire(&mut self, now_us: u64, all_bytes: &mut [usize; 2]) -> u64 {
        let is_late = |(entry, _): &mut (Entry, _)| {
            matches!(entry.subject, Subject::Reply(_)) && now_us > entry.queued_us + REPLY_LIFE_US
        };
        let mut count = 0;
        while let Some((entry, _)) = self.waiting.pop_front_if(is_late) {
            self.release(entry, all_bytes);
            count += 1;
        }
        count
    }
}

impl BulkQueues {
    /// The peers for which anything is queued.
    pub fn peers(&self) -> Vec<NodeId> {
        self.queues.keys().copied().collect()
    }

    /// Queues or drops a message that has a [payload](Message::payload_bytes).
    pub fn push(&mut self, to: NodeId, message: Message, now_us: u64) {
        let (subject, bytes) = (Subject::of(&message), message.payload_bytes() as usize);
        let (queue, budget) = (self.queues.entry(to).or_default(), subject.budget());
        self.dropped += queue.expire(now_us, &mut self.held_bytes);
        let free_bytes = BUDGET_BYTES[budget].saturating_sub(self.held_bytes[budget]);
        if queue.subjects.contains(&subject) {
            return;
        }
        if queue.held_bytes[budget] >= free_bytes.min(BACKLOG_BYTES) {
            self.dropped += 1;
            return;
        }
        queue.subjects.insert(subject);
        queue.held_bytes[budget] += bytes;
        self.held_bytes[budget] += bytes;
        queue.waiting.push_back((Entry { subject, bytes, queued_us: now_us }, message));
    }

    /// The next message for `peer`. Call this only when the last has left.
    pub fn pop(&mut self, peer: NodeId, now_us: u64) -> Option<Message> {
        let queue = self.queues.get_mut(&peer)?;
        if let Some(entry) = queue.leaving.take() {
            queue.release(entry, &mut self.held_bytes);
        }
        self.dropped += queue.expire(now_us, &mut self.held_bytes);
        let Some((entry, message)) = queue.waiting.pop_front() else {
            self.queues.remove(&peer);
            return None;
        };
        queue.leaving = Some(entry);
        Some(message)
    }

    /// Drops all that is queued for `peer`.
    pub fn clear(&mut self, peer: NodeId) {
        let held_bytes = self.queues.remove(&peer).unwrap_or_default().held_bytes;
        self.held_bytes.iter_mut().zip(held_bytes).for_each(|(all, own)| *all -= own);
    }
}

//! Messages between two shards that followers carry, to spare a busy leader the packets.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Message;
use crate::NodeId;

/// What one node has sent another in one turn. It passes at most one follower of each of their shards.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parcel {
    /// Its first sender.
    pub from: NodeId,
    /// Its last receiver.
    pub to: NodeId,
    /// The replica at which it enters that receiver's shard.
    pub entry: u8,
    /// Whether a client waits for it.
    pub is_urgent: bool,
    /// Counts the parcels from that sender to that receiver.
    pub number: u32,
    /// Why it is on its way.
    pub trip: Trip,
    /// The encoded messages, which a carrier need not read.
    pub contents: Bytes,
}

/// A parcel is sent once by way of carriers, and at most once more without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Trip {
    /// The original.
    Carried,
    /// A copy, because a carrier has been given up.
    Resent,
    /// A copy, because something is missing, long after the original. If it arrives first, the carriers' way is broken.
    Overdue,
}

/// From a leader to a node that works with it: which of its followers take parcels for it. With `None` it takes them itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Carriers {
    /// For messages that only free its keys. If it names none, it waits for those like a client.
    pub patient: Option<u8>,
    /// For messages that a client waits for.
    pub urgent: Option<u8>,
    /// This one may not have passed on what it was sent in the last so many microseconds.
    pub stalled: Option<(u8, u32)>,
    /// A parcel for the sender has gone missing, so neither node should use any carriers with the other for a while.
    pub are_broken: bool,
}

impl Parcel {
    /// Whether `sender` may have passed it to `receiver`. Only a replica of one of the two shards speaks for its first sender.
    pub fn may_pass(&self, sender: NodeId, receiver: NodeId) -> bool {
        let (from, to) = (self.from.shard, self.to.shard);
        from != to && [(from, from), (from, to), (to, to)].contains(&(sender.shard, receiver.shard))
    }

    /// Its messages, up to the first that cannot be read, or that has no place in a parcel.
    pub fn messages(&self) -> impl Iterator<Item = Message> {
        let mut rest = &self.contents[..];
        std::iter::from_fn(move || {
            let message;
            (message, rest) = postcard::take_from_bytes(rest).ok()?;
            matches!(message, Message::Evidence(_) | Message::Request(_) | Message::Carriers(_))
                .then_some(message)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Request, Routing};

    fn node(shard: u16) -> NodeId {
        NodeId { shard, replica: 1 }
    }

    fn parcel(from: u16, to: u16, messages: &[Message], rest: &[u8]) -> Parcel {
        let mut contents = Vec::new();
        messages.iter().for_each(|message| crate::encode(message, &mut contents));
        let (contents, trip) = ([&contents, rest].concat().into(), Trip::Carried);
        Parcel { from: node(from), to: node(to), entry: 0, is_urgent: false, number: 1, trip, contents }
    }

    #[test]
    fn a_parcel_ends_at_garbage_at_another_parcel_and_at_what_only_its_sender_may_say() {
        let good = Message::Request(Request::Ended(Vec::new()));
        for bad in [parcel(2, 1, &[], &[]).into(), Routing::NotLeader(None).into()] {
            let parcel = parcel(0, 1, &[good.clone(), bad, good.clone()], &[]);
            assert_eq!(parcel.messages().count(), 1);
        }
        assert_eq!(parcel(0, 1, &[good.clone(), good], &[0xff; 9]).messages().count(), 2);
    }

    #[test]
    fn a_parcel_passes_only_forwards_and_only_between_two_shards() {
        let hops = [(0, 0), (0, 1), (1, 1), (1, 0), (2, 1), (0, 2)];
        let passes =
            |parcel: Parcel| hops.map(|(sender, receiver)| parcel.may_pass(node(sender), node(receiver)));
        assert_eq!(passes(parcel(0, 1, &[], &[])), [true, true, true, false, false, false]);
        assert_eq!(passes(parcel(1, 1, &[], &[])), [false; 6]);
    }
}

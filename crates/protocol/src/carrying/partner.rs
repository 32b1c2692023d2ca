//! What a node keeps about one node of another shard: who waits for its messages, and which carriers each has named.

use super::arrivals::Arrivals;
use crate::context::Context;
use crate::{Carriers, Evidence, Index, Message, NodeId, Request, Routing, TxnId};

/// A larger message is not worth copying to save a packet, and would hold up the log.
const LARGEST_CARRIED_BYTES: u64 = 1 << 10;

/// Named carriers are used for this many `retry_us`, and named again after half of that.
const VALID_RETRIES: u64 = 4;

/// How a message may travel. All those of one turn go the way of the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Patient,
    Urgent,
    /// It is never carried.
    Direct,
    /// Nor is this, which shows that an earlier message may have been lost.
    Repair,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Partner {
    /// What it has last named, and what it has last been told, each with the end of its validity.
    heard: (Carriers, u64),
    told: (Carriers, u64),
    direct_until_us: u64,
    parcels_sent: u32,
    pub arrivals: Arrivals,
    /// The last part that it was sent.
    last_part: Option<TxnId>,
    /// As a delegate it waits for a summary that covers this block.
    awaited: Option<Index>,
    /// The last of its transactions that did not touch its own shard, whose followers must therefore not hear of it.
    last_outside: Option<TxnId>,
}

/// Whether its sender has waited in vain for something.
#[inline]
pub(super) fn asks_again(message: &Message) -> bool {
    matches!(
        message,
        Message::Request(Request::QueryStatus(_)) | Message::Routing(Routing::WhoLeads | Routing::Missing(_))
    )
}

impl Partner {
    /// Takes note of a message from `me` to this partner.
    pub fn classify(&mut self, to: NodeId, message: &Message, me: NodeId) -> Urgency {
        let urgency = match message {
            Message::Request(Request::Part { id, destinations, .. }) => {
                let is_repeated = self.last_part.is_some_and(|it| it.issuer() == id.issuer() && *id <= it);
                self.last_part = if is_repeated { self.last_part } else { Some(*id) };
                match () {
                    () if is_repeated => Urgency::Repair,
                    () if destinations.contains(&me.shard) => Urgency::Urgent,
                    () => Urgency::Direct,
                }
            }
            Message::Evidence(Evidence::Proposal(proposal)) => {
                if proposal.id.delegate == to {
                    self.awaited = self.awaited.max(Some(proposal.index));
                }
                if proposal.destinations.contains(&to.shard) {
                    Urgency::Urgent
                } else {
                    self.last_outside = self.last_outside.max(Some(proposal.id));
                    Urgency::Direct
                }
            }
            Message::Evidence(Evidence::Vote(vote)) if vote.id.delegate == to => {
                if Some(vote.id) > self.last_outside { Urgency::Urgent } else { Urgency::Direct }
            }
            Message::Evidence(Evidence::QuorumAck(held)) if self.awaited.is_some() => {
                self.awaited.take_if(|index| held.index >= *index);
                Urgency::Urgent
            }
            Message::Evidence(Evidence::Vote(_) | Evidence::QuorumAck(_))
            | Message::Request(Request::Release(_) | Request::AskEnded(_) | Request::Ended(_)) => {
                Urgency::Patient
            }
            _ if asks_again(message) => Urgency::Repair,
            _ => Urgency::Direct,
        };
        urgency.max(if message.payload_bytes() > LARGEST_CARRIED_BYTES { Urgency::Direct } else { urgency })
    }

    pub fn hear(&mut self, carriers: Carriers, cx: &Context) {
        self.heard = (carriers, cx.now_us + VALID_RETRIES * cx.timing.retry_us);
    }

    /// Those of its followers that take its parcels.
    pub fn carriers(&self, cx: &Context) -> Carriers {
        if cx.now_us < self.heard.1 { self.heard.0 } else { Carriers::default() }
    }

    /// The message that names this node's `own` carriers, if the partner needs one.
    pub fn tell(&mut self, own: Carriers, cx: &Context) -> Option<Message> {
        let valid_us = VALID_RETRIES * cx.timing.retry_us;
        let is_fresh = own == Carriers::default() || cx.now_us + valid_us / 2 < self.told.1;
        if own == self.told.0 && is_fresh {
            return None;
        }
        self.told = (Carriers { stalled: None, ..own }, cx.now_us + valid_us);
        Some(own.into())
    }

    /// Whether it may be sending urgent parcels to this replica, or, if they `count`, patient ones.
    pub fn uses(&self, replica: u8, patient_count: bool, cx: &Context) -> bool {
        let (Carriers { patient, urgent, .. }, until_us) = self.told;
        cx.now_us < until_us && (urgent == Some(replica) || patient_count && patient == Some(replica))
    }

    pub fn is_direct(&self, cx: &Context) -> bool {
        cx.now_us < self.direct_until_us
    }

    /// Sends it nothing by way of carriers for so long. Returns false if that was so already.
    pub fn go_direct(&mut self, for_us: u64, cx: &Context) -> bool {
        let was_direct = self.is_direct(cx);
        self.direct_until_us = self.direct_until_us.max(cx.now_us + for_us);
        !was_direct
    }

    pub fn next_number(&mut self) -> u32 {
        self.parcels_sent = self.parcels_sent.wrapping_add(1);
        self.parcels_sent
    }
}

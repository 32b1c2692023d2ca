//! What has become known in one run, and whether it all fits together.

use skein_data::{Answer, Output, Timestamp};
use skein_protocol::{Event, NodeId, Outcome, Refusal, Ticket, TxnId};

use crate::node::fingerprint;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Facts {
    /// Sorted, like the next.
    timestamps: Vec<(TxnId, Timestamp)>,
    outcomes: Vec<(TxnId, u64)>,
    /// Each transaction appends one byte to a key on either shard, so the lengths say in what order they ran.
    pub lengths: [Option<[i64; 2]>; 2],
    /// The second was asked for after the first had been answered.
    pub in_sequence: bool,
    /// The second only reads, at this delegate.
    reader: Option<NodeId>,
    pub disagreement: bool,
    /// A client got anything but a commit.
    pub surprise: bool,
}

/// Notes `value` for `id`, and returns whether that agrees with what was known.
fn agrees<T: PartialEq>(known: &mut Vec<(TxnId, T)>, id: TxnId, value: T) -> bool {
    match known.binary_search_by_key(&id, |(id, _)| *id) {
        Ok(at) => known[at].1 == value,
        Err(at) => {
            known.insert(at, (id, value));
            true
        }
    }
}

impl Facts {
    pub fn with_reader(delegate: NodeId) -> Self {
        Self { reader: Some(delegate), ..Self::default() }
    }

    pub fn on_event(&mut self, event: &Event) {
        self.disagreement |= !match event {
            Event::Final(id, timestamp) | Event::Delivered(id, timestamp) => {
                agrees(&mut self.timestamps, *id, *timestamp)
            }
            // A shard may give up a read that others decide.
            Event::Learned(id, Outcome::Refused) if Some(id.delegate) == self.reader => true,
            Event::Learned(id, outcome) => agrees(&mut self.outcomes, *id, fingerprint(outcome)),
            _ => true,
        };
    }

    pub fn on_reply(&mut self, ticket: Ticket, reply: &Result<Answer, Refusal>) {
        match reply {
            Ok(Answer::Committed(outputs)) => {
                let length = |at: usize| match &outputs[at % outputs.len()].1 {
                    Output::Integer(length) => *length,
                    // A script's reply, such as `:1`, or `:11` for both keys.
                    Output::String(reply) => i64::from(reply[1 + at / outputs.len()] - b'0'),
                    _ => 0,
                };
                self.surprise |= self.lengths[ticket as usize].replace([length(0), length(1)]).is_some();
            }
            _ => self.surprise = true,
        }
    }

    pub fn has_refusal(&self) -> bool {
        self.outcomes.iter().any(|(_, outcome)| *outcome == fingerprint(&Outcome::Refused))
    }

    pub fn is_strictly_serializable(&self) -> bool {
        let fits = |order: [i64; 2]| {
            self.lengths
                .iter()
                .zip(order)
                .all(|(lengths, place)| lengths.is_none_or(|both| both == [place; 2]))
        };
        let [in_order, reversed] = if self.reader.is_some() { [[1, 1], [1, 0]] } else { [[1, 2], [2, 1]] };
        !self.surprise && (fits(in_order) || (fits(reversed) && !self.in_sequence))
    }
}

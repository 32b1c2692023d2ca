//! Turning one shard's acks into what a majority of it holds.

use skein_format::{Ballot, MAX_REPLICAS, QuorumAck};

/// The acks under the highest ballot seen. Acks under older ballots remain valid, but are not needed, because the new
/// leader proposes everything unfinished again.
#[derive(Clone, Debug, Default)]
pub(crate) struct Quorum {
    replicas: u8,
    held: QuorumAck,
    indexes: [u64; MAX_REPLICAS],
    clocks: [u64; MAX_REPLICAS],
}

/// The largest number that a majority reaches, if each of the `replicas` has its own of the `values`.
pub fn majority_of(mut values: [u64; MAX_REPLICAS], replicas: u8) -> u64 {
    let values = &mut values[..replicas.into()];
    values.sort_unstable();
    values[(values.len() - 1) / 2]
}

impl Quorum {
    pub fn new(replicas: u8) -> Self {
        Self { replicas, ..Self::default() }
    }

    pub fn held(&self) -> QuorumAck {
        self.held
    }

    /// Counts one replica's ack, and returns what a majority has acked under that ballot, unless it is an old one.
    pub fn count(&mut self, replica: u8, saved: QuorumAck) -> Option<QuorumAck> {
        self.enter(saved.ballot)?;
        let at = usize::from(replica);
        self.indexes[at] = self.indexes[at].max(saved.index);
        self.clocks[at] = self.clocks[at].max(saved.clock);
        // The two majorities may differ. Each alone meets the majority that elects any later leader.
        let [index, clock] = [self.indexes, self.clocks].map(|values| majority_of(values, self.replicas));
        Some(QuorumAck { ballot: saved.ballot, index, clock })
    }

    /// Notes that a majority holds `held`. If any of that is news, returns all that it is now known to hold.
    pub fn raise(&mut self, held: QuorumAck) -> Option<QuorumAck> {
        self.enter(held.ballot)?;
        let is_news = !self.held.covers(held);
        self.held.index = self.held.index.max(held.index);
        self.held.clock = self.held.clock.max(held.clock);
        is_news.then_some(self.held)
    }

    /// Starts afresh if `ballot` is new. Returns `None` if it is old.
    fn enter(&mut self, ballot: Ballot) -> Option<()> {
        if ballot > self.held.ballot {
            *self = Self { held: QuorumAck { ballot, ..QuorumAck::default() }, ..Self::new(self.replicas) };
        }
        (ballot == self.held.ballot).then_some(())
    }
}

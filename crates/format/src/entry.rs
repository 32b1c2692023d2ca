//! The entries of a shard's log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::{ShardState, Timestamp, TokenWindow, Verdict};

use crate::{Block, Decision, Destinations, Horizon, OriginTag, Packed, TxnId};

/// One entry of a shard's log. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The shard bids a timestamp for a transaction.
    Propose(TxnId, Proposed),
    /// The transaction takes effect here, after all that were delivered before it.
    Deliver {
        /// The transaction.
        id: TxnId,
        /// What was decided.
        decision: Arc<Decision>,
        /// Applying it reads and writes this much.
        cost_bytes: u64,
        /// If it has a token, how far the token clock has gone on since the proposal. The token is dated by that.
        token_delay_ms: u64,
    },
    /// The transaction is refused.
    Abandon(TxnId),
    /// Some ended transactions need no longer be remembered; see `forgetting`.
    Forget {
        /// What delegates are done with.
        horizons: Vec<Horizon>,
        /// Transactions whose end all their other destinations hold.
        ended_everywhere: Vec<TxnId>,
        /// The shard's time.
        window: TokenWindow,
    },
    /// A script that has had no vote gets the steps of a later run; see `scripts`. Or a part is withdrawn; see `withdrawing`.
    Amend(TxnId, Packed),
    /// The transaction is decided, but by a vote from the other side of an unsafe recovery, which this shard's data
    /// contradicts. It changes nothing here.
    Skip(TxnId, Arc<Decision>),
    /// A transaction that has had no vote which can count gets this time of the shard, in milliseconds; see `dating`.
    Date(TxnId, u64),
    /// Which slots the shard has from here on. A delivery that changes them follows in the same block.
    Slots(Arc<ShardState>),
    /// Somebody reads the shard's changes.
    Tick {
        /// Every later proposal is above this.
        clock: u64,
        /// The shard's time.
        window: TokenWindow,
        /// Replicas record changes at least until the shard's time is this.
        records_until_ms: u64,
        /// See [`Tick::nonce`](crate::Tick::nonce).
        nonce: u64,
    },
    /// What the next delivery, in the same block, publishes.
    Published(Vec<skein_data::Publication>),
    /// The vote on a loose transaction. Only release 0.3.0 writes this.
    Vote(TxnId, Box<Verdict>),
    /// The next delivery or skip, in the same block, is of a part that was withdrawn with this fate.
    Withdrawn(Destinations),
    /// As [`Published`](Self::Published), and with all keyspace events of that delivery, which may be none. Since level 5.
    Announced(Vec<skein_data::Publication>),
    /// The transaction is decided so, but stays open, because the leader's data contradicts its verdict; see `holding`. Since level 5.
    Hold(TxnId, Arc<Decision>),
}

impl Entry {
    /// The entries of a block.
    pub fn all_in(block: &Block) -> impl Iterator<Item = Self> {
        let mut rest = &block.payload[..];
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).expect("a checksummed block holds whole entries");
            Some(entry)
        })
    }
}

/// A part, and what its shard's leader fixed for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposed {
    /// The timestamp that this shard proposed.
    pub timestamp: Timestamp,
    /// All the transaction's shards.
    pub destinations: Destinations,
    /// This shard's part, encoded.
    pub part: Packed,
    /// The time that the part sees.
    pub window: TokenWindow,
    /// That time was read while the transaction held all its locks, and is no longer the proposal's.
    pub is_dated: bool,
    /// The shard's origin at the time.
    pub origin: OriginTag,
    /// Set for the delivery of a withdrawn part: what the shard's vote says of the steps that are left.
    #[serde(skip)]
    pub verdict_on_rest: Option<Box<Verdict>>,
}

impl Proposed {
    /// Gives the part the time that an [`Entry::Date`] names.
    pub fn date(&mut self, now_ms: u64) {
        (self.window.now_ms, self.is_dated) = (now_ms, true);
    }

    /// Prepares a withdrawn part for its delivery.
    pub fn narrow_verdict(&mut self, decision: &Decision) {
        self.verdict_on_rest = Some(self.own_verdict(decision).on_rest(&self.part.unpack()).into());
    }

    /// What this shard voted on the part's steps.
    pub fn own_verdict<'a>(&'a self, decision: &'a Decision) -> &'a Verdict {
        if let Some(verdict) = &self.verdict_on_rest {
            return verdict;
        }
        let own = self.destinations.iter().position(|&shard| shard == self.timestamp.shard);
        &decision.verdicts[own.expect("only a destination proposes")]
    }

    /// The part that is delivered in place of this one, if `decision` revises it. It keeps this shard's counts of subscribers.
    #[inline]
    pub fn revised_part(&self, decision: &Decision) -> Option<Packed> {
        let revision = decision.revision(self.timestamp.shard)?;
        if !matches!(self.own_verdict(decision), Verdict::Yes(outputs) if !outputs.is_empty()) {
            return Some(revision.clone());
        }
        let new = crate::PreparedPart::from(revision);
        let answered = new.publishes().then(|| new.with_answers_of(&self.part.unpack())).flatten();
        Some(answered.map_or_else(|| revision.clone(), |part| new.with_steps_of(part).packed().clone()))
    }
}

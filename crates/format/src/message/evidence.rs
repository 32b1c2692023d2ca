//! What leaders say about a transaction, and what is concluded from it.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use skein_data::script::Usage;
use skein_data::{Key, Precision, ShardId, Timestamp, Verdict, Write};
use smallvec::SmallVec;

use crate::{Ballot, Index, Packed, PreparedPart, TxnId};

/// The shards that a transaction touches, in ascending order.
pub type Destinations = SmallVec<[ShardId; 4]>;

/// The facts from which a final timestamp and an outcome follow.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Evidence {
    /// A leader's proposal.
    Proposal(Proposal),
    /// A leader's vote.
    Vote(Vote),
    /// A leader's summary of the acks that it has.
    QuorumAck(QuorumAck),
    /// The outcome, from any node that knows it.
    Outcome(TxnId, Outcome),
    /// The leader of this ballot has granted the transaction its lock for this timestamp. It votes once all shards have.
    Locked(TxnId, Ballot, Timestamp, Dating, Option<Box<Offer>>),
    /// What the sender's shard has committed about its part of a loose transaction.
    Fate(TxnId, Box<Fate>),
    /// A leader's word to a script's decider, which nobody else is sent. It needs level 4.
    Loan(Arc<Loan>),
}

/// What the shard that decides a script last may count in place of another shard's vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loan {
    /// The transaction.
    pub id: TxnId,
    /// The lender's ballot.
    pub ballot: Ballot,
    /// The largest of the proposals that the lender held.
    pub timestamp: Timestamp,
    /// The verdict on the part without its steps on the keys that it [reads](Self::reads).
    pub verdict: Verdict,
    /// Present if it depends on the time, as an [`Offer`] does.
    pub validity: Option<Validity>,
    /// The keys that are lent.
    pub keys: Vec<LentKey>,
}

/// One key of a [`Loan`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LentKey {
    /// The key.
    pub key: Key,
    /// What the part does with it.
    pub usage: Usage,
    /// The transaction just ahead at this key, if the lender has yet to deliver that. It has been lent the key for the same usage.
    pub after: Option<TxnId>,
    /// If the part reads the key and nothing is ahead, the records that it needs, without the deadline.
    pub records: Vec<Write>,
}

impl Loan {
    /// Whether the decider certifies the steps on `key`.
    pub fn reads(&self, key: &Key) -> bool {
        self.keys.iter().any(|lent| lent.usage == Usage::Reads && lent.key == *key)
    }
}

/// Whether a shard keeps its part of a [loose](skein_data::Sharing::is_loose) transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fate {
    /// The shards that it took for healthy when it withdrew, itself included. Empty if it keeps all.
    pub healthy: Destinations,
    /// The shards that should answer with their own.
    pub asks: Destinations,
}

/// A verdict that depends on the time. While it is valid, the shard that decides last may count it as a vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    /// The verdict at the time of the part's proposal.
    pub verdict: Verdict,
    /// For how long it stays true.
    pub validity: Validity,
}

/// A span of time that the deciding shard can measure on its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Validity {
    /// It began after that shard's leader of this ballot had proposed the transaction.
    pub after: Ballot,
    /// It lasts at least this long.
    pub for_ms: u16,
}

/// What a part that has its lock means for the dates of the other shards. Of several, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Dating {
    /// It has voted without a date.
    Unneeded,
    /// It has yet to vote, and shows its shard's time this closely.
    Needed(Precision),
    /// It has voted with a date, so the moment at which the transaction takes effect has passed.
    Done,
    /// It waits until all have their locks before it says more, so no shard may be dated yet. Only release 0.3.0 says this.
    Later,
}

impl Evidence {
    /// The ballot under which its sender leads, if it says.
    pub fn ballot(&self) -> Option<Ballot> {
        match self {
            Self::Proposal(Proposal { ballot, .. }) | Self::Vote(Vote { ballot, .. }) => Some(*ballot),
            Self::QuorumAck(QuorumAck { ballot, .. }) | Self::Locked(_, ballot, ..) => Some(*ballot),
            Self::Loan(loan) => Some(loan.ballot),
            Self::Outcome(..) | Self::Fate(..) => None,
        }
    }
}

/// The timestamp that one shard proposes for a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    /// The transaction.
    pub id: TxnId,
    /// All its shards.
    pub destinations: Destinations,
    /// The ballot of the proposing leader.
    pub ballot: Ballot,
    /// A prefix of that leader's log that contains the proposal.
    pub index: Index,
    /// The proposed timestamp, which includes the shard's number.
    pub timestamp: Timestamp,
    /// The shard has a small disk, so the other destinations must not cast large votes unannounced.
    pub has_small_disk: bool,
    /// Its leader may wait for the other destinations' votes, so none of them may wait for this one's.
    pub votes_last: bool,
}

/// One shard's verdict on a transaction, supposing that `timestamp` turns out final.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The transaction.
    pub id: TxnId,
    /// The voter's ballot.
    pub ballot: Ballot,
    /// The largest of the proposals that the voter held.
    pub timestamp: Timestamp,
    /// The verdict.
    pub verdict: Verdict,
    /// The voter's shard has been through an unsafe recovery since it proposed the transaction.
    pub spans_origins: bool,
    /// The part has a date.
    pub is_dated: bool,
}

/// What a majority of a shard has acked under one ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuorumAck {
    /// The ballot.
    pub ballot: Ballot,
    /// A majority holds the log up to here.
    pub index: Index,
    /// A majority has saved a clock of at least this.
    pub clock: u64,
}

impl QuorumAck {
    /// Whether a majority that holds this holds `needed` too.
    pub fn covers(self, needed: Self) -> bool {
        self.ballot == needed.ballot && self.index >= needed.index && self.clock >= needed.clock
    }
}

/// How a transaction ended. Every node that learns this learns the same.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// A destination abandoned it. It has no place in the order, and changes nothing.
    Refused,
    /// Every destination voted.
    Decided(Arc<Decision>),
}

/// A transaction's place in the order, and each shard's verdict.
#[derive(Debug)]
pub struct Decision {
    /// The final timestamp.
    pub timestamp: Timestamp,
    /// One verdict for each destination, in their order.
    pub verdicts: SmallVec<[Verdict; 2]>,
    /// One of the votes [spans origins](Vote::spans_origins). Equality ignores this, because another node may have
    /// reached the same decision from an earlier vote.
    pub spans_origins: bool,
    /// The parts that its decider's last run has left in place of those that these shards have proposed. The verdicts are on these.
    pub revisions: Box<[(ShardId, Packed)]>,
}

/// A decision as it is encoded, with its [revisions](Verdict::Revision) behind its verdicts.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Decision")]
struct StoredDecision<V> {
    timestamp: Timestamp,
    verdicts: V,
    spans_origins: bool,
}

struct StoredVerdicts<'a>(&'a Decision);

impl Serialize for StoredVerdicts<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Decision { verdicts, revisions, .. } = self.0;
        let mut all = serializer.serialize_seq(Some(verdicts.len() + revisions.len()))?;
        verdicts.iter().try_for_each(|verdict| all.serialize_element(verdict))?;
        for (shard, part) in revisions {
            all.serialize_element(&Verdict::Revision(Box::new((*shard, part.0.clone()))))?;
        }
        all.end()
    }
}

impl Serialize for Decision {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { timestamp, spans_origins, .. } = *self;
        StoredDecision { timestamp, verdicts: StoredVerdicts(self), spans_origins }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Decision {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let StoredDecision { timestamp, mut verdicts, spans_origins } =
            StoredDecision::<SmallVec<[Verdict; 2]>>::deserialize(deserializer)?;
        let mut revisions = Vec::new();
        while let [_, .., Verdict::Revision(revision)] = &verdicts[..] {
            let part = Packed(revision.1.clone());
            PreparedPart::decode(part.clone()).map_err(de::Error::custom)?;
            revisions.insert(0, (revision.0, part));
            verdicts.pop();
        }
        Ok(Self { timestamp, verdicts, spans_origins, revisions: revisions.into() })
    }
}

impl PartialEq for Decision {
    fn eq(&self, other: &Self) -> bool {
        (self.timestamp, &self.verdicts, &self.revisions)
            == (other.timestamp, &other.verdicts, &other.revisions)
    }
}

impl Eq for Decision {}

impl Hash for Decision {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.timestamp, &self.verdicts, &self.revisions).hash(state);
    }
}

impl Outcome {
    /// Its approximate size in a message.
    pub fn size_bytes(&self) -> u64 {
        if let Self::Decided(decision) = self { decision.size_bytes() } else { 0 }
    }
}

impl Decision {
    /// One that spans no origins, and replaces no part.
    pub fn new(timestamp: Timestamp, verdicts: SmallVec<[Verdict; 2]>) -> Self {
        Self { timestamp, verdicts, spans_origins: false, revisions: Box::default() }
    }

    /// The part that `shard` delivers, if that is not the one which it has proposed.
    #[inline]
    pub fn revision(&self, shard: ShardId) -> Option<&Packed> {
        self.revisions.iter().find(|(other, _)| *other == shard).map(|(_, part)| part)
    }

    /// Its approximate size in a message or in the log.
    pub fn size_bytes(&self) -> u64 {
        let revisions = self.revisions.iter().map(|(_, part)| part.len());
        self.verdicts.iter().map(Verdict::size_bytes).chain(revisions).sum::<usize>() as u64
    }

    /// How many transactions it counts as toward `Limits::forget_batch`. Shards keep its
    /// outputs in memory, and in every checkpoint, until they forget it.
    pub fn weight(&self) -> u64 {
        1 + self.size_bytes() / 2_048
    }
}

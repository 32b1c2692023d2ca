//! The result of one step.

use serde::{Deserialize, Serialize};

use crate::limits::{ELEMENT_OVERHEAD_BYTES, FIELD_OVERHEAD_BYTES};
use crate::{Blob, Score, Watched};

/// The types of value that clients know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ValueType {
    /// A string.
    String,
    /// A hash.
    Hash,
    /// A set.
    Set,
    /// A sorted set.
    SortedSet,
    /// A list.
    List,
    /// A stream.
    Stream,
}

/// Fields and their values, in the order of their names.
pub type Fields = Vec<(Blob, Blob)>;

/// The result of a step.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Output {
    /// The key does not exist.
    Nil,
    /// A count, a length or a sum.
    Integer(i64),
    /// A string.
    String(Blob),
    /// What `WATCH` needs to know of a key.
    Version(Watched),
    /// The type of a key's value.
    Type(ValueType),
    /// Some or all of a hash table.
    Fields {
        /// The cursor from which to go on, or 0 at the end.
        next: u32,
        /// The fields.
        fields: Fields,
    },
    /// What a walk has found.
    Walked(Box<WalkResult>),
    /// A sorted set's score.
    Score(Score),
    /// Several outputs, such as a range of elements.
    Array(Vec<Output>),
}

/// What the legs of a walk read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum KeySource {
    /// Each shard's store, as it is then.
    #[default]
    Store,
    /// A snapshot that has yet to be taken. The request is then a transaction of all the walk's shards, which takes it.
    NewSnapshot,
    /// The snapshot that was taken by the delegate's transaction with this sequence number.
    Snapshot(u64),
}

/// What some legs of a walk have found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WalkResult {
    /// Where the next leg would begin.
    pub next: u64,
    /// How many keys there were.
    pub count: u64,
    /// The keys, if their names were wanted.
    pub keys: Vec<(Blob, ValueType)>,
    /// The keys that were past their deadlines, which are not among the above.
    pub due: Vec<Blob>,
    /// What the next leg must read.
    pub source: KeySource,
    /// How many shards the leader knows to be [closed](crate::Roster::closed).
    pub closed_shards: u16,
    /// The deadlines among one leg's `keys`, each with its key's index. Its leader takes them out.
    #[serde(skip)]
    pub deadlines_ms: Vec<(usize, u64)>,
}

/// About what an output takes besides its strings.
pub(crate) const OUTPUT_BYTES: usize = 8;

impl Output {
    /// A count, a length or a rank.
    pub fn count(count: u64) -> Self {
        Self::Integer(count as i64)
    }

    /// 1 for true, and 0 for false.
    pub fn flag(yes: bool) -> Self {
        Self::Integer(yes.into())
    }

    /// The string, if it is one.
    pub fn string(&self) -> Option<&Blob> {
        if let Self::String(value) = self { Some(value) } else { None }
    }

    /// The strings in an array.
    pub fn elements(&self) -> Vec<Blob> {
        self.items().iter().filter_map(Self::string).cloned().collect()
    }

    /// The scores and members in an array in which each member is followed by its score.
    pub fn scored_members(&self) -> Vec<(Score, Blob)> {
        let scored = |pair: &[Self]| match pair {
            [Self::String(member), Self::Score(score)] => Some((*score, member.clone())),
            _ => None,
        };
        self.items().chunks(2).filter_map(scored).collect()
    }

    /// The items, if it is an array. Any other output has none.
    pub fn items(&self) -> &[Self] {
        if let Self::Array(items) = self { items } else { &[] }
    }

    pub(crate) fn size_bytes_of(outputs: &[(u32, Self)]) -> usize {
        let size_bytes = |output: &Self| match output {
            Self::Walked(walked) => walked.keys.iter().map(|(name, _)| OUTPUT_BYTES + name.len()).sum(),
            other => other.payload_bytes(),
        };
        outputs.iter().map(|(_, output)| OUTPUT_BYTES + size_bytes(output)).sum()
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        match self {
            Self::String(value) => value.len(),
            Self::Fields { fields, .. } => {
                fields.iter().map(|(name, value)| name.len() + value.len() + FIELD_OVERHEAD_BYTES).sum()
            }
            Self::Array(items) => {
                items.iter().map(|item| ELEMENT_OVERHEAD_BYTES + item.payload_bytes()).sum()
            }
            _ => 0,
        }
    }
}

//! The operations on streams, as the log stores them.

use serde::{Deserialize, Serialize};

use crate::limits::ELEMENT_OVERHEAD_BYTES;
use crate::{Blob, GroupAction, GroupOp, GroupsQuery, Output, StepError, StreamCounters, StreamId};

/// How far a [pinned](NewId::Pinned) time may be behind its shard's. It is longer than any run of a script.
const MAX_PINNED_BEHIND_MS: u64 = 5_000;
/// How far it may be ahead.
const MAX_PINNED_AHEAD_MS: u64 = 100;

/// How a new entry gets its id. This is a stored format: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NewId {
    /// This one.
    Exact(StreamId),
    /// `ms-*`: the next one of this millisecond.
    NextIn(u64),
    /// `*`: the first one of the transaction's logged Unix time, or the one after the stream's last id if that is greater.
    Auto,
    /// As [`Auto`](Self::Auto), at this Unix time. A script cannot know the time that its transaction will get, so it uses the
    /// time of its run. That may come from any node's clock, so the logged time takes its place if the two are far apart.
    Pinned(u64),
}

/// Which of the oldest entries to remove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trim {
    /// Which must stay.
    pub keep: Keep,
    /// With `~`, the most to remove. They then go only in batches, so that few appends have any to remove.
    pub lazy_limit: Option<u64>,
}

/// The entries that trimming keeps. This is a stored format: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Keep {
    /// `MAXLEN`: this many.
    Newest(u64),
    /// `MINID`: those from this id on.
    From(StreamId),
}

/// Everything in a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamContents {
    /// Its last id is not below any entry's.
    pub counters: StreamCounters,
    /// In the order of their ids, each with its names and values, alternating.
    pub entries: Vec<(StreamId, Vec<Blob>)>,
}

/// An operation on a stream. Ids are output as text. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamOp {
    /// Outputs the number of entries.
    Length,
    /// Outputs the last id, which is `0-0` if the key is missing.
    LastId,
    /// Outputs an array of the numbers of entries, blocks and records, and then the three [`StreamCounters`]. The key must exist.
    /// A stream with consumer groups adds their number.
    Info,
    /// Outputs an array of entries. Each is an array of its id and of an array of its names and values.
    Range {
        /// The least id.
        first: StreamId,
        /// The greatest id.
        last: StreamId,
        /// The newest come first.
        reverse: bool,
        /// The most to return. If it is 0 and the key exists, the output is `Nil`.
        limit: u64,
    },
    /// Appends an entry, and then trims. Outputs its id.
    Add {
        /// Its id.
        id: NewId,
        /// Its names and values, alternating.
        words: Vec<Blob>,
        /// Whether a missing key becomes a stream. If not, the output is `Nil`.
        creates: bool,
        /// What to remove.
        trim: Option<Trim>,
    },
    /// Outputs how many entries it has removed.
    Trim(Trim),
    /// Removes entries. Outputs how many existed.
    Delete(Vec<StreamId>),
    /// Sets the [`StreamCounters`] that are given. The key must exist. Outputs `Nil`.
    SetCounters {
        /// It must not be below the id of any entry, nor of one that was deleted.
        last_id: StreamId,
        /// It must not be above `last_id`.
        max_deleted_id: Option<StreamId>,
        /// It must not be below the number of entries.
        entries_added: Option<u64>,
    },
    /// On one of its consumer groups.
    Group(Box<GroupOp>),
    /// Describes all its consumer groups. The key must exist.
    Groups(GroupsQuery),
}

/// The Unix time of a step that a script may have pinned to its own, in a transaction that was logged with `unix_ms`.
pub(super) fn trusted_ms(pinned_ms: Option<u64>, unix_ms: u64) -> u64 {
    let trusted = unix_ms.saturating_sub(MAX_PINNED_BEHIND_MS)..=unix_ms.saturating_add(MAX_PINNED_AHEAD_MS);
    pinned_ms.filter(|&ms| trusted.contains(&ms)).unwrap_or(unix_ms)
}

impl NewId {
    /// The id in a stream whose last one is `last`, for a transaction that was logged with this Unix time.
    pub(super) fn resolve(self, last: StreamId, unix_ms: u64) -> Result<StreamId, StepError> {
        let next = last.next().ok_or(StepError::StreamIdsExhausted)?;
        let first_of = |ms| StreamId { ms, sequence: 0 };
        let if_new = |id| if id > last { Ok(id) } else { Err(StepError::StreamIdNotNew) };
        let time_ms = match self {
            Self::Exact(id) => return if_new(id),
            Self::NextIn(ms) => return if_new(if ms == next.ms { next } else { first_of(ms) }),
            Self::Pinned(ms) => trusted_ms(Some(ms), unix_ms),
            Self::Auto => unix_ms,
        };
        Ok(first_of(time_ms).max(next))
    }
}

impl StreamOp {
    /// Outputs all entries.
    pub const ALL: Self = Self::at_end(false, u64::MAX);

    /// Outputs up to `limit` of the oldest entries, or of the newest in reverse.
    pub const fn at_end(reverse: bool, limit: u64) -> Self {
        Self::Range { first: StreamId::MIN, last: StreamId::MAX, reverse, limit }
    }

    /// Outputs up to `limit` of the entries after `id`.
    pub fn after(id: StreamId, limit: u64) -> Self {
        let (first, last) = id.next().map_or((StreamId::MAX, StreamId::MIN), |next| (next, StreamId::MAX));
        Self::Range { first, last, reverse: false, limit }
    }

    /// An action on the group with this name.
    pub fn on_group(group: Blob, action: GroupAction) -> Self {
        Self::Group(Box::new(GroupOp { group, action, pinned_ms: None }))
    }

    /// What an entry with these names and values counts for, toward
    /// [`MAX_STREAM_ENTRY_BYTES`](crate::limits::MAX_STREAM_ENTRY_BYTES) and the size of its transaction.
    pub fn entry_bytes(words: &[Blob]) -> usize {
        size_of::<StreamId>() + words.iter().map(|word| ELEMENT_OVERHEAD_BYTES + word.len()).sum::<usize>()
    }

    #[inline(always)]
    pub(crate) fn writes(&self) -> bool {
        match self {
            Self::Group(op) => op.writes(),
            _ => !matches!(
                self,
                Self::Length | Self::LastId | Self::Info | Self::Range { .. } | Self::Groups(_)
            ),
        }
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        match self {
            Self::Add { words, .. } => Self::entry_bytes(words),
            Self::Delete(ids) => ELEMENT_OVERHEAD_BYTES * ids.len(),
            Self::Length | Self::LastId | Self::Info | Self::Range { .. } => 0,
            Self::Trim(_) | Self::SetCounters { .. } | Self::Groups(_) => 0,
            Self::Group(op) => op.payload_bytes(),
        }
    }

    /// Makes an automatic id or an idle time count from this Unix time, and not from the transaction's.
    pub(crate) fn pin(&mut self, unix_ms: u64) {
        if let Self::Add { id: id @ NewId::Auto, .. } = self {
            *id = NewId::Pinned(unix_ms);
        } else if let Self::Group(op) = self {
            op.pinned_ms.get_or_insert(unix_ms);
        }
    }
}

impl StreamContents {
    /// Whether an output of [`StreamOp::Info`] shows consumer groups.
    pub fn has_groups(info: &Output) -> bool {
        matches!(info.items(), [_, _, _, _, _, _, _groups])
    }

    /// From the outputs of [`StreamOp::Info`] and [`StreamOp::ALL`].
    pub fn from_outputs(info: &Output, all: &Output) -> Option<Self> {
        let id = |output: &Output| StreamId::parse(output.string()?, 0);
        let [_, _, _, last_id, max_deleted_id, Output::Integer(added), ..] = info.items() else {
            return None;
        };
        let counters = StreamCounters {
            last_id: id(last_id)?,
            max_deleted_id: id(max_deleted_id)?,
            entries_added: *added as u64,
        };
        let entry = |entry: &Output| Some((id(entry.items().first()?)?, entry.items().get(1)?.elements()));
        Some(Self { counters, entries: all.items().iter().map(entry).collect::<Option<_>>()? })
    }

    pub(crate) fn payload_bytes(&self) -> usize {
        self.entries.iter().map(|(_, words)| StreamOp::entry_bytes(words)).sum()
    }
}

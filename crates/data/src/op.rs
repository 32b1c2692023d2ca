//! The operations that a transaction is made of. Each touches one key.

use serde::{Deserialize, Serialize};

use crate::collection::{SeededFieldOp, SeededOp};
use crate::eval::Eval;
use crate::expected::Expected;
use crate::{
    Blob, CollectionOp, Condition, Contents, Control, Deadline, ExpiryOp, HashOp, Inspect, ListOp, MsetnxOp,
    Output, RangeQuery, SetOp, SortedSetOp, StreamId, StreamOp, StringOp, TokenUse, ValueType, Walk,
};

/// One operation. This is a stored format: add variants only at the end, and give them their [traits](Op::traits).
///
/// [`Guard`](Op::Guard) and [`RequireBefore`](Op::RequireBefore) look at the state just before the transaction. The
/// others run in order, and each sees the writes before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// If false, the transaction ends in a conflict. No output.
    Guard(Condition),
    /// As [`Require`](Op::Require), but blind to the transaction's own writes. Only logs of version 0.1.0 have it.
    RequireBefore(Condition),
    /// Outputs the string, or `Nil`.
    Get,
    /// Outputs 1 if the key exists, else 0.
    Exists,
    /// Outputs the string's length.
    Length,
    /// Outputs the key's version, for `WATCH`.
    Version,
    /// Overwrites the key. No output.
    Set(Blob),
    /// Overwrites the key if the condition holds. Outputs 1 if it did, else 0.
    SetIf(Box<Condition>, Blob),
    /// Removes the key. Outputs 1 if it existed, else 0.
    Delete,
    /// Outputs the string's new length.
    Append(Blob),
    /// Outputs the sum.
    Increment(i64),
    /// An increment without output, which is what lets it commute with other adds.
    Add(i64),
    /// Outputs the string, or `Nil` if the key holds anything else.
    GetIfString,
    /// Outputs the type of the key's value, or `Nil`.
    Type,
    /// Reads or changes the key's deadline.
    Expiry(Box<ExpiryOp>),
    /// Reads or changes a hash, a set, a sorted set, a list or a stream.
    Collection(SeededOp),
    /// Ends a `FLUSHALL`: removes the keys of database 0, once the steps before it have removed those of any others. Its own key is
    /// [`Key::all`](crate::Key::all), and it goes to every shard. No output.
    Flush,
    /// A leg of a walk over all keys, or the taking of its snapshot. It is the only step of its request; see [`Walk::request`].
    Walk(Box<Walk>),
    /// One step of a command that sets several keys if none of them exists.
    Msetnx(Box<MsetnxOp>),
    /// A [script](crate::script). A run of it replaces this step, which no shard is sent.
    Eval(Box<Eval>),
    /// Compares the result of the previous step, which has the same key, with what a script saw. If they differ, the
    /// transaction is stale.
    Expect(Expected),
    /// Outputs the result of a script or a procedure. Its key only says which shard does that.
    Return(Output),
    /// Undoes the transaction with a script's error, unless it is stale or rejected. It comes last, and its key only says which shard does that.
    Fail(Blob),
    /// Reads or changes a part of a string.
    String(Box<StringOp>),
    /// The token of a member of a [batch](crate::Transaction::batch), with its `SENT`. The step's key is the token's.
    Token(Box<(Option<u64>, TokenUse)>),
    /// If false, the transaction is declined, even if an earlier step has failed. No output.
    Require(Condition),
    /// A script has read `TIME`, so the transaction must take effect soon. It comes last but for a [`Fail`](Self::Fail), and its
    /// key only says which shard sees to that.
    ReadTime,
    /// Tells how the key's value is stored.
    Inspect(Inspect),
    /// A step of a move of slots. It is the only step of its transaction; see [`Control::request`].
    Control(Box<Control>),
    /// Sends a message to a channel's subscribers, if the transaction takes effect.
    Publish(Box<Publish>),
    /// A step for a script's `KEYS`. Its key is one of the only slot that can match, or else [`Key::all`](crate::Key::all). That also names the database.
    Listing(Box<Listing>),
    /// Ends the read of a woken `XREAD` of one stream, and lets the leader answer with entries that have gone meanwhile. It is never logged. No output.
    Missed(Box<Missed>),
    /// Tells of subscribers. Its key is a channel, or else [`Key::all`](crate::Key::all).
    Headcount(Box<crate::Headcount>),
    /// Removes the keys of one database. Its own key stands for [all of them](crate::Database::all_keys). It needs level 4. No output.
    FlushDatabase,
    /// The name of a script's requirement, which is the previous step and has the same key and position. It needs level 4. No output.
    Name(Blob),
    /// As [`Expiry`](Self::Expiry), for the hash's field with this name. It needs level 4. Both `Limit` and `Persist` output -2 if there is no such
    /// field. `Limit` outputs 2 if it has deleted the field, and `Persist` -1 if there was no deadline.
    FieldExpiry(SeededFieldOp),
    /// Gives its part the [large tariff](crate::Tariff::Large). Its key only says which shard. It needs level 5. No output.
    Large,
}

impl Op {
    /// The operation that outputs a whole value of this type.
    pub fn read_all(value_type: ValueType) -> Self {
        match value_type {
            ValueType::String => Self::Get,
            ValueType::Hash => HashOp::All.into(),
            ValueType::Set => SetOp::All.into(),
            ValueType::SortedSet => SortedSetOp::Range(RangeQuery::ALL).into(),
            ValueType::List => ListOp::Range(0, -1).into(),
            ValueType::Stream => StreamOp::ALL.into(),
        }
    }

    /// An [`Op::Missed`], for a command that has waited for an entry after `awaited` for `within_us`.
    pub fn missed([after, awaited]: [StreamId; 2], limit: u64, within_us: u64) -> Self {
        Self::Missed(Missed { after, awaited, limit, within_us }.into())
    }

    /// What it does to a deadline, of its key or of a field.
    #[inline]
    pub fn on_deadline(&self) -> Option<&ExpiryOp> {
        match self {
            Self::Expiry(op) => Some(op),
            Self::FieldExpiry(on) => Some(&on.1),
            _ => None,
        }
    }

    /// If it works on a hash's fields, the name of the one, or `None` for all.
    #[inline]
    pub fn on_fields(&self) -> Option<Option<&Blob>> {
        match self {
            Self::Collection(op) if let CollectionOp::Hash(op) = &**op => Some(op.field()),
            Self::FieldExpiry(on) => Some(Some(&on.0)),
            _ => None,
        }
    }

    pub(crate) fn on_deadline_mut(&mut self) -> Option<&mut ExpiryOp> {
        match self {
            Self::Expiry(op) => Some(op),
            Self::FieldExpiry(on) => Some(&mut on.1),
            _ => None,
        }
    }

    /// Another operation on the same deadline.
    pub fn on_same_deadline(&self, other: ExpiryOp) -> Self {
        if let Self::FieldExpiry(on) = self { other.on_field(on.0.clone()) } else { other.into() }
    }

    pub(crate) fn on_stream(&mut self) -> Option<&mut StreamOp> {
        let Self::Collection(op) = self else { return None };
        if let CollectionOp::Stream(op) = &mut **op { Some(op) } else { None }
    }

    /// Whether it is meant to delete or replace its key's whole value, in less than a second from the Unix time `now_ms`.
    pub fn discards_value(&self, now_ms: u64) -> bool {
        const SOON_MS: u64 = 1_000;
        match self {
            Self::Expiry(op) if let ExpiryOp::Limit(deadline, _) = **op => match deadline {
                Deadline::In(lifetime_ms) => lifetime_ms < SOON_MS,
                Deadline::At(at_ms) | Deadline::Until(at_ms) => at_ms.saturating_sub(now_ms) < SOON_MS,
            },
            _ => self.traits().replaces_value,
        }
    }

    /// What it tests, if anything.
    #[inline]
    pub(crate) fn condition(&self) -> Option<&Condition> {
        match self {
            Self::Guard(test) | Self::Require(test) | Self::RequireBefore(test) => Some(test),
            Self::SetIf(test, _) => Some(test),
            Self::Expiry(op) => op.condition(),
            Self::FieldExpiry(on) => on.1.condition(),
            Self::Get | Self::GetIfString | Self::Exists | Self::Length | Self::Type | Self::Version => None,
            Self::Set(_) | Self::Delete | Self::Append(_) | Self::Increment(_) | Self::Add(_) => None,
            Self::String(_) | Self::Collection(_) | Self::Msetnx(_) | Self::Inspect(_) | Self::Missed(_) => {
                None
            }
            Self::Flush | Self::FlushDatabase | Self::Walk(_) | Self::Control(_) | Self::Token(_) => None,
            Self::Eval(_) | Self::Expect(_) | Self::Return(_) | Self::Fail(_) | Self::ReadTime => None,
            Self::Name(_) | Self::Publish(_) | Self::Listing(_) | Self::Headcount(_) | Self::Large => None,
        }
    }

    /// The bytes of the values that it carries.
    pub fn payload_bytes(&self) -> usize {
        match self {
            Self::Guard(condition) | Self::Require(condition) | Self::RequireBefore(condition) => {
                condition.payload_bytes()
            }
            Self::SetIf(condition, value) => condition.payload_bytes() + value.len(),
            Self::Set(value) | Self::Append(value) | Self::Fail(value) | Self::Name(value) => value.len(),
            Self::Return(output) => output.payload_bytes(),
            Self::Publish(publish) => publish.message.len(),
            Self::Headcount(headcount) => headcount.answer.as_ref().map_or(0, Output::payload_bytes),
            Self::Listing(listing) => listing.payload_bytes(),
            Self::Eval(eval) => eval.size_bytes(),
            Self::Control(control) => control.rows().map_or(0, |rows| rows.cost().bytes as usize),
            Self::Expiry(op) => op.payload_bytes(),
            Self::FieldExpiry(on) => on.0.len() + on.1.payload_bytes(),
            Self::Collection(op) => op.payload_bytes(),
            Self::String(op) => op.payload_bytes(),
            Self::Msetnx(op) => op.value().map_or(0, |value| value.len()),
            Self::Get | Self::GetIfString | Self::Exists | Self::Length | Self::Type | Self::Version => 0,
            Self::Large => 0,
            Self::Delete | Self::Increment(_) | Self::Add(_) | Self::Inspect(_) | Self::Missed(_) => 0,
            Self::Flush | Self::FlushDatabase | Self::Walk(_) | Self::Token(_) => 0,
            Self::Expect(_) | Self::ReadTime => 0,
        }
    }
}

impl Op {
    /// The secret that it has been [offered](Self::offer_seed).
    pub fn table_seed(&self) -> Option<u64> {
        let seed = if let Self::Collection(op) = self {
            op.seed()
        } else if let Self::FieldExpiry(on) = self {
            on.seed()
        } else {
            None
        };
        seed.map(Into::into)
    }

    /// Gives it the secret as a seed, if it could put the first name into a hash table.
    #[inline]
    pub fn offer_seed(&mut self, secret: impl FnOnce() -> Option<u64>) {
        if let Self::Collection(op) = self
            && op.may_begin_table()
        {
            op.set_seed(secret());
        } else if let Self::FieldExpiry(on) = self
            && matches!(on.1, ExpiryOp::Set { .. })
        {
            on.set_seed(secret());
        }
    }
}

impl ExpiryOp {
    fn condition(&self) -> Option<&Condition> {
        if let Self::Set { condition, .. } = self { condition.as_ref() } else { None }
    }

    /// The same operation on a hash's field.
    pub fn on_field(self, name: Blob) -> Op {
        Op::FieldExpiry((name, self).into())
    }
}

impl From<ExpiryOp> for Op {
    fn from(op: ExpiryOp) -> Self {
        Self::Expiry(Box::new(op))
    }
}

impl From<StringOp> for Op {
    fn from(op: StringOp) -> Self {
        Self::String(Box::new(op))
    }
}

impl From<MsetnxOp> for Op {
    fn from(op: MsetnxOp) -> Self {
        Self::Msetnx(Box::new(op))
    }
}

macro_rules! from_collection_op {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Op {
            fn from(op: $source) -> Self {
                Self::Collection(CollectionOp::$variant(op).into())
            }
        }
    )*};
}

from_collection_op!(HashOp => Hash, SetOp => Set, SortedSetOp => SortedSet, ListOp => List);
from_collection_op!(StreamOp => Stream, Contents => Store);

/// A step that stores nothing. Its key is the channel.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Publish {
    /// What subscribers get.
    pub message: Blob,
    /// It is an `SPUBLISH`, whose channels are apart from the others.
    pub is_sharded: bool,
    /// The step's output.
    pub receivers: u32,
}

/// The steps by which shards vouch for what `KEYS` has told a script.
///
/// Its node first has the leaders **watch** the pattern, and then walks over the keys. The script's run tests whether each name
/// that was found exists, like any other read. What remains is that no further key matches. Each leader **checks** that against
/// the writes which it has seen since the watch began, while the transaction holds its locks on all shards.
///
/// Such steps come first in their part. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Listing {
    /// Has the leader watch this pattern. Outputs the counter of the transaction's timestamp.
    Watch(Blob),
    /// Has the leader abandon the transaction, unless it knows that no other key matches. No output.
    Check {
        /// What was watched.
        pattern: Blob,
        /// The output of that watch.
        since: u64,
        /// What a walk has found after it, in order.
        names: Vec<Blob>,
    },
    /// The same, and the leader must also know that none of these keys has gone. So no step need read their values.
    CheckBoth {
        /// What was watched.
        pattern: Blob,
        /// The output of that watch.
        since: u64,
        /// What a walk has found after it, in order.
        names: Vec<Blob>,
    },
    /// Has the part's checks pass over the keys that a user with this list may not read. It needs level 5. No output.
    Within(std::sync::Arc<crate::Acl>),
}

impl Listing {
    /// The fields of either check.
    pub fn checked(&self) -> Option<(&Blob, &u64, &[Blob])> {
        match self {
            Self::Watch(_) | Self::Within(_) => None,
            Self::Check { pattern, since, names } | Self::CheckBoth { pattern, since, names } => {
                Some((pattern, since, names))
            }
        }
    }

    fn payload_bytes(&self) -> usize {
        match self {
            Self::Watch(pattern) => pattern.len(),
            Self::Within(acl) => acl.size_bytes(),
            Self::Check { pattern, names, .. } | Self::CheckBoth { pattern, names, .. } => {
                names.iter().chain([pattern]).map(|it| it.len()).sum()
            }
        }
    }
}

/// What a blocked `XREAD` would have had, if it had read sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Missed {
    /// The id after which it reads.
    pub after: StreamId,
    /// The id that its [`Want`](crate::Want) has named.
    pub awaited: StreamId,
    /// The most entries.
    pub limit: u64,
    /// The command had been running for at least this long when the read was sent.
    pub within_us: u64,
}

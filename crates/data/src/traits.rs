//! What is true of each operation. Code that treats several operations alike asks here, and keeps no list of its own.

#![deny(clippy::wildcard_enum_match_arm)]

use crate::{
    CollectionOp, Condition, ControlOp, ExpiryOp, HashOp, Inspect, Op, Question, ValueType, Watched,
};

/// What the key of an operation's step stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// An ordinary key, or a channel.
    Key,
    /// That, or else all keys of a database.
    KeyOrAll,
    /// All keys of a database, which it removes.
    Flushed,
    /// The shard as a whole. It is the only step of its part.
    Shard,
    /// The token of a batch's member.
    Token,
    /// Only the database in which a script begins. No shard is sent such a step.
    Script,
    /// Only a shard. The step adds something to the previous one, or to its part.
    Previous,
    /// Only a shard. The step says how a script has ended.
    Ending,
}

/// The properties of an [`Op`]. Votes and encodings depend on the first three, so those of an existing operation must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traits {
    /// What its key stands for.
    pub subject: Subject,
    /// It can change its key.
    pub writes: bool,
    /// It can put values in a verdict, and not just a number or the like.
    pub outputs_value: bool,
    /// It has no output at all.
    pub is_silent: bool,
    /// A script needs its result. Otherwise it is told `OK`, and a failure shows at the commit.
    pub is_observed: bool,
    /// Running it reads its key's record.
    pub looks_up: bool,
    /// It may read a collection's pages too.
    pub reads_pages: bool,
    /// It may read when its key was last deleted.
    pub reads_deletions: bool,
    /// False if a missing key is sure to stay missing.
    pub may_create: bool,
    /// False if a key that exists is sure to go on existing.
    pub may_remove: bool,
    /// It is meant to delete or replace its key's whole value at once.
    pub replaces_value: bool,
    /// Its key, if that has a lifetime, is sure to lose that one.
    pub replaces_lifetime: bool,
    /// It does more than to read, to remove or to change deadlines.
    pub adds_data: bool,
    /// False if it only removes keys, or tells a few bytes about one. Changing a deadline or deleting a field stores the value or the page again.
    pub moves_value: bool,
    /// Its key's records alone determine what it does, and not the shard's time or history. So another shard can run it on lent records.
    pub needs_only_records: bool,
    /// Its verdict tells of more than the records that it looks up and their lifetimes.
    pub shows_shard: bool,
    /// A decider may replace the steps of a part that has it.
    pub may_be_revised: bool,
    /// It can reject its transaction without being an error.
    pub is_condition: bool,
    /// It reads a version for `WATCH`, or is a guard.
    pub watches: bool,
    /// It adds an amount to a counter, or may compare one with an amount.
    pub has_amount: bool,
}

impl Traits {
    /// A read that outputs a value.
    const READ: Self = Self {
        subject: Subject::Key,
        writes: false,
        outputs_value: true,
        is_silent: false,
        is_observed: true,
        looks_up: true,
        reads_pages: false,
        reads_deletions: false,
        may_create: false,
        may_remove: false,
        replaces_value: false,
        replaces_lifetime: false,
        adds_data: false,
        moves_value: true,
        needs_only_records: false,
        shows_shard: false,
        may_be_revised: true,
        is_condition: false,
        watches: false,
        has_amount: false,
    };
    /// A read that outputs a few bytes.
    const GLANCE: Self = Self { outputs_value: false, moves_value: false, ..Self::READ };
    const CONDITION: Self = Self { is_condition: true, is_silent: true, is_observed: false, ..Self::GLANCE };
    /// A question that the leader answers from other state than the records.
    const INQUIRY: Self = Self { looks_up: false, shows_shard: true, may_be_revised: false, ..Self::GLANCE };
    /// A write that may do anything to its key, and outputs a few bytes.
    const WRITE: Self = Self {
        writes: true,
        outputs_value: false,
        may_create: true,
        may_remove: true,
        adds_data: true,
        ..Self::READ
    };
    /// One that leaves a string.
    const STORE: Self = Self { may_remove: false, needs_only_records: true, ..Self::WRITE };
    /// What a run of a script adds to the steps of its commands. Any of them can make a verdict large, by a snapshot or a reply.
    const NOTE: Self = Self { subject: Subject::Previous, is_silent: true, looks_up: false, ..Self::READ };

    #[inline(always)]
    fn read_or_write(writes: bool) -> Self {
        if writes { Self::WRITE } else { Self::READ }
    }

    #[inline(always)]
    fn of_deadline(op: &ExpiryOp) -> Self {
        let keeps_value = Self { may_create: false, adds_data: false, ..Self::WRITE };
        match op {
            ExpiryOp::Left | ExpiryOp::UnixTime | ExpiryOp::Pttl | ExpiryOp::Ttl | ExpiryOp::ExpireTime => {
                Self::GLANCE
            }
            ExpiryOp::Set { condition, deadline, .. } => Self {
                is_observed: condition.is_some(),
                replaces_value: true,
                replaces_lifetime: condition.is_none() && deadline.is_some(),
                ..Self::WRITE
            },
            ExpiryOp::Limit(_, only) => {
                Self { replaces_lifetime: only.having != Some(false) && only.later.is_none(), ..keeps_value }
            }
            ExpiryOp::Persist => Self { replaces_lifetime: true, ..keeps_value },
            ExpiryOp::Expire(_) => Self { moves_value: false, ..keeps_value },
            ExpiryOp::PinnedUnixTime(_) => keeps_value,
            // It holds a field's `Set`, and only in an encoding.
            ExpiryOp::Seeded(..) => Self::WRITE,
        }
    }

    /// A step on a field can fail for its key's type, and leaves the key's own value and lifetime.
    #[inline(always)]
    fn of_fields_deadline(op: &ExpiryOp) -> Self {
        let of_key = Self::of_deadline(op);
        Self {
            is_observed: true,
            reads_pages: true,
            may_create: of_key.writes,
            replaces_value: false,
            replaces_lifetime: false,
            moves_value: of_key.writes,
            ..of_key
        }
    }

    #[inline(always)]
    fn of_collection(op: &CollectionOp) -> Self {
        let adds = op.writes() && !op.only_removes();
        Self {
            outputs_value: true,
            reads_pages: true,
            may_create: adds,
            adds_data: adds,
            replaces_value: matches!(op, CollectionOp::Store(_) | CollectionOp::Copy(_)),
            needs_only_records: op.value_type() != ValueType::Stream,
            has_amount: matches!(op, CollectionOp::Hash(HashOp::Increment(..))),
            ..Self::read_or_write(op.writes())
        }
    }
}

impl Op {
    /// Its properties. This is always inlined, so a caller computes only those that it uses. What it calls must always be inlined too.
    #[inline(always)]
    #[expect(clippy::too_many_lines, reason = "it is one table")]
    pub fn traits(&self) -> Traits {
        use Traits as T;
        match self {
            Self::Guard(condition) => T {
                watches: true,
                reads_deletions: matches!(condition, Condition::Unchanged(Watched::Missing { .. })),
                ..T::CONDITION
            },
            Self::RequireBefore(_) => T::CONDITION,
            Self::Require(condition) => T {
                reads_pages: matches!(condition, Condition::Field(_)),
                needs_only_records: true,
                has_amount: true,
                ..T::CONDITION
            },
            Self::Get | Self::GetIfString => T { needs_only_records: true, ..T::READ },
            Self::Exists | Self::Length | Self::Type => T { needs_only_records: true, ..T::GLANCE },
            Self::Version => T { watches: true, reads_deletions: true, ..T::GLANCE },
            Self::Inspect(Inspect::Size) => T { reads_pages: true, ..T::GLANCE },
            Self::Inspect(Inspect::Encoding) => T { outputs_value: true, ..T::GLANCE },
            Self::Set(_) => T {
                is_silent: true,
                is_observed: false,
                looks_up: false,
                replaces_value: true,
                replaces_lifetime: true,
                ..T::STORE
            },
            Self::SetIf(..) => T { replaces_value: true, needs_only_records: true, ..T::WRITE },
            Self::Delete => T {
                may_create: false,
                replaces_value: true,
                replaces_lifetime: true,
                adds_data: false,
                moves_value: false,
                needs_only_records: true,
                ..T::WRITE
            },
            Self::Append(_) => T::STORE,
            Self::Increment(_) => T { has_amount: true, ..T::STORE },
            Self::Add(_) => T { is_silent: true, is_observed: false, has_amount: true, ..T::STORE },
            Self::String(op) => T {
                outputs_value: op.outputs_value(),
                needs_only_records: true,
                ..T::read_or_write(op.writes())
            },
            Self::Msetnx(op) => {
                T { outputs_value: false, may_be_revised: false, ..T::read_or_write(op.value().is_some()) }
            }
            Self::Expiry(op) => T::of_deadline(op),
            Self::FieldExpiry(on) => T::of_fields_deadline(&on.1),
            Self::Collection(op) => T::of_collection(op),
            Self::Flush | Self::FlushDatabase => T {
                subject: Subject::Flushed,
                may_be_revised: false,
                is_silent: true,
                is_observed: false,
                looks_up: false,
                adds_data: false,
                moves_value: false,
                ..T::WRITE
            },
            Self::Publish(_) => T { may_create: false, ..T::WRITE },
            Self::Token(_) => T { subject: Subject::Token, is_silent: true, adds_data: false, ..T::WRITE },
            Self::Eval(_) => T { subject: Subject::Script, ..T::WRITE },
            Self::Walk(_) => T { subject: Subject::Shard, ..T::INQUIRY },
            Self::Control(control) => {
                // A full shard must still be able to give slots away.
                let loads = matches!(control.action, ControlOp::Load { .. } | ControlOp::Fill(..));
                T {
                    subject: Subject::Shard,
                    outputs_value: false,
                    looks_up: false,
                    adds_data: loads,
                    moves_value: loads,
                    shows_shard: true,
                    may_be_revised: false,
                    ..T::read_or_write(!control.is_mark())
                }
            }
            Self::Listing(_) => T { subject: Subject::KeyOrAll, is_observed: false, ..T::INQUIRY },
            Self::Headcount(headcount) => {
                let lists = matches!(headcount.question, Question::Channels { .. });
                T {
                    subject: Subject::KeyOrAll,
                    outputs_value: lists,
                    is_observed: false,
                    moves_value: lists,
                    ..T::INQUIRY
                }
            }
            Self::Missed(_) => T { is_silent: true, looks_up: true, moves_value: true, ..T::INQUIRY },
            Self::Expect(_) => T { needs_only_records: true, ..T::NOTE },
            Self::Name(_) => T { is_observed: false, needs_only_records: true, ..T::NOTE },
            Self::Large => T { is_observed: false, outputs_value: false, moves_value: false, ..T::NOTE },
            Self::Return(_) => T { subject: Subject::Ending, is_silent: false, ..T::NOTE },
            Self::Fail(_) => T { subject: Subject::Ending, ..T::NOTE },
            Self::ReadTime => T { subject: Subject::Ending, shows_shard: true, ..T::NOTE },
        }
    }

    /// See [`Traits::writes`].
    #[inline]
    pub fn writes(&self) -> bool {
        self.traits().writes
    }

    /// Whether it removes all keys of its key's database.
    #[inline]
    pub fn flushes(&self) -> bool {
        self.traits().subject == Subject::Flushed
    }

    /// Whether it reads or writes its key itself.
    #[inline]
    pub fn uses_key(&self) -> bool {
        !matches!(self.traits().subject, Subject::Previous | Subject::Ending)
    }
}

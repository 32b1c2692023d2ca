//! The record of what a committed part has changed, for the feed and for backups. This is a stored format.
//!
//! It says so twice. [`Edit`]s are for programs, and mean the same to any Redis. [`Row`]s are for another store. The commonest
//! rows follow from their edits, and are not stored.

mod commands;
mod edits;
mod footprint;
mod groups;
mod pending;
pub(crate) mod rerun;
mod selects;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::footprint::Footprint;
use crate::executor::format_integer;
use crate::{
    Acl, Blob, Control, ControlOp, Database, Databases, Handover, Key, Op, Part, Record, RestoreStage,
    ShardId, Space, Timestamp, TokenWindow, Value, Verdict, Version, View, Write,
};

/// What one transaction, or one batch, has changed on one shard. The rows that a move copies and deletes are no change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// The final timestamp, which is the same on all its shards, and which no other transaction has.
    pub timestamp: Timestamp,
    /// The block of the shard's log that has delivered it. Exactly the checkpoints from that block on have it.
    pub index: u64,
    /// When it was proposed or dated, by its leader's wall clock.
    pub unix_ms: u64,
    /// A deadline of this shard, less this, is a Unix time.
    pub offset_ms: i64,
    /// It has first removed all the shard's keys, of every database. The rest is what it has done afterwards.
    pub flushes: bool,
    /// It has given those of these slots that the source owned to another shard, whose epoch for them is the timestamp. Both shards record that.
    pub flip: Option<Handover>,
    /// It has ended a restore, whose rows are in no change, is a flip from before a forced recovery of its shard, or
    /// [stands in](ControlOp::Adopt) for a flip that the shard has lost. No reader can go on from before it.
    pub restores: bool,
    /// What it has done to keys, in order.
    #[serde(with = "selects")]
    pub edits: Vec<Edit>,
    /// The writes that do not follow from the edits. The last two may be no rows, but [its reads](Self::note_reads) and [its shards](Self::shards).
    writes: Vec<Write>,
}

/// One thing that a transaction has done to a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// Which member of a batch has done it, or else 0. A transaction that only expires keys has a number that no member has.
    pub member: u16,
    /// Orders a member's edits on different shards.
    pub position: u32,
    /// The key's database.
    #[serde(skip)]
    pub database: Database,
    /// The key's name.
    pub key: Blob,
    /// What it has done.
    pub op: EditOp,
}

/// What an [`Edit`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EditOp {
    /// The key now holds a string, whatever it held.
    Set {
        /// The string.
        value: Blob,
        /// Its deadline as a Unix time, if it has one.
        expires_at_ms: Option<u64>,
    },
    /// Adds to an integer. A missing key counts as 0, and a deadline stays.
    Add(i64),
    /// The key is gone: it was deleted, has lost its last element, or has expired.
    Delete,
    /// A Redis command on a collection or its deadline. It involves no chance and no clock.
    ///
    /// A `del` is the [expiry](Edit::is_expiry) of a key of any type, which the transaction goes on to replace.
    Command {
        /// Its name, in lower case. A subcommand, which stands before the key, follows after a space.
        name: Blob,
        /// Its arguments after the key.
        args: Vec<Blob>,
    },
    /// All keys of the database are gone. The edit names no key.
    Flush,
}

impl Edit {
    const EXPIRY: u16 = u16::MAX;

    /// Whether it removes a key, or some of its fields, because their time is up.
    pub fn is_expiry(&self) -> bool {
        self.member == Self::EXPIRY || self.op == EditOp::replaced()
    }

    /// Its key, with the database.
    pub fn whole_key(&self) -> Key {
        if self.op == EditOp::Flush { self.database.all_keys() } else { self.database.key(self.key.clone()) }
    }
}

impl EditOp {
    /// The expiry of a key that the next edit replaces. It keeps that edit's member, since readers sort by members.
    fn replaced() -> Self {
        Self::command("del", [])
    }

    fn command(name: &str, args: impl IntoIterator<Item = Blob>) -> Self {
        Self::Command { name: name.into(), args: args.into_iter().collect() }
    }

    fn expire_at(unix_ms: u64) -> Self {
        Self::command("pexpireat", [Blob::from(unix_ms.to_string())])
    }
}

/// What a [`Change`] does to one row of a store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Row {
    /// Writes the row, or removes it.
    Write(Option<Record>),
    /// Adds to it. A shard applies adds in any order, so their results fit no other order than its own.
    Add(i64),
}

impl Row {
    /// The record that it leaves in place of `old`, if its change has this timestamp.
    pub fn after(self, old: Option<&Record>, timestamp: Timestamp) -> Option<Record> {
        let by = match self {
            Self::Write(record) => return record,
            Self::Add(by) => by,
        };
        let sum = old.and_then(Record::integer).unwrap_or(0).wrapping_add(by);
        let (before, deadline_ms) = old.map(|old| (old.version, old.deadline_ms)).unwrap_or_default();
        let version = Version { latest: before.latest.max(timestamp), adds: before.adds + 1 };
        Some(Record { value: Value::String(format_integer(sum)), version, deadline_ms })
    }
}

impl Change {
    /// What a part changes by its settled `writes`, which `view` must not have yet. The index is left 0.
    /// Returns `None` if that is nothing. If the view has [given up](View::try_get), the result must not be used.
    pub fn of(
        part: &Part,
        (window, timestamp): (TokenWindow, Timestamp),
        verdicts: &[Verdict],
        writes: &[Write],
        view: &impl View,
    ) -> Option<Self> {
        let mut change = Self {
            timestamp,
            unix_ms: window.time().unix_ms(),
            offset_ms: window.offset_ms,
            ..Self::default()
        };
        if let Some(Control { handover, action }) = part.control() {
            if matches!(action, ControlOp::Restore { next: RestoreStage::Restored(_), .. }) {
                return Verdict::are_applied(verdicts).then_some(Self { restores: true, ..change });
            }
            let flips = action.flipped().is_some() && Verdict::are_applied(verdicts);
            return flips.then_some(Self { flip: Some(*handover), ..change });
        }
        change.flushes =
            writes.first()?.0.space == Space::All && part.steps.iter().any(|step| step.op == Op::Flush);
        let has_run = edits::list(&mut change.edits, part, (window, timestamp), verdicts, view)?;
        let counters = if has_run { change.keys_only_added_to() } else { BTreeSet::new() };
        let is_stored = |(key, _): &&Write| match key.space {
            Space::Data => has_run && !counters.contains(&(key.database, &key.name)),
            Space::Token | Space::Page | Space::Element => true,
            Space::Deadline | Space::Deletion | Space::All => false,
        };
        change.writes = writes.iter().filter(is_stored).cloned().collect();
        (change.flushes || !change.edits.is_empty() || !change.writes.is_empty()).then_some(change)
    }

    /// A **receipt** says that a shard has taken part in a transaction of these shards, and has changed nothing. It names no block, so
    /// readers of 0.2.0 take it for a change that they have had.
    pub fn receipt(timestamp: Timestamp, shards: &[ShardId]) -> Self {
        let mut receipt = Self { timestamp, ..Self::default() };
        receipt.name_shards(shards);
        receipt
    }

    /// Whether this item of a change log is a [receipt](Self::receipt).
    pub fn is_receipt(&self) -> bool {
        self.index == 0
    }

    /// Notes all shards of its transaction. That goes under a key of no slot, which the readers of every release pass over.
    pub fn name_shards(&mut self, shards: &[ShardId]) {
        let name = SmallVec::<[u8; 16]>::from_iter(shards.iter().flat_map(|shard| shard.to_le_bytes()));
        self.writes.push((Key { name: Blob::new(&name), ..Key::all() }, None));
    }

    /// All shards of its transaction, also those that it has only read. Release 0.2.0 does not record them.
    pub fn shards(&self) -> Option<impl Iterator<Item = ShardId>> {
        let (key, _) = self.writes.last().filter(|(key, _)| key.space == Space::All)?;
        Some(key.name.as_chunks().0.iter().copied().map(ShardId::from_le_bytes))
    }

    /// Leaves only what a restricted user may read. A flush of all databases has also emptied that user's.
    pub fn restrict_to(&mut self, acl: &Acl) {
        self.forget_reads();
        self.edits.retain(|edit| acl.databases.contains(edit.database) && acl.shows_row(&edit.whole_key()));
        self.writes.retain(|(key, _)| acl.shows_row(key));
    }

    fn keys_only_added_to(&self) -> BTreeSet<(Database, &Blob)> {
        let keys = |adds| {
            let edits = self.edits.iter().filter(move |edit| matches!(edit.op, EditOp::Add(_)) == adds);
            BTreeSet::from_iter(edits.map(|edit| (edit.database, &edit.key)))
        };
        &keys(true) - &keys(false)
    }

    /// The databases whose keys it first removes from its shard.
    pub fn flushed(&self) -> Databases {
        let some = self.edits.iter().filter(|edit| edit.op == EditOp::Flush).map(|edit| edit.database);
        Database::all().filter(|_| self.flushes).chain(some).collect()
    }

    /// What it does to keys, their pages and tokens, in order, after its [flushes](Self::flushed). A key may come more than once.
    /// Deadlines are in the shard's time. The expiry index and the records of deletions are left out.
    pub fn rows(&self) -> impl Iterator<Item = (Key, Row)> {
        let stored = self.writes.iter().filter(|(key, _)| key.space == Space::Data);
        let stored = BTreeSet::from_iter(stored.map(|(key, _)| (key.database, &key.name)));
        let version = Version { latest: self.timestamp, adds: 0 };
        let implied =
            self.edits.iter().filter(move |edit| !stored.contains(&(edit.database, &edit.key))).filter_map(
                move |edit| {
                    let row = match &edit.op {
                        EditOp::Set { value, .. } => Row::Write(Some(Record {
                            value: Value::String(value.clone()),
                            version,
                            deadline_ms: None,
                        })),
                        EditOp::Add(by) => Row::Add(*by),
                        EditOp::Delete | EditOp::Command { .. } | EditOp::Flush => return None,
                    };
                    Some((edit.whole_key(), row))
                },
            );
        let stored = self.writes.iter().filter(|(key, _)| key.space != Space::All);
        implied.chain(stored.map(|(key, record)| (key.clone(), Row::Write(record.clone()))))
    }
}

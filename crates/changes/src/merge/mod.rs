//! Merging the shards' frames into whole transactions, in the order of their timestamps.
//!
//! 1. A transaction comes out once every shard that is read has resolved its timestamp. Then all its parts are in, and nothing can precede it.
//! 2. The shards that own slots are read. A flip adds its target before it comes out, and a shard is dropped once it has no slots and no changes left.
//! 3. A shard's origin never changes. A new one may have lost transactions that have come out. A cursor does not know that of a later
//!    target, so the target must have the flip, and under the origin that it had then.
//! 4. Nor does its log. Shards that went back to copies of their folders keep their origins. But their [`Lineage`] lacks a block that the cursor
//!    names, or has another [`Resolver`] for its transaction. Where there is none to ask, they mostly lack that transaction, or
//!    have a later timestamp in a block than was seen there.
//! 5. A cursor knows nothing of copies that were made after it. So each shard of a transaction must have recorded that, if only by a
//!    [receipt](Change::receipt). Receipts do not come out, and have no say in which shards are read.
//! 6. A shard that is not read must have changed nothing. Otherwise it has slots by a flip that their former owner has lost: see [`bystanders`].

mod ahead;
mod bystanders;
#[cfg(test)]
mod lost_moves;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use skein_data::{Change, Databases, Edit, EditOp, ShardId, Timestamp};
use skein_format::{Edge, Index, Position, Stretch};
use smallvec::SmallVec;

use self::bystanders::Bystanders;
pub use self::bystanders::Sign;
use crate::cursor::Scope;
use crate::lineage::Resolver;
use crate::{Cursor, Frame, Lineage, Want};

/// How much of one shard's changes a merge holds by default, as they are encoded.
const ROOM_BYTES: usize = 64 << 20;

/// A shard that is ahead of the others is read until it has this part of its room.
const READ_AHEAD_SHARE: usize = 32;

/// All that one transaction, or one batch, has changed.
#[derive(Clone, Debug, PartialEq)]
pub struct Commit {
    /// Its final timestamp.
    pub timestamp: Timestamp,
    /// The shards on which it has changed anything, in order.
    pub parts: SmallVec<[(ShardId, Change); 1]>,
    /// The place after it.
    pub cursor: Cursor,
}

impl Commit {
    /// Whether it has removed all keys, before its edits.
    pub fn flushes(&self) -> bool {
        self.parts.iter().any(|(_, change)| change.flushes)
    }

    /// The edits of all its shards, by member, and within each in the order of the commands.
    pub fn into_edits(self) -> Vec<Edit> {
        let mut parts = self.parts.into_iter().map(|(_, change)| change.edits);
        let mut edits = parts.next().unwrap_or_default();
        edits.extend(parts.flatten());
        edits.sort_by_key(|edit| (edit.member, edit.position));
        // Every shard has each flush of database 0.
        let mut flushed = Databases::default();
        edits.retain(|edit| edit.op != EditOp::Flush || flushed.insert(edit.database));
        edits
    }
}

/// Some shard has been recovered by force, restored or rolled back since the cursor was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewOrigin;

/// How much a merge knows of a shard's log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reach {
    /// It has the [`Lineage`] up to this block.
    pub checked: Index,
    /// The log once had this block.
    pub committed: Index,
    /// It has read up to this block, and the log cannot have ended there, even if the shard has been removed.
    pub goes_on_after: Option<Index>,
}

/// The state of one reader.
#[derive(Clone, Debug)]
pub struct Merge {
    cursor: Cursor,
    shards: BTreeMap<ShardId, Shard>,
    bystanders: Bystanders,
    /// The counter of the cursor that it began with.
    start: u64,
    /// The shards' origins have been found to be the cursor's.
    is_verified: bool,
    /// The cursor is a transaction's, which no frame has had yet.
    lacks_own: bool,
    /// The cursor does not name the shards that are read now.
    is_rescoped: bool,
    latest: u64,
    room_bytes: usize,
}

#[derive(Clone, Debug)]
struct Shard {
    /// The merge has every change up to `above`, and every one up to `after` that is not over the ceiling.
    want: Want,
    pending: BTreeMap<Timestamp, (Change, usize)>,
    pending_bytes: usize,
    /// The changes with larger counters did not fit, and will be read again. A transaction in doubt can hold back any amount.
    ceiling: u64,
    last: Option<Stretch>,
    /// The furthest place that is known of its log.
    seen: Edge,
    /// A block that the log must have, and with it all earlier ones.
    block: Option<Position>,
    lineage: Lineage,
    /// Who has resolved the counters up to each of these, from the cursor on.
    resolvers: VecDeque<(u64, Resolver)>,
    /// Who must have resolved the first of them.
    first_resolver: Resolver,
    /// The flip for which it was added.
    needed_for: Timestamp,
    /// It has the receipts for all larger counters.
    receipts_above: u64,
}

impl Shard {
    fn new(above: u64, needed_for: Timestamp) -> Self {
        let want = Want { above, after: 0 };
        Self {
            want,
            pending: BTreeMap::new(),
            pending_bytes: 0,
            ceiling: u64::MAX,
            last: None,
            seen: Edge::default(),
            block: None,
            lineage: Lineage::default(),
            resolvers: [(above, Resolver::UNKNOWN)].into(),
            first_resolver: Resolver::UNKNOWN,
            needed_for,
            receipts_above: 0,
        }
    }

    /// The timestamp of its last change that has yet to come out.
    fn last_change(&self) -> Option<Timestamp> {
        self.pending.values().rfind(|(change, _)| !change.is_receipt()).map(|(change, _)| change.timestamp)
    }

    /// Its change or receipt with this timestamp, before which it must have none.
    fn first_at(&self, timestamp: Timestamp) -> Option<&Change> {
        self.pending
            .first_key_value()
            .filter(|(first, _)| **first == timestamp)
            .map(|(_, (change, _))| change)
    }

    /// Removes that.
    fn take(&mut self, timestamp: Timestamp) -> Option<Change> {
        let (change, bytes) = self.pending.first_entry().filter(|entry| *entry.key() == timestamp)?.remove();
        self.pending_bytes -= bytes;
        Some(change)
    }

    /// Whether it has not recorded its part in the transaction of `other`, which is next. After a rollback it may have used that timestamp again.
    fn has_lost(&self, other: &Change) -> bool {
        match self.first_at(other.timestamp) {
            Some(own) => own.shards().zip(other.shards()).is_some_and(|(own, other)| own.ne(other)),
            None => other.timestamp.counter > self.receipts_above,
        }
    }

    /// Takes in a stretch that follows on those before.
    fn note_resolver(&mut self, stretch: &Stretch) -> Result<(), NewOrigin> {
        if self.resolvers.back().is_some_and(|&(last, _)| last >= stretch.resolved) {
            return Ok(());
        }
        let resolver = self.lineage.resolver(stretch);
        if std::mem::replace(&mut self.first_resolver, Resolver::UNKNOWN).contradicts(resolver) {
            return Err(NewOrigin);
        }
        self.resolvers.pop_back_if(|(_, last)| *last == resolver);
        self.resolvers.push_back((stretch.resolved, resolver));
        Ok(())
    }

    /// Who has resolved this counter. It forgets those of earlier ones.
    fn resolver_of(&mut self, counter: u64) -> Resolver {
        while self.resolvers.pop_front_if(|(last, _)| *last < counter).is_some() {}
        self.resolvers.front().map_or(Resolver::UNKNOWN, |&(_, resolver)| resolver)
    }

    /// Forgets the later half of the changes that are not resolved.
    fn make_room(&mut self) {
        let unresolved = self.pending.range(Cursor::end_of(self.want.above)..);
        if let Some((middle, _)) = unresolved.clone().nth(unresolved.count() / 2) {
            self.ceiling = middle.counter;
            let forgotten = self.pending.split_off(&Cursor::end_of(self.ceiling));
            self.pending_bytes -= forgotten.values().map(|(_, bytes)| bytes).sum::<usize>();
        }
    }

    /// A shard is removed only once it has no slots, and has resolved all that it took part in.
    fn may_end_with(&self, last: &Stretch) -> bool {
        let latest = self.last_change().map_or(self.needed_for, |it| it.max(self.needed_for));
        !last.has_slots && last.resolved >= latest.counter.max(self.want.above)
    }

    /// Whether it has no change after `position`, unless a later flip gives it slots.
    fn is_spent(&self, position: Timestamp) -> bool {
        self.last.is_some_and(|last| {
            !last.has_slots && last.resolved >= position.counter && last.to.index == self.want.after
        }) && self.last_change().is_none()
            && self.ceiling == u64::MAX
            && position >= self.needed_for
    }
}

impl Merge {
    /// Goes on from `cursor`.
    pub fn new(cursor: Cursor) -> Self {
        Self::with_room(cursor, ROOM_BYTES)
    }

    /// The same, and holds about this much of each shard's changes.
    pub fn with_room(cursor: Cursor, room_bytes: usize) -> Self {
        let shard = |at: usize, id| Shard {
            first_resolver: cursor.resolvers.get(at).copied().unwrap_or(Resolver::UNKNOWN),
            seen: cursor.seen.get(&id).copied().unwrap_or_default(),
            block: cursor.blocks.iter().find(|(of, _)| *of == id).map(|&(_, block)| block),
            ..Shard::new(cursor.passed(), Timestamp::default())
        };
        let shards = cursor.shards().enumerate().map(|(at, id)| (id, shard(at, id))).collect();
        let lacks_own = cursor.timestamp != Cursor::end_of(cursor.timestamp.counter);
        let (bystanders, start) = (Bystanders::default(), cursor.timestamp.counter);
        Self {
            cursor,
            shards,
            bystanders,
            start,
            is_verified: false,
            lacks_own,
            is_rescoped: false,
            latest: 0,
            room_bytes,
        }
    }

    /// The place up to which everything has come out.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The largest counter of any change that it has seen. Shards whose clocks are behind that need a tick.
    pub fn latest(&self) -> u64 {
        self.latest
    }

    /// The shards whose frames it has room for, and what it lacks of each.
    pub fn wants(&self) -> impl Iterator<Item = (ShardId, Want)> {
        let slowest = self.resolved();
        let has_room = move |shard: &Shard| {
            shard.want.above == slowest || shard.pending_bytes <= self.room_bytes / READ_AHEAD_SHARE
        };
        self.shards.iter().filter(move |(_, shard)| has_room(shard)).map(|(&id, shard)| (id, shard.want))
    }

    /// The counter that all the shards which it reads have resolved.
    pub fn read_to(&self) -> u64 {
        self.shards.values().map(|shard| shard.want.above).min().unwrap_or(0)
    }

    fn resolved(&self) -> u64 {
        self.read_to().min(self.bystanders.limit())
    }

    /// Tells it that the cluster has had these shards.
    pub fn know(&mut self, ids: impl IntoIterator<Item = ShardId>) {
        ids.into_iter()
            .filter(|id| !self.shards.contains_key(id))
            .for_each(|id| self.bystanders.watch(id, self.start));
    }

    /// The shards that it does not read, but needs [signs](Self::hear) of, and what it lacks of each.
    pub fn bystanders(&self) -> impl Iterator<Item = (ShardId, Want)> {
        self.bystanders.wants()
    }

    /// Whether it goes no further than this one of them.
    pub fn awaits(&self, bystander: ShardId) -> bool {
        self.bystanders.awaits(bystander)
    }

    /// Takes in a sign of one of them.
    pub fn hear(&mut self, bystander: ShardId, sign: Sign) {
        self.bystanders.hear(bystander, sign);
    }

    /// The last stretch that each shard has sent, if any.
    pub fn stretches(&self) -> impl Iterator<Item = Option<Stretch>> + Clone {
        self.shards.values().map(|shard| shard.last)
    }

    /// How much it knows of a shard's log.
    pub fn reach(&self, id: ShardId) -> Reach {
        let reach = |shard: &Shard| Reach {
            checked: shard.lineage.end,
            committed: shard.seen.index.max(shard.block.unwrap_or_default().index),
            goes_on_after: shard.last.filter(|last| !shard.may_end_with(last)).map(|last| last.to.index),
        };
        self.shards.get(&id).map(reach).unwrap_or_default()
    }

    /// Checks the history of the replica whose frames come next. `lineage` must cover both blocks of the shard's [`Reach`], and those frames.
    pub fn follow(&mut self, id: ShardId, lineage: Lineage) -> Result<(), NewOrigin> {
        let Some(shard) = self.shards.get_mut(&id) else { return Ok(()) };
        if shard.block.is_some_and(|block| lineage.at(block.index) != Some(block)) {
            return Err(NewOrigin);
        }
        shard.block = lineage.at(lineage.end);
        shard.lineage.extend(lineage);
        Ok(())
    }

    /// Takes in a frame from any replica of the shard. One that does not follow on what the merge has is ignored.
    pub fn add(&mut self, id: ShardId, Frame { stretch, changes }: Frame) -> Result<(), NewOrigin> {
        let Some(shard) = self.shards.get_mut(&id) else { return Ok(()) };
        if shard.last.is_some_and(|last| last.origin != stretch.origin) {
            return Err(NewOrigin);
        }
        let is_rewritten = |edge: Edge| edge.index <= shard.seen.index && edge.highest > shard.seen.highest;
        if is_rewritten(stretch.from) || is_rewritten(stretch.to) {
            return Err(NewOrigin);
        }
        shard.seen = std::cmp::max_by_key(shard.seen, stretch.to, |edge| edge.index);
        if !shard.want.is_past(stretch.from) || stretch.to.index < shard.want.after {
            return Ok(());
        }
        shard.note_resolver(&stretch)?;
        if !stretch.has_receipts {
            shard.receipts_above = shard.receipts_above.max(stretch.to.highest);
        }
        let Cursor { timestamp: position, member, .. } = self.cursor;
        for (mut change, bytes) in changes {
            let (timestamp, is_receipt) = (change.timestamp, change.is_receipt());
            let is_new =
                (is_receipt || change.index > shard.want.after) && timestamp.counter > shard.want.above;
            if timestamp == position && !is_receipt {
                self.lacks_own = false;
                change.edits.retain(|edit| Some(edit.member) > member);
            }
            if is_new
                && timestamp.counter <= shard.ceiling
                && (timestamp > position || (timestamp == position && member.is_some()))
            {
                if !is_receipt {
                    self.latest = self.latest.max(timestamp.counter);
                }
                shard.pending.entry(timestamp).or_insert_with(|| {
                    shard.pending_bytes += bytes;
                    (change, bytes)
                });
            }
        }
        let above = stretch.resolved.min(shard.ceiling).max(shard.want.above);
        (shard.want, shard.last) = (Want { above, after: stretch.to.index }, Some(stretch));
        if shard.pending_bytes > self.room_bytes {
            shard.make_room();
        }
        if above == shard.ceiling {
            (shard.want.after, shard.ceiling) = (0, u64::MAX);
        }
        Ok(())
    }

    /// The next transaction, if that is known yet. If not, the cursor may still have advanced.
    pub fn pop(&mut self) -> Result<Option<Commit>, NewOrigin> {
        if !self.update_scope()? {
            return Ok(None);
        }
        let resolved = Cursor::end_of(self.resolved());
        if self.lacks_own && resolved > self.cursor.timestamp {
            return Err(NewOrigin);
        }
        let Some(timestamp) = self.next_change(resolved) else {
            if self.bystanders.have_changed_by(resolved) {
                return Err(NewOrigin);
            }
            self.pass(resolved.counter);
            return Ok(None);
        };
        let first = self.changes_at(timestamp).next().expect("it was just found");
        if first.restores {
            return Err(NewOrigin);
        }
        if let Some(target) =
            first.flip.map(|flip| flip.to).filter(|target| !self.shards.contains_key(target))
        {
            self.shards.insert(target, Shard::new(timestamp.counter - 1, timestamp));
            self.bystanders.remove(target);
            // The target need not have recorded anything before the flip.
            self.pass(timestamp.counter - 1);
            self.is_rescoped = true;
            return Ok(None);
        }
        if self.bystanders.have_changed_by(timestamp) || self.changes_at(timestamp).any(|it| self.is_torn(it))
        {
            return Err(NewOrigin);
        }
        if self.needs_bystanders(timestamp) {
            return Ok(None);
        }
        let taken = self.shards.iter_mut().filter_map(|(&id, shard)| Some((id, shard.take(timestamp)?)));
        let parts = SmallVec::<[_; 1]>::from_iter(taken.filter(|(_, change)| !change.is_receipt()));
        if let Some(flip) = parts[0].1.flip
            && !parts.iter().any(|(id, change)| *id == flip.to && !change.restores)
        {
            return Err(NewOrigin);
        }
        (self.cursor.timestamp, self.cursor.member) = (timestamp, None);
        self.cursor.seen.clear();
        let block = |(id, change): &(ShardId, Change)| Some((*id, self.shards[id].lineage.at(change.index)?));
        self.cursor.blocks = parts.iter().find_map(block).into_iter().collect();
        let resolver = |shard: &mut Shard| shard.resolver_of(timestamp.counter);
        if !self.shards.values_mut().map(resolver).eq(self.cursor.resolvers.iter().copied()) {
            self.cursor.resolvers = self.shards.values_mut().map(resolver).collect();
        }
        Ok(Some(Commit { timestamp, parts, cursor: self.cursor.clone() }))
    }

    /// The timestamp of the next change, if that is `resolved`. It drops the receipts before it.
    fn next_change(&mut self, resolved: Timestamp) -> Option<Timestamp> {
        loop {
            let firsts = self.shards.values().filter_map(|shard| shard.pending.keys().next());
            let timestamp = *firsts.min().filter(|first| **first <= resolved)?;
            if self.changes_at(timestamp).next().is_some() {
                return Some(timestamp);
            }
            self.shards.values_mut().for_each(|shard| drop(shard.take(timestamp)));
        }
    }

    /// The changes with the earliest timestamp, which is this.
    fn changes_at(&self, timestamp: Timestamp) -> impl Iterator<Item = &Change> {
        let firsts = self.shards.values().filter_map(move |shard| shard.first_at(timestamp));
        firsts.filter(|change| !change.is_receipt())
    }

    /// Whether it has taken effect, although one of its transaction's shards has lost that. One that only saves a token need not have.
    fn is_torn(&self, change: &Change) -> bool {
        let mut shards = change.shards().into_iter().flatten().filter_map(|id| self.shards.get(&id));
        (change.flushes || change.flip.is_some() || !change.edits.is_empty())
            && shards.any(|shard| shard.has_lost(change))
    }

    /// Whether the transaction names a shard that is not read, and has yet to show that it has no part in it.
    fn needs_bystanders(&mut self, timestamp: Timestamp) -> bool {
        let effective = self.changes_at(timestamp).find(|change| change.flushes || !change.edits.is_empty());
        let named = effective.and_then(Change::shards).into_iter().flatten();
        let unread = Vec::from_iter(named.filter(|id| !self.shards.contains_key(id)));
        self.know(unread.iter().copied());
        unread.into_iter().filter(|&id| self.bystanders.hold_for(id, timestamp.counter)).count() > 0
    }

    /// Moves the cursor past all timestamps with this counter, unless it is there already.
    fn pass(&mut self, counter: u64) {
        if Cursor::end_of(counter) > self.cursor.timestamp {
            (self.cursor.timestamp, self.cursor.member) = (Cursor::end_of(counter), None);
            self.cursor.seen = self.shards.iter().map(|(&id, shard)| (id, shard.seen)).collect();
            let block = |(&id, shard): (_, &Shard)| Some((id, shard.lineage.at(shard.seen.index)?));
            self.cursor.blocks = self.shards.iter().filter_map(block).collect();
            self.cursor.resolvers = Arc::default();
        }
    }

    /// Checks the origins, drops the shards that are spent, and has the cursor name the others. Returns false while an origin is unknown.
    fn update_scope(&mut self) -> Result<bool, NewOrigin> {
        if !self.is_verified {
            let Some(scope) = self.scope() else { return Ok(false) };
            if scope != *self.cursor.scope {
                return Err(NewOrigin);
            }
            self.is_verified = true;
        }
        let position = self.cursor.timestamp;
        for (id, _) in self.shards.extract_if(.., |_, shard| shard.is_spent(position)) {
            self.bystanders.watch(id, position.counter);
            self.is_rescoped = true;
        }
        if self.is_rescoped {
            let Some(scope) = self.scope() else { return Ok(false) };
            if !self.cursor.resolvers.is_empty() {
                let known =
                    BTreeMap::from_iter(self.cursor.shards().zip(self.cursor.resolvers.iter().copied()));
                let resolver = |id| known.get(id).copied().unwrap_or(Resolver::UNKNOWN);
                self.cursor.resolvers = self.shards.keys().map(resolver).collect();
            }
            (self.cursor.scope, self.is_rescoped) = (Arc::new(scope), false);
        }
        Ok(true)
    }

    fn scope(&self) -> Option<Scope> {
        let origins: Option<Vec<_>> =
            self.shards.iter().map(|(&id, shard)| Some((id, shard.last?.origin))).collect();
        Some(Scope::new(self.cursor.cluster(), &origins?))
    }
}

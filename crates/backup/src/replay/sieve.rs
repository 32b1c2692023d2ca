//! Which transactions of a [tail](crate::tail) a restore keeps.
//!
//! One is kept if each of its shards has recorded it, and none of its parts has used a key that an earlier one has written which is not kept.
//! A flush uses and writes all keys of its databases.
//! Nothing that the tail lacks altogether can matter: a shard delivers conflicting transactions in order, and the tail has its log without a gap.
//! So the transactions that are kept would have done the same without the others.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::Result;
use skein_data::{Change, Database, Databases, EditOp, Handover, ShardId, Timestamp};

use super::cut::time_of;
use crate::archive::Parts;
use crate::progress::Time;

/// At least so many transactions can wait for their other parts. Beyond that the earliest are left out, which bounds the memory.
pub(super) const WINDOW: usize = 250_000;

/// A report names the slowest shard, and each that was last read this long before the latest transaction that is kept.
const BEHIND_MS: u64 = 1_000;

/// How many keys a report names.
const NAMED_KEYS: usize = 20;

/// The writes of transactions that are not kept, or not yet.
#[derive(Default)]
struct Lacking {
    keys: HashSet<u32>,
    /// The databases with any of them, and those all of whose keys are.
    databases: Databases,
    flushed: Databases,
    /// The shards with any of them.
    shards: BTreeSet<ShardId>,
    /// Those on which any key may be among them.
    whole_shards: BTreeSet<ShardId>,
}

impl Lacking {
    fn add(&mut self, parts: &Parts) {
        for (shard, change) in parts.iter().filter(|(_, change)| !change.is_receipt()) {
            self.shards.insert(*shard);
            match (change.written(), change.flip) {
                (Some(written), _) => {
                    self.keys.extend(written.keys);
                    self.databases = self.databases | written.databases;
                    self.flushed = self.flushed | written.flushed;
                }
                // The source uses these slots no more. But a restore takes them to be its own, and would apply its flushes to them.
                (None, Some(Handover { first, last, from, .. })) if from == *shard && !change.restores => {
                    let moves = |it: &Database| it.slot().is_none_or(|slot| (first..=last).contains(&slot));
                    self.databases = self.databases | Database::all().filter(moves).collect();
                }
                (None, _) => _ = self.whole_shards.insert(*shard),
            }
        }
    }

    fn may_matter_to(&self, parts: &Parts) -> bool {
        parts.iter().any(|(shard, change)| match change.used() {
            Some(used) => {
                self.whole_shards.contains(shard)
                    || used.databases.meets(self.flushed)
                    || used.flushed.meets(self.databases)
                    || used.keys.iter().any(|key| self.keys.contains(key))
            }
            None => self.shards.contains(shard),
        })
    }

    /// Whatever is lacking on the source may now be on the target. Hashes and databases do not depend on shards.
    fn follow(&mut self, Handover { from, to, .. }: Handover) {
        for shards in [&mut self.shards, &mut self.whole_shards] {
            if shards.contains(&from) {
                shards.insert(to);
            }
        }
    }
}

/// Whether these are all the parts of one transaction, in order.
fn is_whole(parts: &Parts) -> bool {
    let names_all = |it: &Change| it.shards().is_some_and(|named| named.eq(parts.iter().map(|it| it.0)));
    parts.iter().all(|(_, change)| !change.restores && names_all(change))
}

/// What has become of a tail's transactions.
#[derive(Debug, Default)]
pub(super) struct Tally {
    pub kept: u64,
    /// The time of the latest of those.
    pub kept_ms: u64,
    /// Those that one of their shards has not recorded.
    incomplete: u64,
    dependent: u64,
    /// Some keys that the two kinds have written.
    keys: BTreeSet<String>,
}

impl Tally {
    fn leave_out(&mut self, parts: &Parts) {
        if parts.iter().any(|(_, change)| !change.is_receipt()) {
            *(if is_whole(parts) { &mut self.dependent } else { &mut self.incomplete }) += 1;
        }
        for edit in parts.iter().flat_map(|(_, change)| &change.edits).filter(|it| it.op != EditOp::Flush) {
            if self.keys.len() < NAMED_KEYS {
                self.keys.insert(format!("{:?}", edit.whole_key()));
            }
        }
    }

    /// The same for the user, given the last moment of all shards, and how far each was read.
    pub fn report(&self, whole_ms: u64, read_ms: &[(ShardId, u64)]) -> Option<String> {
        let Self { kept, incomplete, dependent, keys, .. } = self;
        let seconds = |ms: u64| ms.saturating_sub(whole_ms) as f64 / 1e3;
        let (whole, until) = (Time(whole_ms), seconds(self.kept_ms));
        let mut slowest_first = read_ms.to_vec();
        slowest_first.sort_by_key(|&(_, ms)| ms);
        let lacks = slowest_first
            .iter()
            .enumerate()
            .filter(|&(at, &(_, ms))| at == 0 || ms + BEHIND_MS < self.kept_ms);
        let lacks = lacks
            .map(|(_, &(shard, ms))| format!("whatever shard {shard} did over {:.1} s later", seconds(ms)));
        let lacks = Vec::from_iter(lacks).join(", and ");
        let mut text = format!(
            "The backup's last moment of all shards is {whole}. It lacks {lacks}.\n  \
             Later transactions that are kept: {kept}, of the next {until:.1} s\n  \
             Left out, because one shard's part is missing: {incomplete}\n  \
             Left out, because they may depend on those: {dependent}"
        );
        if !keys.is_empty() {
            text += &format!("\n  Among their keys: {}", Vec::from_iter(keys.iter().cloned()).join(", "));
        }
        (kept + incomplete + dependent > 0).then_some(text)
    }
}

/// Is shown a tail's segments in order, and passes on what is kept. Conflicting transactions come in the order of their timestamps.
pub(super) struct Sieve<Keep> {
    /// The chain has the transactions up to this one.
    last: Timestamp,
    window: usize,
    waiting: BTreeMap<Timestamp, Parts>,
    left_out: Lacking,
    tally: Tally,
    keep: Keep,
}

impl<Keep: FnMut(&Parts) -> Result<()>> Sieve<Keep> {
    pub fn new(last: Timestamp, window: usize, keep: Keep) -> Self {
        let (waiting, left_out, tally) = Default::default();
        Self { last, window, waiting, left_out, tally, keep }
    }

    pub fn add(&mut self, segment: Parts) -> Result<()> {
        for (shard, change) in segment.into_iter().filter(|(_, change)| change.timestamp > self.last) {
            let parts = self.waiting.entry(change.timestamp).or_insert_with(|| Vec::with_capacity(1));
            if let Err(at) = parts.binary_search_by_key(&shard, |(shard, _)| *shard) {
                parts.insert(at, (shard, change));
            }
        }
        if self.waiting.len() > 2 * self.window { self.sift(self.window) } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Tally> {
        self.sift(0).map(|()| self.tally)
    }

    /// Keeps what it can, and lets at most `room` others go on waiting.
    fn sift(&mut self, room: usize) -> Result<()> {
        let mut undecided = Lacking::default();
        for (timestamp, parts) in std::mem::take(&mut self.waiting) {
            if self.may_keep(&parts) && !undecided.may_matter_to(&parts) {
                self.pass_on(parts)?;
            } else {
                undecided.add(&parts);
                self.waiting.insert(timestamp, parts);
            }
        }
        while self.waiting.len() > room
            && let Some((_, parts)) = self.waiting.pop_first()
        {
            if self.may_keep(&parts) {
                self.pass_on(parts)?;
            } else {
                self.left_out.add(&parts);
                self.tally.leave_out(&parts);
            }
        }
        Ok(())
    }

    /// A flip changes no key. It only waits until all before it are decided, since it shifts their deadlines.
    fn may_keep(&self, parts: &Parts) -> bool {
        is_whole(parts) && (parts[0].1.flip.is_some() || !self.left_out.may_matter_to(parts))
    }

    fn pass_on(&mut self, mut parts: Parts) -> Result<()> {
        parts[0].1.flip.into_iter().for_each(|flip| self.left_out.follow(flip));
        parts.retain(|(_, change)| !change.is_receipt());
        if !parts.is_empty() {
            (self.keep)(&parts)?;
            self.tally.kept += 1;
            self.tally.kept_ms = self.tally.kept_ms.max(time_of(&parts));
        }
        Ok(())
    }
}

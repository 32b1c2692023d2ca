//! Vouching that no key has escaped a script's `KEYS`; see [`Listing`].
//!
//! A part with a check is [dated](super::dating), and so its leader looks at it when the transaction's moment has come. Whatever has taken
//! effect before that, this leader has delivered or voted on. If it was delivered before the watch, the walk has seen it. So no lock
//! on all keys is needed, and a transaction in doubt holds up no other writer.
//!
//! The feed is in the order of timestamps, so a script that writes must also agree with every transaction whose timestamp may be lower. One
//! that is open spoils the list even without a vote, and is then in the way, so that it is abandoned if it stalls. A script that is still
//! waiting may yet get other steps, but none that write a name which a later script has searched for.
//!
//! For a [`Listing::CheckBoth`] a watch also knows when each key goes. A walk has passed through this leader, with the deadlines that it found,
//! and so has every write since.
//!
//! Watches are not logged, and may be dropped at any time. A part that lacks its watch and has no date is abandoned, and its script begins again.

use std::collections::BTreeMap;

use skein_data::script::Listing;
use skein_data::{
    Acl, Blob, Database, Glob, Key, Ownership, Part, ShardTime, Space, Step, Timestamp, WalkResult, Write,
};

use super::{Conflicts, LockId, Open, OpenTxns, Scheduler};
use crate::TxnId;
use crate::context::Context;

/// All watches are dropped once none has been asked for in this long, once they take this much memory, or if matching one name would take more work than this.
const KEPT_US: u64 = 60_000_000;
const MAX_BYTES: usize = 16 << 20;
const MAX_MATCHED_BYTES: usize = 32 << 10;

/// Roughly what a watch and a name take besides their bytes.
const WATCH_BYTES: usize = 1 << 10;
const NAME_BYTES: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct KeyWatches {
    /// By the database, by the length of the pattern's [prefix](Glob::prefix), and then by the pattern.
    all: BTreeMap<(Database, usize), BTreeMap<Blob, Watch>>,
    bytes: usize,
    until_us: u64,
    /// The first of the deadlines that were too far off or too costly to be noted.
    unnoted_ms: Option<u64>,
    /// No ends are known from before this counter.
    ends_since: u64,
    /// What the ends take, besides `bytes`.
    ends_bytes: usize,
    /// The highest of the watches' [`confirmed`](Watch::confirmed), including those that have been dropped.
    confirmed: Timestamp,
    /// The same for the dropped ones alone.
    confirmed_of_dropped: Timestamp,
}

#[derive(Clone, Debug)]
struct Watch {
    /// The leader's clock when it began.
    began: u64,
    /// Most patterns are never needed, since no name with their prefix is written.
    glob: Option<Box<Glob>>,
    /// The keys that match, each with the clock at its last write.
    written: BTreeMap<Blob, u64>,
    /// The deadlines that they have had, each with the clock when it was last seen. That of a deletion is 0.
    ends: BTreeMap<(u64, Blob), u64>,
    /// The highest timestamp of a script that writes, and whose list it has vouched for.
    confirmed: Timestamp,
}

fn time_ms(cx: &Context) -> u64 {
    cx.leaders_time().time_us / 1_000
}

impl KeyWatches {
    #[inline]
    pub fn on_proposed(&mut self, part: &Part, proposal: Timestamp, cx: &Context) {
        for (key, listing) in part.listings() {
            let Listing::Watch(pattern) = listing else { continue };
            if self.has_missed_deadline(cx) {
                self.all.values_mut().flatten().for_each(|(_, watch)| watch.ends.clear());
                (self.unnoted_ms, self.ends_since, self.ends_bytes) = (None, proposal.counter, 0);
            }
            self.until_us = cx.now_us + KEPT_US;
            self.all
                .entry((key.database, Glob::prefix(pattern).len()))
                .or_default()
                .entry(pattern.clone())
                .or_insert_with(|| {
                    self.bytes += WATCH_BYTES;
                    Watch {
                        began: proposal.counter,
                        glob: None,
                        written: BTreeMap::new(),
                        ends: BTreeMap::new(),
                        confirmed: Timestamp::default(),
                    }
                });
            if self.bytes > MAX_BYTES {
                self.clear();
            }
        }
    }

    #[inline]
    pub fn on_written(&mut self, writes: &[Write], time: ShardTime, clock: u64, cx: &mut Context) {
        for (key, record) in writes {
            if self.all.is_empty() {
                return;
            } else if key.space == Space::Data {
                let end_ms = record.as_ref().map_or(Some(0), |record| record.end_ms(time));
                self.on_seen(key, (record.is_some(), end_ms), clock, cx);
            } else if key.space == Space::All {
                self.unnoted_ms = Some(0);
            }
        }
    }

    fn on_seen(
        &mut self,
        key: &Key,
        (is_written, mut end_ms): (bool, Option<u64>),
        clock: u64,
        cx: &mut Context,
    ) {
        let mut unnoted_ms =
            end_ms.take_if(|at_ms| *at_ms > time_ms(cx) + KEPT_US / 1_000 || self.ends_bytes > MAX_BYTES);
        let mut is_lost = cx.now_us > self.until_us;
        if is_written || end_ms.is_some() {
            cx.count_steps(self.all.len());
            if !self.note(key, (is_written, end_ms), clock) {
                (is_lost, unnoted_ms) = (is_lost || is_written, end_ms);
            }
        }
        self.unnoted_ms = self.unnoted_ms.into_iter().chain(unnoted_ms).min();
        if is_lost || self.bytes > MAX_BYTES {
            self.clear();
        }
    }

    fn has_missed_deadline(&self, cx: &Context) -> bool {
        self.unnoted_ms.is_some_and(|at_ms| at_ms <= time_ms(cx))
    }

    /// Visits the watches whose patterns match `name`. Returns false if that would take too long.
    fn visit_matching(
        &mut self,
        Key { database, name, .. }: &Key,
        mut visit: impl FnMut(&mut Watch),
    ) -> bool {
        let mut concerned = self.all.range_mut((*database, 0)..=(*database, name.len())).flat_map(
            |(&(_, length), watches)| {
                let prefix = &name[..length];
                watches
                    .range_mut(Blob::new(prefix)..)
                    .take_while(move |(pattern, _)| pattern.starts_with(prefix))
            },
        );
        for (pattern, watch) in concerned.by_ref().take(MAX_MATCHED_BYTES / (NAME_BYTES + name.len())) {
            self.bytes += if watch.glob.is_none() { size_of::<Glob>() } else { 0 };
            if watch.glob.get_or_insert_with(|| Glob::new(pattern).into()).matches(name) {
                visit(watch);
            }
        }
        concerned.next().is_none()
    }

    /// Returns false if that would take too long.
    fn note(
        &mut self,
        key @ Key { name, .. }: &Key,
        (is_written, end_ms): (bool, Option<u64>),
        clock: u64,
    ) -> bool {
        let (mut new_names, mut new_ends) = (0, 0);
        let is_complete = self.visit_matching(key, |watch| {
            new_names += usize::from(is_written && watch.written.insert(name.clone(), clock).is_none());
            new_ends += usize::from(
                end_ms.is_some_and(|at_ms| watch.ends.insert((at_ms, name.clone()), clock).is_none()),
            );
        });
        self.bytes += new_names * (NAME_BYTES + name.len());
        self.ends_bytes += new_ends * (NAME_BYTES + name.len());
        is_complete
    }

    /// Whether what has been delivered since a check's search began leaves it true.
    fn vouches_for(&self, database: Database, listing: &Listing, acl: Option<&Acl>, cx: &Context) -> bool {
        let Some((pattern, since, names)) = listing.checked() else { return true };
        let watch =
            self.all.get(&(database, Glob::prefix(pattern).len())).and_then(|watches| watches.get(pattern));
        let Some(watch) = watch.filter(|watch| watch.began <= *since) else { return false };
        let may_have_come = watch
            .written
            .iter()
            .any(|(name, clock)| clock >= since && !is_among(names, name) && is_shown(acl, name));
        let may_have_gone = || {
            let mut ended = watch.ends.iter().take_while(|((end_ms, _), _)| *end_ms <= time_ms(cx));
            ended.any(|((_, name), seen)| seen >= since && is_among(names, name))
                || *since < self.ends_since
                || self.has_missed_deadline(cx)
        };
        !(may_have_come || (matches!(listing, Listing::CheckBoth { .. }) && may_have_gone()))
    }

    fn on_confirmed(&mut self, part: &Part, timestamp: Timestamp) {
        self.confirmed = self.confirmed.max(timestamp);
        for (key, (pattern, ..)) in
            part.listings().filter_map(|(key, listing)| Some((key, listing.checked()?)))
        {
            let watch = self
                .all
                .get_mut(&(key.database, Glob::prefix(pattern).len()))
                .and_then(|it| it.get_mut(pattern));
            watch.into_iter().for_each(|watch| watch.confirmed = watch.confirmed.max(timestamp));
        }
    }

    /// Whether a script with a timestamp above `floor` may have searched for a name that `part` writes.
    #[inline]
    pub fn has_listed_after(&mut self, floor: Timestamp, part: &Part) -> bool {
        self.confirmed > floor
            && data_writes(part).any(|step| {
                let mut latest = self.confirmed_of_dropped;
                !self.visit_matching(&step.key, |watch| latest = latest.max(watch.confirmed))
                    || latest > floor
            })
    }

    pub fn clear(&mut self) {
        *self = Self { confirmed: self.confirmed, confirmed_of_dropped: self.confirmed, ..Self::default() };
    }

    /// Takes the deadlines that a leg of a walk has found.
    fn on_walked(
        &mut self,
        database: Database,
        leg: &WalkResult,
        deadlines_ms: &[(usize, u64)],
        clock: u64,
        cx: &mut Context,
    ) {
        for &(at, deadline_ms) in deadlines_ms {
            if !self.all.is_empty() {
                self.on_seen(&database.key(leg.keys[at].0.clone()), (false, Some(deadline_ms)), clock, cx);
            }
        }
    }

    /// Whether no key can match a pattern of the transaction's scripts and be unknown to them, or have gone unnoticed.
    pub(super) fn confirm_lists(
        &mut self,
        id: TxnId,
        (all, conflicts): (&OpenTxns, &mut Conflicts),
        ownership: &Ownership,
        cx: &mut Context,
    ) -> bool {
        let Open { part, proposed, lock, .. } = &all[&id];
        if !part.has_listed_keys() {
            return true;
        }
        cx.count_steps(all.len());
        // Only a transaction that writes has a place in the feed.
        let place = (!part.is_cross_shard_read).then(|| conflicts.floor(*lock));
        // The end of one that is being abandoned comes before this one's date in the log.
        let rivals = all.iter().filter(|&(&other, open)| {
            let may_precede = conflicts.has_voted(open.lock) || Some(conflicts.floor(open.lock)) <= place;
            other != id && may_precede && !open.progress.is_ending()
        });
        let (rivals, mut spoilers) = (Undelivered::new(rivals.map(|(_, open)| open)), Vec::new());
        let acl = part
            .listings()
            .find_map(|(_, it)| if let Listing::Within(acl) = it { Some(&**acl) } else { None });
        let holds = part.listings().all(|(key, listing)| {
            spoilers.extend(rivals.spoilers(key.database, listing, acl));
            let misses_shards =
                key.space == Space::All && ownership.has_shards_beyond(&proposed.destinations);
            spoilers.is_empty() && !misses_shards && self.vouches_for(key.database, listing, acl, cx)
        });
        spoilers.into_iter().for_each(|lock| conflicts.note_spoiled_list(lock));
        if let Some(place) = place.filter(|_| holds) {
            self.on_confirmed(part, place);
        }
        holds
    }
}

/// What some open transactions may do to the set of names, and their locks.
#[derive(Default)]
struct Undelivered<'a> {
    created: BTreeMap<(Database, &'a [u8]), LockId>,
    endangered: BTreeMap<(Database, &'a [u8]), LockId>,
    flush: Option<LockId>,
}

impl<'a> Undelivered<'a> {
    fn new(all: impl Iterator<Item = &'a Open>) -> Self {
        let mut found = Self::default();
        for Open { part, lock, .. } in all {
            found.flush = found.flush.or(part.flushes().then_some(*lock));
            for Step { key, op, .. } in data_writes(part) {
                found
                    .created
                    .extend(op.traits().may_create.then_some(((key.database, &key.name[..]), *lock)));
                if op.traits().may_remove {
                    found.endangered.insert((key.database, &key.name), *lock);
                }
            }
        }
        found
    }

    /// For each way in which they may make a check false, the lock of one that does so.
    fn spoilers(&self, database: Database, listing: &Listing, acl: Option<&Acl>) -> Vec<LockId> {
        let Some((pattern, _, names)) = listing.checked() else { return Vec::new() };
        let (glob, prefix) = (Glob::new(pattern), Glob::prefix(pattern));
        let created = self
            .created
            .range((database, prefix)..)
            .take_while(|((it, name), _)| *it == database && name.starts_with(prefix));
        let unlisted = created
            .filter(|((_, name), _)| glob.matches(name) && !is_among(names, name) && is_shown(acl, name));
        let mut locks = Vec::from_iter(unlisted.map(|(_, lock)| *lock));
        if matches!(listing, Listing::CheckBoth { .. }) {
            locks.extend(
                names
                    .iter()
                    .filter_map(|name| self.endangered.get(&(database, &name[..])))
                    .chain(&self.flush),
            );
        }
        locks
    }
}

fn data_writes(part: &Part) -> impl Iterator<Item = &Step> {
    part.steps.iter().filter(|step| step.op.writes() && step.key.space == Space::Data)
}

fn is_shown(acl: Option<&Acl>, name: &[u8]) -> bool {
    acl.is_none_or(|acl| acl.allows(name, false))
}

fn is_among(sorted: &[Blob], name: &[u8]) -> bool {
    sorted.binary_search_by(|it| it[..].cmp(name)).is_ok()
}

impl Scheduler {
    pub fn watch_deadlines(
        &mut self,
        database: Database,
        leg: &WalkResult,
        deadlines_ms: &[(usize, u64)],
        cx: &mut Context,
    ) {
        self.key_watches.on_walked(database, leg, deadlines_ms, self.leader.clock(), cx);
    }
}

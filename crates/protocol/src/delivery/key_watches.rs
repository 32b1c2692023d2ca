//! Vouching that no key has escaped a script's `KEYS`; see [`Listing`].
//!
//! A part with a check is [dated](super::dating), and so its leader looks at it when the transaction's moment has come. Whatever has taken
//! effect before that, this leader has delivered or voted on. If it was delivered before the watch, the walk has seen it. So no lock
//! on all keys is needed, and a transaction in doubt holds up no other writer.
//!
//! For a [`Listing::CheckBoth`] a watch also knows when each key goes. A walk has passed through this leader, with the deadlines that it found,
//! and so has every write since.
//!
//! Watches are not logged, and may be dropped at any time. A part that lacks its watch and has no date is abandoned, and its script begins again.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::script::Listing;
use skein_data::{Blob, Glob, Op, Part, Space, Timestamp, WalkResult, Write};

use super::{Open, Scheduler};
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
    /// By the length of the pattern's [prefix](Glob::prefix), and then by the pattern.
    all: BTreeMap<usize, BTreeMap<Blob, Watch>>,
    bytes: usize,
    until_us: u64,
    /// The first of the deadlines that were too far off or too costly to be noted.
    unnoted_ms: Option<u64>,
    /// No ends are known from before this counter.
    ends_since: u64,
    /// What the ends take, besides `bytes`.
    ends_bytes: usize,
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
}

fn time_ms(cx: &Context) -> u64 {
    cx.leaders_time().time_us / 1_000
}

impl KeyWatches {
    #[inline]
    pub fn on_proposed(&mut self, part: &Part, proposal: Timestamp, cx: &Context) {
        for (_, listing) in part.listings() {
            let Listing::Watch(pattern) = listing else { continue };
            if self.has_missed_deadline(cx) {
                self.all.values_mut().flatten().for_each(|(_, watch)| watch.ends.clear());
                (self.unnoted_ms, self.ends_since, self.ends_bytes) = (None, proposal.counter, 0);
            }
            self.until_us = cx.now_us + KEPT_US;
            self.all.entry(Glob::prefix(pattern).len()).or_default().entry(pattern.clone()).or_insert_with(
                || {
                    self.bytes += WATCH_BYTES;
                    Watch {
                        began: proposal.counter,
                        glob: None,
                        written: BTreeMap::new(),
                        ends: BTreeMap::new(),
                    }
                },
            );
            if self.bytes > MAX_BYTES {
                self.clear();
            }
        }
    }

    #[inline]
    pub fn on_written(&mut self, writes: &[Write], clock: u64, cx: &mut Context) {
        for (key, record) in writes {
            if self.all.is_empty() {
                return;
            } else if key.space == Space::Data {
                let end_ms = record.as_ref().map_or(Some(0), |record| record.deadline_ms);
                self.on_seen(&key.name, (record.is_some(), end_ms), clock, cx);
            } else if key.space == Space::All {
                self.unnoted_ms = Some(0);
            }
        }
    }

    fn on_seen(
        &mut self,
        name: &Blob,
        (is_written, mut end_ms): (bool, Option<u64>),
        clock: u64,
        cx: &mut Context,
    ) {
        let mut unnoted_ms =
            end_ms.take_if(|at_ms| *at_ms > time_ms(cx) + KEPT_US / 1_000 || self.ends_bytes > MAX_BYTES);
        let mut is_lost = cx.now_us > self.until_us;
        if is_written || end_ms.is_some() {
            cx.count_steps(self.all.len());
            if !self.note(name, (is_written, end_ms), clock) {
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

    /// Returns false if that would take too long.
    fn note(&mut self, name: &Blob, (is_written, end_ms): (bool, Option<u64>), clock: u64) -> bool {
        let mut concerned = self.all.range_mut(..=name.len()).flat_map(|(&length, watches)| {
            let prefix = &name[..length];
            watches.range_mut(Blob::new(prefix)..).take_while(move |(pattern, _)| pattern.starts_with(prefix))
        });
        for (pattern, watch) in concerned.by_ref().take(MAX_MATCHED_BYTES / (NAME_BYTES + name.len())) {
            self.bytes += if watch.glob.is_none() { size_of::<Glob>() } else { 0 };
            let glob = watch.glob.get_or_insert_with(|| Glob::new(pattern).into());
            if glob.matches(name) {
                let is_new = is_written && watch.written.insert(name.clone(), clock).is_none();
                let has_new_end =
                    end_ms.is_some_and(|at_ms| watch.ends.insert((at_ms, name.clone()), clock).is_none());
                self.bytes += usize::from(is_new) * (NAME_BYTES + name.len());
                self.ends_bytes += usize::from(has_new_end) * (NAME_BYTES + name.len());
            }
        }
        concerned.next().is_none()
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }
}

impl Scheduler {
    /// Takes the deadlines that a leg of a walk has found.
    pub fn watch_deadlines(&mut self, leg: &WalkResult, deadlines_ms: &[(usize, u64)], cx: &mut Context) {
        for &(at, deadline_ms) in deadlines_ms {
            if !self.key_watches.all.is_empty() {
                self.key_watches.on_seen(
                    &leg.keys[at].0,
                    (false, Some(deadline_ms)),
                    self.leader.clock(),
                    cx,
                );
            }
        }
    }

    /// Whether a key may match a pattern of the transaction's scripts and be unknown to them, or have gone unnoticed.
    pub(super) fn may_have_wrong_list(&self, id: TxnId, cx: &mut Context) -> bool {
        let Open { part, proposed, .. } = &self.open[&id];
        if !part.has_listed_keys() {
            return false;
        }
        cx.count_steps(self.open.len());
        // The end of one that is being abandoned comes before this one's date in the log.
        let voted = self.open.iter().filter(|&(&other, open)| {
            other != id && self.conflicts.has_voted(open.lock) && !open.progress.is_ending()
        });
        let mut may_flush = false;
        let steps =
            voted.flat_map(|(_, open)| &open.part.steps).inspect(|step| may_flush |= step.op == Op::Flush);
        let written = steps.filter(|step| step.op.writes() && step.key.space == Space::Data);
        let (mut undelivered, mut endangered) = (BTreeSet::new(), BTreeSet::new());
        for step in written {
            undelivered.extend(step.op.may_create().then_some(&step.key.name[..]));
            if !matches!(step.op, Op::Set(_) | Op::Append(_) | Op::Increment(_) | Op::Add(_)) {
                endangered.insert(&step.key.name);
            }
        }
        part.listings().any(|(key, listing)| {
            let Some((pattern, since, names)) = listing.checked() else { return false };
            let (glob, prefix) = (Glob::new(pattern), Glob::prefix(pattern));
            let is_unlisted = |name: &[u8]| names.binary_search_by(|it| it[..].cmp(name)).is_err();
            let watch = self.key_watches.all.get(&prefix.len()).and_then(|watches| watches.get(pattern));
            let Some(watch) = watch.filter(|watch| watch.began <= *since) else { return true };
            let mut undelivered = undelivered.range(prefix..).take_while(|name| name.starts_with(prefix));
            let may_have_gone = || {
                let mut ended = watch.ends.iter().take_while(|((end_ms, _), _)| *end_ms <= time_ms(cx));
                let has_ended = ended.any(|((_, name), seen)| seen >= since && !is_unlisted(name));
                let may_end = may_flush || names.iter().any(|name| endangered.contains(name));
                has_ended
                    || may_end
                    || *since < self.key_watches.ends_since
                    || self.key_watches.has_missed_deadline(cx)
            };
            (matches!(listing, Listing::CheckBoth { .. }) && may_have_gone())
                || (key.space == Space::All && self.slots.ownership.has_shards_beyond(&proposed.destinations))
                || watch.written.iter().any(|(name, clock)| clock >= since && is_unlisted(name))
                || undelivered.any(|name| glob.matches(name) && is_unlisted(name))
        })
    }
}

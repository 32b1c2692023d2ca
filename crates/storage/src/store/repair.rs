//! Repairing a damaged range of keys from a peer.
//!
//! Replicas have different tables and are at different places in the log, so a peer can give neither the damaged block
//! nor simply its present records. But all replicas of one history make the same [writes](super::Writer::write) in the
//! same order, so counting them gives a **sequence number** that means the same everywhere.
//!
//! Let a hole lie in a run that ends at `until`, in a store that has come to `now`. **The range as of any sequence number
//! from `until` to `now` can stand in for the hole.** For a key that has been written after `until` has a row above the
//! run, which wins; and any other key has had one value all that time. The peer picks a number in that window which it
//! can still show: any since its last checkpoint, for memory keeps every version, or else one between two of its runs.
//!
//! Rows that vanish without a trace would spoil this on either side, so a manifest has a **horizon** for each section, and
//! no number below that is used.
//!
//! A block of a small run spans many keys, so a peer sends only those written since the run began, and reads none of its
//! older runs. For that it must still have a row for every key deleted since, which a second horizon tells. It lags far
//! behind the first when old tokens expire, and so keeps damage among a peer's old tokens out of the way.
//!
//! The answer is a **patch**. It serves lookups at once, from memory. It goes to disk only when a checkpoint has passed
//! its number, because a restart applies the log again from the checkpoint. Then the table is written anew, read back,
//! and swapped for the damaged one.
//!
//! That argument holds for each key by itself, so a hole may take its keys from several patches. A peer with damage of its own
//! sends what it knows, and names the [gaps](super::gaps). A key that is in every peer's gaps must be one for which this store
//! [does not need the hole](DamagedTable::local_patch). Nothing is used until the whole hole is accounted for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::Included;
use std::ops::{ControlFlow, Range, RangeBounds};
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::{Due, Key, Scratch, Section, Space};

use super::encoding::{self, Bounds, SECTIONS, SortKey, TOMBSTONE};
use super::gaps::{self, Gaps};
use super::manifest::Manifest;
use super::reader::Reader;
use super::run::{Run, RunWriter};
use super::shared::Store;
use super::table::{Diagnosis, Direction, Hole, LookupError, OwnedRow, Patch, ReadMode, Table};
use crate::{Error, files};

/// The most that a peer reads for one hole. A replica that lacks more is better rebuilt.
pub const MAX_PATCH_BYTES: usize = 64 << 20;

/// What is asked of a peer.
#[derive(Serialize, Deserialize)]
pub(super) struct Request {
    #[serde(rename = "space")]
    section: Section,
    bounds: Bounds,
    /// Keys that have not been written after this may be left out.
    since: u64,
    /// The least and the greatest sequence number that will do.
    window: [u64; 2],
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Patch(Patch),
    /// The peer lags, or has damage of its own whose extent it does not know yet.
    Later,
    /// It no longer has the range as it was, or the range is too large.
    Unable,
}

/// How far [`Reader::repair`] has come.
#[derive(Debug, Default)]
pub struct Repairs {
    /// The tables that have been replaced.
    pub finished: Vec<PathBuf>,
    /// The bytes that peers have sent.
    pub fetched_bytes: u64,
    /// A patch waits for the next checkpoint.
    pub wants_checkpoint: bool,
    /// The holes that are still without a patch.
    pub missing_ranges: u64,
    /// There are peers, and for some hole every one has said that it is unable to help.
    pub is_hopeless: bool,
    /// The peers that have said so of some hole that is still without a patch. Their snapshots would do instead.
    pub unable_peers: BTreeSet<usize>,
}

/// A damaged table and its position in the manifest.
struct DamagedTable<'a> {
    manifest: &'a Manifest,
    section: Section,
    /// Its run, and then the older ones.
    runs: &'a [Run],
    table: &'a Arc<Table>,
}

impl Reader {
    /// What is wrong with each damaged table.
    pub fn damage(&self) -> Vec<Error> {
        let describe = |table: &Arc<Table>| {
            Some(Error::Damaged { path: table.file.path.clone(), what: table.damage()?.into() })
        };
        self.store.versions.manifest().tables().filter_map(describe).collect()
    }

    /// Takes every damaged table as far toward its repair as it can now go. Only one thread may do so at a time.
    ///
    /// `ask` carries a request to [`answer_repair`](Self::answer_repair) at one of the `peers`, and brings the answer if it
    /// can. **Those must be replicas of the same history.**
    pub fn repair(
        &self,
        peers: usize,
        mut ask: impl FnMut(usize, &[u8]) -> Option<Vec<u8>>,
    ) -> Result<Repairs, Error> {
        let (manifest, mut repairs) = (self.store.versions.manifest(), Repairs::default());
        let (mut patched, mut waiting_sections) = (Vec::new(), BTreeSet::new());
        for damaged_table in manifest.damaged() {
            let unpatched = |hole: &Hole| damaged_table.patches(hole).is_none();
            let diagnosis = damaged_table.table.diagnose(damaged_table.section, unpatched);
            for hole in diagnosis.holes.iter().filter(|hole| unpatched(hole)) {
                damaged_table.fetch(&self.store, hole, peers, &mut ask, &mut repairs);
            }
            let patches: Option<Vec<_>> =
                diagnosis.holes.iter().map(|hole| damaged_table.patches(hole)).collect();
            waiting_sections.extend(patches.is_none().then_some(damaged_table.section));
            patched.extend(patches.map(|patches| (damaged_table, diagnosis, patches)));
        }
        // A local patch raises the horizon to the last checkpoint, where no peer may ever come. So the other holes go first.
        let is_local = |patches: &[Arc<[Patch]>]| all_of(patches).any(|patch| patch.is_local);
        patched
            .retain(|(table, _, patches)| !is_local(patches) || !waiting_sections.contains(&table.section));
        patched.sort_by_key(|(.., patches)| is_local(patches));
        // Only now, because lookups wait for the patches and this takes long.
        for (damaged_table, diagnosis, patches) in patched {
            if all_of(&patches).any(|patch| patch.sequence > manifest.sequence) {
                repairs.wants_checkpoint = true;
                continue;
            }
            match damaged_table.rewrite(&self.store, &diagnosis, &patches) {
                Ok(true) => repairs.finished.push(damaged_table.table.file.path.clone()),
                Ok(false) | Err(Error::Damaged { .. } | Error::DiskFull { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(repairs)
    }

    /// Answers a request from a peer's [`repair`](Self::repair).
    pub fn answer_repair(&self, request: &[u8]) -> Vec<u8> {
        self.answer_repair_ahead(request, |_| None)
    }

    /// The same for a store that stands still meanwhile. If the peer is ahead, `replay` may work out the next writes. It counts
    /// them from 0, and tells only of those in the range that it is given.
    pub fn answer_repair_ahead(
        &self,
        request: &[u8],
        replay: impl FnOnce(Range<u64>) -> Option<Scratch>,
    ) -> Vec<u8> {
        let request = files::unseal(request).filter(|request: &Request| SECTIONS.contains(&request.section));
        let reply = request.and_then(|request| {
            let (now, least) = (self.store.memtable.sequence(), request.window[0]);
            if least <= now {
                return Some(self.store.read_range(&request));
            }
            // What was written before the damaged run began is not in the hole, so it does not matter if that is unknown.
            let scratch = replay(request.since.saturating_sub(now)..least - now)?;
            let request = Request { window: [now; 2], ..request };
            let mut patch = if request.section.space.is_flushed()
                && scratch.written.contains_key(&request.section.database.all_keys())
            {
                Patch { since: None, ..Patch::default() }
            } else if request.since >= now {
                Patch { since: Some(request.since), ..Patch::default() }
            } else {
                let Reply::Patch(patch) = self.store.read_range(&request) else { return None };
                patch
            };
            for (key, record) in scratch.written.iter().filter(|(key, _)| key.section() == request.section) {
                let (key, mut value) = (SortKey::of(key.section(), &key.name), Vec::new());
                if request.bounds.contains(&key) {
                    record.iter().for_each(|record| encoding::encode_record(record, &mut value));
                    patch.rows.insert(key, value);
                }
            }
            let is_in_range = |owner: &&Key| gaps::may_cover(request.section, &request.bounds, owner);
            patch.gaps.owners.extend(scratch.unknown_in(request.section).filter(is_in_range).cloned());
            Some(Reply::Patch(Patch { sequence: least, ..patch }))
        });
        files::seal(&reply.unwrap_or(Reply::Later))
    }
}

/// The patches of all of a table's holes.
fn all_of(patches: &[Arc<[Patch]>]) -> impl Iterator<Item = &Patch> {
    patches.iter().flat_map(|patches| &**patches)
}

impl Store {
    fn read_range(&self, request: &Request) -> Reply {
        let Request { section, ref bounds, since, window: [least, most] } = *request;
        let (mut rows, mut gaps) = (BTreeMap::new(), Gaps::default());
        let (manifest, sequence, hides_runs) = self.versions.hold(|manifest| {
            // Every later run would add its keys in the range to the patch, and there may be over a hundred.
            let early = manifest.first_shown(section, least.max(manifest.horizon(section)));
            let enough = if early < manifest.sequence { early } else { self.memtable.sequence() };
            let sequence = manifest.last_shown(section, most.min(enough));
            let hides_runs = match sequence <= manifest.sequence {
                true => Some(false),
                false => self.memtable.history(section, [manifest.sequence, sequence], |row| {
                    let key = SortKey::of(section, row.name);
                    rows.extend(bounds.contains(&key).then(|| (key, row.value.to_vec())));
                }),
            };
            (manifest, sequence, hides_runs)
        });
        let Some(hides_runs) = hides_runs else { return Reply::Later };
        if sequence < least.max(manifest.horizon(section)) {
            return if most < manifest.sequence { Reply::Unable } else { Reply::Later };
        }
        // Beyond this horizon every deleted key still has its row, so the older runs need not be read.
        let wanted_since = Some(since).filter(|&since| since >= manifest.deletes_horizon(section));
        // After a `FLUSHALL` memory has all records, but no row for a key that it removed.
        let runs = if hides_runs { &[] } else { manifest.runs(section) };
        let mut since = wanted_since.filter(|_| !hides_runs).map(|since| since.min(manifest.sequence));
        let mut bytes: usize = rows.iter().map(|(key, value)| key.name.len() + value.len()).sum();
        let is_wanted = |run: &&Run| run.until <= sequence && Some(run.until) > wanted_since;
        for run in runs.iter().filter(is_wanted) {
            since = since.min(Some(run.since));
            let mut take = |(key, value): OwnedRow| {
                bytes += key.name.len() + value.len();
                rows.entry(key).or_insert(value);
                if bytes > MAX_PATCH_BYTES { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            let (intact, holes) = run.split_at_holes(bounds);
            gaps.ranges.extend(holes);
            for bounds in &intact {
                match run.scan(section, bounds, Direction::Ascending, &mut take) {
                    Ok(ControlFlow::Continue(())) => {}
                    Ok(ControlFlow::Break(())) => return Reply::Unable,
                    Err(_) => return Reply::Later,
                }
            }
        }
        if bytes > MAX_PATCH_BYTES {
            Reply::Unable
        } else {
            Reply::Patch(Patch { sequence, since, rows, gaps, ..Patch::default() })
        }
    }
}

impl Manifest {
    /// The greatest sequence number up to `most` that does not fall inside a run.
    fn last_shown(&self, section: Section, mut most: u64) -> u64 {
        while let Some(run) = self.runs(section).iter().find(|run| run.since < most && most < run.until) {
            most = run.since;
        }
        most
    }

    /// The least sequence number from `least` on that does not fall inside a run.
    fn first_shown(&self, section: Section, mut least: u64) -> u64 {
        while let Some(run) = self.runs(section).iter().find(|run| run.since < least && least < run.until) {
            least = run.until;
        }
        least
    }

    /// Within a section the oldest come first, for the repair of a newer one may have to read them.
    fn damaged(&self) -> impl Iterator<Item = DamagedTable<'_>> {
        SECTIONS.into_iter().flat_map(move |section| {
            let runs = self.runs(section);
            (0..runs.len()).rev().flat_map(move |at| {
                let damaged = runs[at].tables.iter().filter(|table| table.damage().is_some());
                damaged.map(move |table| DamagedTable { manifest: self, section, runs: &runs[at..], table })
            })
        })
    }

    /// What `table` says about `key`, although a lookup there has failed with `error`. The caller has seen no write of the
    /// key above this table, up to `sequence`.
    pub(super) fn get_despite(
        &self,
        error: Error,
        table: &Table,
        key: &Key,
        sequence: u64,
    ) -> Result<Option<Vec<u8>>, Error> {
        let damaged_table = self.damaged().find(|damaged_table| std::ptr::eq(&**damaged_table.table, table));
        let (Some(damaged_table), Some(diagnosis)) = (damaged_table, table.diagnosis()) else {
            return Err(error);
        };
        let key = SortKey::of(key.section(), &key.name);
        if let Some(hole) = diagnosis.holes.iter().find(|hole| hole.bounds.contains(&key)) {
            let patches = damaged_table.patches(hole).unwrap_or_default();
            let patch = patches.iter().find(|patch| !patch.gaps.contains(damaged_table.section, &key));
            let patch = patch.filter(|patch| patch.sequence <= sequence).ok_or(error)?;
            return Ok(patch
                .rows
                .get(&key)
                .cloned()
                .or_else(|| patch.since.is_none().then(|| TOMBSTONE.to_vec())));
        }
        // The hash index is damaged, or has sent the lookup to a hole in vain.
        let (bounds, mut found) = ((Included(key.clone()), Included(key)), None);
        let mut take = |(_, value)| {
            found = Some(value);
            ControlFlow::Break(())
        };
        let scanned = table.scan(damaged_table.section, &bounds, Direction::Ascending, &mut take);
        scanned.inspect_err(|_| table.forget_diagnosis()).map(|_| found)
    }
}

impl DamagedTable<'_> {
    /// The least sequence number that can stand in for a hole.
    fn least_sequence(&self) -> u64 {
        self.runs[0].until.max(self.manifest.horizon(self.section))
    }

    /// The hole's patches, if they are all still good.
    fn patches(&self, hole: &Hole) -> Option<Arc<[Patch]>> {
        let is_good = |patch: &Patch| patch.run == self.runs[0].id && patch.sequence >= self.least_sequence();
        hole.patches.lock().clone().filter(|patches| patches.iter().all(is_good))
    }

    fn fetch(
        &self,
        store: &Store,
        hole: &Hole,
        peers: usize,
        ask: &mut impl FnMut(usize, &[u8]) -> Option<Vec<u8>>,
        repairs: &mut Repairs,
    ) {
        let (run, window) = (&self.runs[0], [self.least_sequence(), store.memtable.sequence()]);
        let request = files::seal(&Request {
            section: self.section,
            bounds: hole.bounds.clone(),
            since: run.since,
            window,
        });
        let (mut patches, mut unable) = (Vec::new(), Vec::new());
        let mut missing = Gaps { ranges: vec![hole.bounds.clone()], ..Gaps::default() };
        for peer in 0..peers {
            let Some(reply) = ask(peer, &request) else { continue };
            match files::unseal(&reply) {
                Some(Reply::Patch(patch)) if (window[0]..=window[1]).contains(&patch.sequence) => {
                    repairs.fetched_bytes += reply.len() as u64;
                    if patch.gaps.is_empty() {
                        patches.clear();
                    }
                    missing = missing.shared_with(&patch.gaps, self.section);
                    patches.push(Patch { run: run.id, ..patch });
                    if missing.is_empty() {
                        *hole.patches.lock() = Some(patches.into());
                        return;
                    }
                }
                Some(Reply::Unable) => unable.push(peer),
                _ => {}
            }
        }
        let is_missing = |key: &SortKey| {
            hole.bounds.contains(key) && patches.iter().all(|patch| patch.gaps.contains(self.section, key))
        };
        if missing.ranges.is_empty()
            && let Some(local) = self.local_patch(store, &missing.owners, is_missing)
        {
            *hole.patches.lock() = Some(patches.into_iter().chain([local]).collect());
            return;
        }
        repairs.missing_ranges += 1;
        repairs.is_hopeless |= peers > 0 && unable.len() == peers;
        repairs.unable_peers.extend(unable);
    }

    /// A patch as of the last checkpoint for the records of `owners` that are missing, if this store can do without what the hole
    /// had of them. It can if the table's hash index shows that it had nothing, or if a newer run has the record.
    ///
    /// Pages and entries of the expiry index count only if their key still uses them, as in a compaction. And a lost entry can be
    /// made anew from its key.
    fn local_patch(
        &self,
        store: &Store,
        owners: &BTreeSet<Key>,
        is_missing: impl Fn(&SortKey) -> bool,
    ) -> Option<Patch> {
        let (&Self { manifest, section, .. }, run) = (self, &self.runs[0]);
        let at = manifest.runs(section).len() - self.runs.len();
        let (mut rows, mut since) = (BTreeMap::new(), run.since);
        for owner in owners {
            let record = || manifest.record(owner, store.file_manager.folder()).ok();
            let in_use = match section.space {
                Space::Data => vec![owner.clone()],
                Space::Deletion => vec![owner.deletion()],
                Space::Page => match record()?.as_ref().and_then(|record| record.value.collection()) {
                    Some(collection) => collection.page_keys(owner).collect(),
                    None => Vec::new(),
                },
                Space::Deadline => {
                    let entry = |deadline_ms| Due { deadline_ms, key: owner.clone() }.entry();
                    Vec::from_iter(record()?.and_then(|record| record.deadline_ms).map(entry))
                }
                Space::Token | Space::Element | Space::All => return None,
            };
            for key in in_use {
                let sort_key = SortKey::of(section, &key.name);
                let has_row =
                    |runs| manifest.value_bytes(section, runs, &key.name).ok().map(|row| row.is_some());
                if !is_missing(&sort_key) || has_row(at..at + 1) == Some(false) {
                    continue;
                }
                let mut value = Vec::new();
                if has_row(0..at)? {
                    let found = manifest.get(&key, manifest.sequence, ReadMode::Wait, <[u8]>::to_vec);
                    value = LookupError::after_waiting(found).ok()?;
                } else if section.space == Space::Deadline {
                    encoding::encode_record(&Due::entry_record(), &mut value);
                    // Nothing proves that this run is where it was written.
                    since = 0;
                } else {
                    return None;
                }
                rows.insert(sort_key, value);
            }
        }
        let (sequence, since) = (manifest.sequence, Some(since));
        Some(Patch { sequence, since, rows, gaps: Gaps::default(), run: run.id, is_local: true })
    }

    /// Replaces the table by its intact blocks and its patches. Returns false if the manifest has changed too much meanwhile.
    fn rewrite(&self, store: &Store, diagnosis: &Diagnosis, patches: &[Arc<[Patch]>]) -> Result<bool, Error> {
        let mut patched = BTreeMap::new();
        for (hole, patches) in diagnosis.holes.iter().zip(patches) {
            for (at, patch) in patches.iter().enumerate() {
                let counts = |key: &SortKey| {
                    patches.iter().position(|patch| !patch.gaps.contains(self.section, key)) == Some(at)
                };
                // What the patch does not have must not show through from below.
                for run in self.runs[1..].iter().filter(|_| patch.since.is_none()) {
                    let hide = |(key, _)| {
                        patched.extend(counts(&key).then(|| (key, TOMBSTONE.to_vec())));
                        ControlFlow::Continue(())
                    };
                    _ = run.scan(self.section, &hole.bounds, Direction::Ascending, hide)?;
                }
                patched.extend(patch.rows.clone().into_iter().filter(|(key, _)| counts(key)));
            }
        }
        if let Some(member) = &self.runs[0].member {
            let hash = |key: &SortKey| encoding::key_hash(&key.name, self.manifest.seed);
            member.enter(&Vec::from_iter(patched.keys().map(hash)));
        }
        store.file_manager.rate_limiter.unthrottle();
        let mut output = RunWriter::new(&store.file_manager, self.manifest.seed, self.table.bytes());
        let mut add = |(key, value): OwnedRow| output.add(key.prefix, &key.name, &value).map(drop);
        let mut patched = patched.into_iter().peekable();
        for &block in &diagnosis.intact {
            let rows = self.table.rows(self.section, block).inspect_err(|_| self.table.forget_diagnosis())?;
            std::iter::from_fn(|| patched.next_if(|(key, _)| *key < rows[0].0)).try_for_each(&mut add)?;
            rows.into_iter().try_for_each(&mut add)?;
        }
        patched.try_for_each(add)?;
        output.finish_table()?;
        output.run.tables.iter().try_for_each(|table| table.verify(|_| ()))?;

        store.versions.commit_edit(|manifest| {
            if all_of(patches).any(|patch| patch.sequence < manifest.horizon(self.section)) {
                return false;
            }
            manifest.repairs += 1;
            for patch in all_of(patches) {
                manifest.raise_horizon(self.section, patch.sequence);
                if patch.since.is_none() {
                    manifest.forget_deletes(self.section, self.runs[0].until);
                }
                for run in manifest.runs_mut(self.section).iter_mut().filter(|run| run.id == patch.run) {
                    run.since = run.since.min(patch.since.unwrap_or(0));
                }
            }
            manifest.replace(self.section, self.runs[0].id, self.table, output.run.tables)
        })
    }
}

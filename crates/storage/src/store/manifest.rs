//! The manifest: which tables make up the store, and which checkpoint they stand for.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use skein_data::{Key, Record, Section};
use skein_format::{Checkpoint, Position, Stored};
use smallvec::SmallVec;

use super::burst::Burst;
use super::encoding::{self, BySection, SECTIONS, SPACES, SortPrefix, TOMBSTONE};
use super::filter::{Group, Member};
use super::filter_files::FilterFiles;
use super::run::Run;
use super::run_map::{Place, RunMap};
use super::table::{FileManager, LookupError, ReadMode, Residence, Table, TableMetadata, label_of};
use crate::error::At;
use crate::folder::OwnFolder;
use crate::label::{Label, Owner};
use crate::{Error, files, parallel};

const FILE: &str = "manifest";

/// The store as of one checkpoint.
#[derive(Clone, Default)]
pub(super) struct Manifest {
    pub checkpoint: Checkpoint,
    /// The [sequence number](super::repair) of the last write that it holds.
    pub sequence: u64,
    horizons: BySection<Horizons>,
    /// Counts the repairs since it was opened. A repair may put keys in a run that had none of them, and other work may come
    /// to rely on those. So a compaction or a purge that began before one must not take effect after it.
    pub repairs: u64,
    /// The seed of the key hash in all its tables.
    pub seed: u64,
    /// For each section, its runs from the newest to the oldest.
    runs: BySection<Vec<Run>>,
    /// The runs grouped by their shared filters, computed when first needed.
    groups: BySection<OnceLock<Vec<Group>>>,
    /// So is a map of each run.
    maps: BySection<OnceLock<Arc<[RunMap]>>>,
}

/// No run has a row for a key.
pub(super) struct Absence {
    /// Finding that out took more than a look at memory.
    pub took_reads: bool,
}

/// The oldest sequence numbers at which one section can still be read for a [repair](super::repair).
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Horizons {
    /// Rows that counted before this have been dropped, or replaced by a repair.
    records: u64,
    /// A key that was deleted up to this may have no row at all. It is never beyond the other.
    deletes: u64,
}

/// A manifest as it is saved, and sent at the head of a snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct SavedManifest {
    pub label: Label,
    pub checkpoint: Checkpoint,
    sequence: u64,
    /// This and `runs` are of database 0.
    horizons: [Horizons; SPACES.len()],
    seed: u64,
    runs: [Vec<SavedRun>; SPACES.len()],
    /// The used sections of other databases. They [follow](Self::whole) the rest, if there are any.
    #[serde(skip)]
    appendix: Vec<SavedSection>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SavedSection {
    section: Section,
    horizons: Horizons,
    runs: Vec<SavedRun>,
}

#[derive(Serialize)]
struct Whole<'a>(&'a SavedManifest, #[serde(skip_serializing_if = "<[_]>::is_empty")] &'a [SavedSection]);

#[derive(Serialize, Deserialize)]
struct SavedRun {
    first: SortPrefix,
    since: u64,
    until: u64,
    has_filter: bool,
    tables: Vec<(u64, TableMetadata)>,
}

impl SavedManifest {
    /// What is sealed.
    pub fn whole(&self) -> impl Serialize {
        Whole(self, &self.appendix)
    }

    pub fn unseal(bytes: &[u8]) -> Option<Self> {
        let with_appendix = files::unseal(bytes).map(|(first, appendix)| Self { appendix, ..first });
        with_appendix.or_else(|| files::unseal(bytes))
    }

    fn read(path: &Path) -> Result<Self, Error> {
        Self::unseal(&skein_env::fs::read(path).at(path)?)
            .ok_or_else(|| Error::corrupt(path, "its checksum is wrong"))
    }

    pub fn table_bytes(&self) -> u64 {
        self.tables().map(|(_, metadata)| metadata.bytes).sum()
    }

    pub fn tables(&self) -> impl Iterator<Item = &(u64, TableMetadata)> {
        self.runs.iter().chain(self.appendix.iter().map(|it| &it.runs)).flatten().flat_map(|run| &run.tables)
    }
}

/// The tables in `folder` that are not in its manifest, with any labels, unless that is damaged.
pub(crate) fn unlisted_in(folder: &Path) -> Result<Vec<(u64, PathBuf, Option<Label>)>, Error> {
    let Ok(saved_manifest) = SavedManifest::read(&folder.join(FILE)) else {
        return Ok(Vec::new());
    };
    let listed: HashSet<_> = saved_manifest.tables().map(|&(number, _)| number).collect();
    let unlisted = files::numbers(folder)?.into_iter().filter(|number| !listed.contains(number));
    let mut tables = Vec::new();
    for number in BTreeSet::from_iter(unlisted) {
        let path = files::numbered(folder, number, "table");
        if files::exists(&path)? {
            tables.push((number, path.clone(), label_of(&path)));
        }
    }
    Ok(tables)
}

/// The label of the store in `folder`, unless that is damaged.
pub(crate) fn label_in(folder: &Path) -> Option<Label> {
    files::read_sealed(&folder.join(FILE)).ok().map(|saved_manifest: SavedManifest| saved_manifest.label)
}

/// Where the store in `folder` stands, unless its manifest is damaged.
pub(crate) fn position_in(folder: &Path) -> Option<Position> {
    let saved_manifest: SavedManifest = files::read_sealed(&folder.join(FILE)).ok()?;
    Some(saved_manifest.checkpoint.position)
}

/// Fails if the store in `folder` can be seen to be another node's. Damage is left for [`Manifest::load`] to find.
pub(crate) fn check_owner(folder: &Path, owner: &Owner) -> Result<(), Error> {
    label_in(folder).map_or(Ok(()), |label| label.check_owner(&folder.join(FILE), owner))
}

/// Opens the folder of a store.
pub(super) fn open_folder(folder: &Path) -> Result<Arc<OwnFolder>, Error> {
    OwnFolder::open(folder, FILE)
}

impl Manifest {
    pub fn empty() -> Self {
        Self { seed: skein_env::random_u64(), ..Self::default() }
    }

    /// Reads the saved manifest, opens its tables, and has all others removed. Nothing is removed from a damaged store.
    pub fn load(file_manager: &Arc<FileManager>, log: &Stored) -> Result<(Self, FilterFiles), Error> {
        let path = file_manager.folder().join(FILE);
        let saved_manifest = SavedManifest::read(&path)?;
        saved_manifest.label.check_store(
            &path,
            saved_manifest.checkpoint.position,
            &file_manager.label.get(),
            log,
        )?;
        if log.contradicts(&saved_manifest.checkpoint) {
            let what = "it is from another history of the shard than the log".into();
            return Err(Error::Foreign { path, what });
        }
        let (saved, log_base) = (saved_manifest.checkpoint.position.index, log.base.index);
        if log_base > saved {
            let what = format!("it ends at block {saved}, but the log begins after block {log_base}");
            return Err(Error::corrupt(file_manager.folder(), what));
        }
        // The manifest that we read may be newer than the one that a power cut would leave.
        files::sync_folder(file_manager.folder())?;
        let files =
            saved_manifest.tables().map(|(number, it)| (file_manager.listed_file(*number), it.clone()));
        let opened = parallel::map(files.collect(), |(file, metadata)| {
            let table = Table::open(file, metadata)?;
            table.set_verified_at(None);
            files::sync_found(&table.file.path).map(|()| (table.file.number, table))
        });
        let opened: BTreeMap<_, _> = opened.into_iter().collect::<Result<_, _>>()?;
        let mut filter_files = FilterFiles::read(file_manager, saved_manifest.seed);
        let open = |number, _| Ok(opened[&number].clone());
        let manifest = Self::from_saved_manifest(saved_manifest, file_manager, &mut filter_files, open)?;
        // The log is replayed next, and without filters each of its lookups would read from every run.
        parallel::map(file_manager.budget.plan(manifest.shared_filter_bytes()), |grant| {
            grant.load_stored_filter()
        });
        for orphan in
            files::numbers(file_manager.folder())?.into_iter().filter(|number| !opened.contains_key(number))
        {
            file_manager.listed_file(orphan).set_listed(false);
        }
        Ok((manifest, filter_files))
    }

    pub fn save(&self, folder: &OwnFolder, label: Label) -> Result<(), Error> {
        // The tables' names must be durable before anything lists them.
        files::sync_folder(folder.path())?;
        folder.save_index(&self.saved_manifest(label).whole())
    }

    /// Saves it as the first manifest of a folder that has its tables.
    pub fn save_first(&self, folder: &Path, label: Label) -> Result<(), Error> {
        files::sync_folder(folder)?;
        files::replace(folder, FILE, &files::seal(&self.saved_manifest(label).whole()))
    }

    pub fn saved_manifest(&self, label: Label) -> SavedManifest {
        let list = |run: &Run| SavedRun {
            first: run.first,
            since: run.since,
            until: run.until,
            has_filter: run.member.is_some(),
            tables: run.tables.iter().map(|table| (table.file.number, table.metadata.clone())).collect(),
        };
        let runs = |section| self.runs(section).iter().map(list).collect();
        let is_used = |&section: &Section| {
            !self.runs(section).is_empty() || self.horizons[section] != Horizons::default()
        };
        let others = SECTIONS.into_iter().filter(|section| !section.database.is_zero()).filter(is_used);
        SavedManifest {
            label,
            checkpoint: self.checkpoint.clone(),
            sequence: self.sequence,
            horizons: SPACES.map(|space| self.horizons[space.into()]),
            seed: self.seed,
            runs: SPACES.map(|space| runs(space.into())),
            appendix: others
                .map(|section| SavedSection {
                    section,
                    horizons: self.horizons[section],
                    runs: runs(section),
                })
                .collect(),
        }
    }

    /// Gets each listed table from `open`, in the order of [`tables`](Self::tables). A run that is not in the `filter_files` is
    /// asked for every key, until the filters are [loaded](Self::load_filters).
    pub fn from_saved_manifest(
        saved_manifest: SavedManifest,
        file_manager: &FileManager,
        filter_files: &mut FilterFiles,
        mut open: impl FnMut(u64, TableMetadata) -> Result<Arc<Table>, Error>,
    ) -> Result<Self, Error> {
        let SavedManifest { checkpoint, sequence, horizons, seed, runs, appendix: mut sections, .. } =
            saved_manifest;
        let first = SPACES.into_iter().zip(horizons).zip(runs);
        sections.extend(first.map(|((space, horizons), runs)| SavedSection {
            section: space.into(),
            horizons,
            runs,
        }));
        sections.sort_by_key(|it| it.section);
        let mut manifest = Self { checkpoint, sequence, seed, ..Self::default() };
        for SavedSection { section, horizons, runs: listed } in sections {
            manifest.horizons[section] = horizons;
            let runs = &mut manifest.runs[section];
            let with_filter = Vec::from_iter((0..listed.len()).filter(|&at| listed[at].has_filter));
            for SavedRun { first, since, until, tables, .. } in listed {
                let tables = tables.into_iter().map(|(number, metadata)| open(number, metadata));
                let run = Run::new(tables.collect::<Result<_, _>>()?);
                runs.push(Run { first, since, until, ..run });
            }
            for at in with_filter.into_iter().rev() {
                let keys = runs[at].tables.iter().map(|table| u64::from(table.metadata.rows)).sum();
                let join =
                    || Member::above(runs.get(at + 1).and_then(Run::member), keys, file_manager.filter_bytes);
                runs[at].member = filter_files.claim(section, &runs[at]).or_else(join);
            }
        }
        Ok(manifest)
    }

    /// Reads the runs that have filters, for as long as `goes_on` says so. One that cannot be read is marked as damaged, and
    /// every lookup goes on asking it.
    pub fn load_filters(&self, goes_on: impl Fn() -> bool) {
        for section in SECTIONS {
            self.runs(section).iter().for_each(|run| drop(run.load_filter(section, self.seed, &goes_on)));
        }
    }

    /// Those that have runs.
    pub fn used_sections(&self) -> impl Iterator<Item = Section> {
        SECTIONS.into_iter().filter(|&section| !self.runs(section).is_empty())
    }

    pub fn runs(&self, section: Section) -> &[Run] {
        &self.runs[section]
    }

    pub fn runs_mut(&mut self, section: Section) -> &mut Vec<Run> {
        self.groups[section].take();
        self.maps[section].take();
        &mut self.runs[section]
    }

    pub fn groups(&self, section: Section) -> &[Group] {
        self.groups[section].get_or_init(|| Group::all_in(self.runs(section), Run::member))
    }

    fn maps(&self, section: Section) -> &[RunMap] {
        self.maps[section].get_or_init(|| self.runs(section).iter().map(RunMap::of).collect())
    }

    /// Maps the runs with the filters that are in memory now, so that no lookup has to.
    pub fn map_runs(&mut self) {
        self.maps = BySection::default();
        self.used_sections().for_each(|section| _ = self.maps(section));
    }

    pub fn shared_filter_bytes(&self) -> u64 {
        self.used_sections().flat_map(|section| self.groups(section)).map(Group::filter_bytes).sum()
    }

    pub fn horizon(&self, section: Section) -> u64 {
        self.horizons[section].records
    }

    pub fn raise_horizon(&mut self, section: Section, sequence: u64) {
        self.horizons[section].records = self.horizon(section).max(sequence);
    }

    pub fn deletes_horizon(&self, section: Section) -> u64 {
        self.horizons[section].deletes
    }

    /// Raises both horizons.
    pub fn forget_deletes(&mut self, section: Section, sequence: u64) {
        self.horizons[section].deletes = self.deletes_horizon(section).max(sequence);
        self.raise_horizon(section, sequence);
    }

    /// Puts `tables` in the place of one table of the run `id`, and returns whether that was still there.
    pub fn replace(&mut self, section: Section, id: u64, old: &Arc<Table>, tables: Vec<Arc<Table>>) -> bool {
        let runs = self.runs_mut(section);
        // A snapshot may have been installed meanwhile, and may have kept this very table under other runs.
        let Some(run) = runs.iter_mut().find(|run| run.id == id) else { return false };
        let Some(at) = run.tables.iter().position(|table| Arc::ptr_eq(table, old)) else { return false };
        run.tables.splice(at..=at, tables);
        runs.retain(|run| !run.tables.is_empty());
        true
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.0.iter().flatten().flat_map(|run| &run.tables)
    }

    /// The record that was under `key` at the checkpoint.
    pub fn record(&self, key: &Key, folder: &Path) -> Result<Option<Record>, Error> {
        LookupError::after_waiting(
            self.get(key, self.sequence, ReadMode::Wait, |value| encoding::decode_record(value, folder)),
        )?
    }

    /// Prefetches what a lookup of `key` needs after the shared filters. `hash` is its key hash.
    #[inline]
    pub fn prefetch(&self, key: &Key, hash: u64, burst: &mut Burst) {
        for (_, place) in self.places(key.section(), &key.name, hash) {
            place.prefetch(hash, burst);
            if place.is_likely() {
                break;
            }
        }
    }

    /// A key's places in the runs that no shared filter rules out, each after its run's position, from the newest to the oldest.
    #[inline]
    pub fn places<'a>(
        &'a self,
        section: Section,
        name: &'a [u8],
        hash: u64,
    ) -> impl Iterator<Item = (usize, Place<'a>)> {
        // The filters rule out most keys, and then nothing needs their sort prefixes.
        let (runs, maps, prefix) =
            (self.runs(section), self.maps(section), LazyCell::new(move || SortPrefix::of(section, name)));
        let candidates = self
            .groups(section)
            .iter()
            .flat_map(move |group| group.candidates(hash).map(move |at| (group, at)));
        candidates.filter_map(move |(group, at)| {
            Some((at, maps[at].place(&runs[at], *prefix, name, group.is_selective())?))
        })
    }

    /// The size of the value in the newest row that these runs have for the key. It is 0 in one that hides a record.
    pub fn value_bytes(
        &self,
        section: Section,
        runs: impl RangeBounds<usize>,
        name: &[u8],
    ) -> Result<Option<usize>, Error> {
        let hash = encoding::key_hash(name, self.seed);
        let places = self.places(section, name, hash).filter(|(at, _)| runs.contains(at));
        for table in places.filter_map(|(_, place)| place.probe(hash)) {
            let found = LookupError::after_waiting(table.get(name, hash, ReadMode::Wait, &mut <[u8]>::len))?;
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Calls `read` with the newest thing that any run says about `key`. The caller has seen no write of it up to `sequence`
    /// that the manifest lacks.
    pub fn get<T>(
        &self,
        key: &Key,
        sequence: u64,
        mode: ReadMode,
        mut read: impl FnMut(&[u8]) -> T,
    ) -> Result<T, LookupError> {
        Ok(self.find(key, sequence, mode, &mut read)?.unwrap_or_else(|_| read(TOMBSTONE)))
    }

    /// The same, except that `read` is not called if no run says anything.
    #[inline]
    pub fn find<T>(
        &self,
        key: &Key,
        sequence: u64,
        mode: ReadMode,
        mut read: impl FnMut(&[u8]) -> T,
    ) -> Result<Result<T, Absence>, LookupError> {
        let hash = encoding::key_hash(&key.name, self.seed);
        // The processor waits for all the cache misses of each step at once.
        if let groups @ [_, _, ..] = self.groups(key.section()) {
            Burst::of(|burst| groups.iter().for_each(|group| group.prefetch(hash, burst)));
        }
        let (mut places, mut took_reads) = (self.places(key.section(), &key.name, hash), false);
        let mut batch = SmallVec::<[Place; 16]>::new();
        while let Some((_, first)) = places.next() {
            // A batch ends where the key is likely to be.
            batch.clear();
            batch.push(first);
            while !batch[batch.len() - 1].is_likely()
                && let Some((_, place)) = places.next()
            {
                batch.push(place);
            }
            if batch.len() > 1 {
                Burst::of(|burst| batch.iter().for_each(|place| place.prefetch(hash, burst)));
            }
            for table in batch.iter().filter_map(|place| place.probe(hash)) {
                match table.get(&key.name, hash, mode, &mut read) {
                    Ok(None) => took_reads |= table.residence() < Residence::Index,
                    Ok(Some(found)) => return Ok(Ok(found)),
                    Err(LookupError::Failed(error @ Error::Damaged { .. })) => {
                        if let Some(value) = self.get_despite(error, table, key, sequence)? {
                            return mode.allows(value.len()).map(|()| Ok(read(&value)));
                        }
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(Err(Absence { took_reads }))
    }
}

//! Copies of the [shared filters](super::filter) on disk, so that a start need not read every recent run. This is a stored format.
//!
//! ```text
//! file = the filter's words | its head, sealed
//! ```
//!
//! A copy names the tables whose keys it has by their checksums, so it is right for those wherever and whenever it is found. Nothing
//! depends on it: one that is missing, torn or old only leaves more runs to be read.

use std::io::Write;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use skein_data::Section;
use skein_env::fs::{self, File};
use skein_env::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::filter::{Fill, MEMBERS, Member};
use super::run::Run;
use super::table::FileManager;
use crate::error::{At, Error};
use crate::files;

/// A change to where a key's bits lie needs another.
const PREFIX: &str = "filter-a";
/// A filter that still takes runs is saved again after this many. That adds about a twelfth to what flushes write.
const SAVE_EVERY: u32 = MEMBERS.div_ceil(4);
/// A filter is not saved if it has less than this part, as a divisor, of the largest size. Its runs are soon read.
const LEAST_SHARE: u64 = 16;

#[derive(Serialize, Deserialize)]
struct Head {
    section: Section,
    fill: Fill,
    runs: Vec<SavedMember>,
    /// Of the words. It is seeded as the keys' hashes are.
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct SavedMember {
    /// Finds its run, which should keep its bit although some of its tables have been replaced.
    until: u64,
    bit: u32,
    /// The tables whose keys had all been entered.
    tables: Vec<u128>,
}

struct SavedFilter {
    path: PathBuf,
    /// Any part in its filter. `None` if the file is of no use.
    member: Option<Member>,
    /// The members that were complete when it was saved.
    complete: u32,
}

/// The copies in a store's folder.
#[derive(Default)]
pub(super) struct FilterFiles {
    copies: Vec<SavedFilter>,
    /// What has been read, until its runs have claimed it.
    unclaimed: Vec<(Section, Member, SavedMember)>,
}

impl FilterFiles {
    /// Reads those of a store with this `seed`.
    pub fn read(file_manager: &FileManager, seed: u64) -> Self {
        let entries = fs::read_dir(file_manager.folder()).into_iter().flatten().flatten();
        let mut found = Self::default();
        for path in
            entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)).map(|it| it.path())
        {
            let mut read = || {
                let bytes = fs::read(&path).ok()?;
                let (words, Head { section, fill, runs, checksum }) =
                    (files::split_end(&bytes)?.0, files::unseal_end(&bytes)?);
                let fits = words.len() as u64 <= file_manager.filter_bytes;
                (fits && xxh3_64_with_seed(words, seed) == checksum).then_some(())?;
                let any = Member::from_words(words, fill);
                found
                    .unclaimed
                    .extend(runs.into_iter().map(|saved| (section, any.with_bit(saved.bit), saved)));
                Some(any)
            };
            let member = read();
            found.copies.push(SavedFilter { path, member, complete: 0 });
        }
        found
    }

    /// The part that `run` has had in a saved filter. It is complete if the copy has all the run's tables.
    pub fn claim(&mut self, section: Section, run: &Run) -> Option<Member> {
        let at =
            self.unclaimed.iter().position(|(of, _, saved)| (*of, saved.until) == (section, run.until))?;
        let (_, member, saved) = self.unclaimed.swap_remove(at);
        if run.tables.iter().all(|table| saved.tables.contains(&table.metadata.checksum)) {
            member.complete();
            self.copy_of(&member).into_iter().for_each(|copy| copy.complete |= saved.bit);
        }
        Some(member)
    }

    /// Removes the copies of all filters but those of these runs, and saves those that are due. A failure only slows the next start.
    pub fn update(&mut self, sections: &[(Section, &[Run])], seed: u64, file_manager: &FileManager) {
        self.unclaimed = Vec::new();
        let members = || sections.iter().flat_map(|(_, runs)| runs.iter().filter_map(Run::member));
        let is_used = |copy: &SavedFilter| {
            members().any(|it| copy.member.as_ref().is_some_and(|own| own.shares_with(it)))
        };
        for copy in self.copies.extract_if(.., |copy| !is_used(copy)) {
            file_manager.own_folder.remove(&copy.path);
        }
        let share = |a: &Run, b: &Run| a.member().zip(b.member()).is_some_and(|(a, b)| a.shares_with(b));
        for &(section, runs) in sections {
            for (at, runs) in runs.chunk_by(share).enumerate() {
                let Some(any) = runs[0]
                    .member()
                    .filter(|it| it.filter_bytes() * LEAST_SHARE >= file_manager.filter_bytes)
                else {
                    continue;
                };
                let members = runs.iter().filter_map(Run::member).filter(|it| it.is_complete());
                let complete = members.fold(0, |bits, member| bits | member.bit());
                let unsaved = complete & !self.copy_of(any).map_or(0, |copy| copy.complete);
                if unsaved.count_ones() >= if at == 0 { SAVE_EVERY } else { 1 } {
                    let path = self.path_for(any, file_manager);
                    self.copies.retain(|copy| copy.path != path);
                    if let Err(error) = save(&path, section, runs, seed, file_manager) {
                        tracing::debug!(%error, "cannot save a filter");
                    }
                    self.copies.push(SavedFilter { path, member: Some(any.clone()), complete });
                }
            }
        }
    }

    fn copy_of(&mut self, member: &Member) -> Option<&mut SavedFilter> {
        self.copies.iter_mut().find(|copy| copy.member.as_ref().is_some_and(|own| own.shares_with(member)))
    }

    fn path_for(&mut self, member: &Member, file_manager: &FileManager) -> PathBuf {
        self.copy_of(member).map(|copy| copy.path.clone()).unwrap_or_else(|| {
            let mut paths = (0..).map(|number| file_manager.folder().join(format!("{PREFIX}{number}")));
            paths
                .find(|path| self.copies.iter().all(|copy| copy.path != *path))
                .expect("the numbers have no end")
        })
    }
}

/// Saves the filter that these runs share, in the place of its last copy.
fn save(
    path: &Path,
    section: Section,
    runs: &[Run],
    seed: u64,
    file_manager: &FileManager,
) -> Result<(), Error> {
    let saved = |run: &Run| {
        let member = run.member()?;
        let tables = run.tables.iter().filter(|_| member.is_complete()).map(|table| table.metadata.checksum);
        Some(SavedMember { until: run.until, bit: member.bit(), tables: tables.collect() })
    };
    // First, for the words must have all that this promises.
    let listed = runs.iter().filter_map(saved).collect();
    let (mut bytes, fill) = runs[0].member().expect("they share a filter").words();
    let checksum = xxh3_64_with_seed(&bytes, seed);
    bytes.extend(files::seal_with_length(&Head { section, fill, runs: listed, checksum }));

    file_manager.own_folder.check()?;
    // A second link is somebody's backup.
    if fs::metadata(path).is_ok_and(|file| file.nlink() > 1) {
        fs::remove_file(path).at(path)?;
    }
    let mut file = File::options().write(true).create(true).truncate(false).open(path).at(path)?;
    file.set_len(bytes.len() as u64).at(path)?;
    for burst in bytes.chunks(file_manager.rate_limiter.burst_bytes()) {
        let began = Instant::now();
        file.write_all(burst).and_then(|()| file.sync_data()).at(path)?;
        skein_env::thread::sleep(3 * began.elapsed());
    }
    file.evict();
    Ok(())
}

//! Copies of the log and the store that have been taken out of use.
//!
//! ```text
//! 1/        a log and a store, as they were; numbers rise, so a later copy never overwrites an earlier one
//! 2.keep/   one that only an operator may delete
//! 3.foreign/ the same, because it holds files that are not this node's, or of another history
//! partial/  one that is being moved in
//! trash/    one that is being deleted
//! ```
//!
//! A copy is only ever renamed, so it needs no room.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};

use skein_data::ShardId;
use skein_env::fs;
use skein_format::{History, Origin};

use crate::error::{At, Error};
use crate::{files, log, store};

/// The two folders of a copy, in quarantine or in use.
pub(crate) const LOG: &str = "log";
pub(crate) const STORE: &str = "store";

const KEEP: &str = "keep";
const FOREIGN: &str = "foreign";
const PARTIAL: &str = "partial";
const TRASH: &str = "trash";

/// A node's quarantine folder, which exists only once it has been needed.
#[derive(Clone, Debug)]
pub struct Quarantine {
    pub(crate) folder: PathBuf,
}

/// One quarantined copy.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Quarantined {
    number: u64,
    /// The folder that holds its log and its store.
    pub path: PathBuf,
    /// Whether it stays until an operator deletes it.
    pub is_kept: bool,
}

impl Quarantined {
    /// The origin of its data, if its log or else its store can still tell. This reads the whole log.
    pub fn origin(&self) -> Option<Origin> {
        log::last_origin(&self.path.join(LOG)).or_else(|| store::label_in(&self.path.join(STORE))?.origin)
    }

    /// Whether its log or its store can still be seen to be of another shard. That may well have the same origin.
    pub fn is_of_other_shard(&self, own: ShardId) -> bool {
        let labels = [log::label_in(&self.path.join(LOG)), store::label_in(&self.path.join(STORE))];
        labels.into_iter().flatten().any(|label| label.owner.shard != own)
    }

    /// Whether its log or its store can still be seen to have a committed block that `history` lacks. This reads the whole log.
    fn has_commits_outside(&self, history: &History) -> bool {
        let committed =
            [log::last_committed(&self.path.join(LOG)), store::position_in(&self.path.join(STORE))];
        committed.into_iter().flatten().any(|position| !history.holds(position))
    }

    fn keep(&self) -> Result<(), Error> {
        files::rename(&self.path, &self.path.with_extension(KEEP))
    }

    /// Whether it holds files that are not this node's, or of another history of the shard.
    pub fn is_foreign(&self) -> bool {
        self.path.extension().is_some_and(|extension| extension == FOREIGN)
    }
}

impl Quarantine {
    /// The copies, oldest first.
    pub fn copies(&self) -> Result<Vec<Quarantined>, Error> {
        let entries: Vec<_> = match fs::read_dir(&self.folder).and_then(Iterator::collect) {
            Err(error) if error.kind() == NotFound => Vec::new(),
            entries => entries.at(&self.folder)?,
        };
        let copy = |path: PathBuf| {
            let number = path.file_stem()?.to_str()?.parse().ok()?;
            Some(Quarantined { number, is_kept: path.extension().is_some(), path })
        };
        let mut copies: Vec<_> = entries.iter().map(fs::DirEntry::path).filter_map(copy).collect();
        copies.sort_unstable();
        Ok(copies)
    }

    /// Leaves every copy that is there now to an operator, durably.
    pub fn keep_all(&self) -> Result<(), Error> {
        let mut copies = self.copies()?.into_iter().filter(|copy| !copy.is_kept);
        copies.try_for_each(|copy| copy.keep())
    }

    /// Deletes the copies that are not kept. The caller has made sure that the node has caught up, and has a sound store with
    /// this `history`. A copy with other commits may be the last of them, and is kept instead.
    pub fn release(&self, history: &History) -> Result<(), Error> {
        for copy in self.copies()?.into_iter().filter(|copy| !copy.is_kept) {
            if copy.has_commits_outside(history) {
                tracing::error!(copy = %copy.path.display(), "keeps a copy that has commits which its shard lacks");
                copy.keep()?;
                continue;
            }
            // So that a crash leaves no half of a copy that could be taken for a whole one.
            self.empty_trash()?;
            files::rename(&copy.path, &self.folder.join(TRASH))?;
        }
        self.empty_trash()
    }

    /// Finishes a deletion that a crash has interrupted.
    pub fn empty_trash(&self) -> Result<(), Error> {
        let trash = self.folder.join(TRASH);
        if files::exists(&trash)? { files::remove_tree(&trash) } else { Ok(()) }
    }

    fn next_copy(&self) -> Result<PathBuf, Error> {
        Ok(self.folder.join(self.copies()?.last().map_or(1, |last| last.number + 1).to_string()))
    }

    /// Moves [strays](crate::strays) into a folder of their own, which only an operator may delete.
    pub(crate) fn admit_strays(&self, strays: &[PathBuf]) -> Result<(), Error> {
        if strays.is_empty() {
            return Ok(());
        }
        let copy = self.next_copy()?.with_extension(FOREIGN);
        fs::create_dir_all(&copy).at(&copy)?;
        copy.ancestors().skip(1).take(2).try_for_each(files::sync_folder)?;
        tracing::warn!(copy = %copy.display(), files = strays.len(), "moves files that are not its own to quarantine");
        strays
            .iter()
            .try_for_each(|stray| files::rename(stray, &copy.join(stray.file_name().unwrap_or_default())))
    }

    /// Moves whichever of `parts` exist in `from` into a new copy. After a failure or a crash, the same call finishes the job.
    pub(crate) fn admit(&self, from: &Path, parts: &[&str], is_foreign: bool) -> Result<(), Error> {
        let partial = self.folder.join(PARTIAL);
        for part in parts {
            if files::exists(&from.join(part))? {
                fs::create_dir_all(&partial).at(&partial)?;
                files::sync_folder(&self.folder)?;
                files::sync_folder(from)?;
                files::rename(&from.join(part), &partial.join(part))?;
            }
        }
        if files::exists(&partial)? {
            let path = self.next_copy()?.with_extension(if is_foreign { FOREIGN } else { "" });
            files::rename(&partial, &path)?;
            tracing::warn!(copy = %path.display(), "moved its log and its store to quarantine");
        }
        Ok(())
    }
}

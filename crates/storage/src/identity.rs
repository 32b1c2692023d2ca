//! The file `identity`, which says in plain text whose a folder is.
//!
//! [`format()`] writes one that has only a folder id. The first node to open the folder replaces it by one that names the node,
//! and of that only the format and the [levels](Levels) are ever changed.

use std::io;
use std::path::Path;

use skein_data::{Level, Levels};
use skein_env::fs::{self, File, TryLockError};
use skein_format::FolderId;

use crate::error::{At, Error};
use crate::files;
use crate::label::{FORMAT, OLDEST_FORMAT, Owner};

/// The name of the file that says whose a folder is.
pub const IDENTITY: &str = "identity";

pub(crate) const START_AFRESH: &str =
    "give this node its own folder, or an empty one to rebuild it from its peers";

/// The text of the file.
pub(crate) struct Identity(String);

impl Identity {
    pub fn read(folder: &Path) -> Result<Option<Self>, Error> {
        let path = folder.join(IDENTITY);
        match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => Ok(Some(Self(String::from_utf8_lossy(&text.at(&path)?).into_owned()))),
        }
    }

    pub fn written_at(folder: &Path) -> Option<std::time::SystemTime> {
        std::fs::metadata(folder.join(IDENTITY)).and_then(|file| file.modified()).ok()
    }

    /// Makes the folder this node's, durably.
    pub fn write(folder: &Path, Owner { cluster, shard, node }: &Owner, levels: Levels) -> Result<(), Error> {
        let mut text = format!("format {FORMAT}\ncluster {cluster}\nshard {shard}\nnode {node}\n");
        if !levels.bound.is_first() {
            text += &format!("bound {}\nactive {}\n", levels.bound, levels.active);
        }
        files::replace(folder, IDENTITY, text.as_bytes())
    }

    /// Shuts earlier releases out of a folder that has been [checked](Self::check). This must come before anything else is written there.
    pub fn upgrade(folder: &Path, owner: &Owner, levels: Levels) -> Result<(), Error> {
        match Self::read(folder)? {
            Some(old) if old.field("format") != Ok(&FORMAT.to_string()) => Self::write(folder, owner, levels),
            _ => Ok(()),
        }
    }

    fn field(&self, name: &str) -> Result<&str, String> {
        let value = self.0.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.ok_or_else(|| format!("its `{IDENTITY}` file names no {name}; {START_AFRESH}"))
    }

    /// The id, if the folder has been formatted and never used.
    pub fn folder_id(&self) -> Option<FolderId> {
        self.0.strip_prefix("folder ")?.trim_end().parse().ok()
    }

    /// The folder's levels under a program that reads up to `newest`, or why that must leave it alone.
    pub fn levels(&self, newest: Level) -> Result<Levels, String> {
        let level = |name| self.field(name).map_or(Some(Level::FIRST), |level| level.parse().ok().map(Level));
        match level("active").zip(level("bound")) {
            Some((_, bound)) if bound > newest => Err(format!(
                "it is at level {bound}, and this program is too old: it reads up to level {newest}; run the version \
                 that the cluster was upgraded to, for there is no way back after `skein upgrade --finalize`"
            )),
            Some((active, bound)) if (Level::FIRST..=bound).contains(&active) => {
                Ok(Levels { active, bound, newest })
            }
            _ => Err(format!("the levels in its `{IDENTITY}` file are damaged; {START_AFRESH}")),
        }
    }

    /// Fails unless the folder is this node's, in a format that it reads.
    pub fn check(&self, owner: &Owner) -> Result<(), String> {
        let format = self.field("format")?;
        if !format.parse().is_ok_and(|format| (OLDEST_FORMAT..=FORMAT).contains(&format)) {
            return Err(format!(
                "it is in format {format}, and this version of Skein reads formats {OLDEST_FORMAT} to {FORMAT}; \
                 run the version that wrote it; only if its shard serves with this version, move the folder aside to rebuild the node \
                 from its peers"
            ));
        }
        for (name, ours) in
            [("cluster", &owner.cluster), ("node", &owner.node), ("shard", &owner.shard.to_string())]
        {
            let theirs = self.field(name)?;
            if theirs != ours {
                return Err(format!("it belongs to {name} {theirs}, not {ours}; {START_AFRESH}"));
            }
        }
        Ok(())
    }
}

/// Keeps other processes out of a folder until it is dropped.
#[derive(Debug)]
pub(crate) struct FolderLock(File);

impl Drop for FolderLock {
    /// Closing would not do while another thread is starting a program, which shares the lock until it has started.
    fn drop(&mut self) {
        // If this fails, closing still ends the lock, only later.
        drop(self.0.unlock());
    }
}

/// Makes the folder if need be, and locks it.
pub(crate) fn lock(path: &Path) -> Result<FolderLock, Error> {
    fs::create_dir_all(path).at(path)?;
    let lock = File::open(path).at(path)?;
    match lock.try_lock() {
        Ok(()) => Ok(FolderLock(lock)),
        Err(TryLockError::WouldBlock) => {
            Err(refused(path, "another process is using it; stop that one first"))
        }
        Err(TryLockError::Error(error)) => Err(error).at(path),
    }
}

pub(crate) fn refused(path: &Path, why: impl Into<String>) -> Error {
    Error::Refused { path: path.to_owned(), why: why.into() }
}

/// Whether a new volume has this name, or a write of the identity may leave it.
pub(crate) fn is_in_empty_folder(name: &std::ffi::OsStr) -> bool {
    name == "lost+found" || name == files::draft_of(IDENTITY.as_ref())
}

/// Gives an empty folder the id `new`, which must be random, unless it has one. Returns its id once that is durable.
pub fn format(path: &Path, new: FolderId) -> Result<FolderId, Error> {
    let _lock = lock(path)?;
    let id = match Identity::read(path)? {
        Some(identity) => identity.folder_id().ok_or_else(|| {
            let [node, cluster] = ["node", "cluster"].map(|name| identity.field(name).unwrap_or("unknown"));
            let advice = "only an empty folder can be formatted, and only a new cluster needs that";
            refused(path, format!("node {node} of cluster {cluster} has used it; {advice}"))
        })?,
        None => {
            let entries: Vec<_> = fs::read_dir(path).and_then(Iterator::collect).at(path)?;
            if let Some(name) =
                entries.iter().map(fs::DirEntry::file_name).find(|name| !is_in_empty_folder(name))
            {
                return Err(refused(
                    path,
                    format!("it holds {name:?}, and only an empty folder can be formatted"),
                ));
            }
            files::replace(path, IDENTITY, format!("folder {new}\n").as_bytes())?;
            new
        }
    };
    // An earlier call may have been killed before its last sync.
    files::sync_folder(path)?;
    files::sync_folder(&path.join(".."))?;
    Ok(id)
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_folder_is_free_after_its_use_although_another_thread_starts_programs() {
        let [formatted, opened] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let is_over = AtomicBool::new(false);
        let id = "d494-47f4-af53-3d9b-0b63".parse().unwrap();
        let outcome = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    Command::new("true").status().unwrap();
                }
            });
            let outcome = (0..200).try_for_each(|_| {
                format(formatted.path(), id)?;
                crate::DataDir::open(opened.path(), "c1", 0, "s0a").map(drop)
            });
            is_over.store(true, Relaxed);
            outcome
        });
        outcome.unwrap();
    }
}

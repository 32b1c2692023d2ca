//! A node's folder.
//!
//! ```text
//! identity    whose folder this is, in which format, and at which level; plain text
//! reserve     disk space for deleting data when the disk is full
//! log/
//! store/
//! changes/    what the feed and backups read, while they do
//! *.note      whatever else the node wants to remember, and can do without
//! quarantine/ earlier logs and stores
//! rebuild     if present, the next start swaps the log and the store for empty ones
//! foreign     the same, and the old ones are kept for the operator, because some of their files are another node's or history's
//! obsolete    if present here and in `log/`, the next start deletes the store and the log's blocks, and keeps the hard state
//! force-apply transactions to apply in spite of a verdict mismatch; an operator's doing
//! restore/    if present, the next start swaps them for the ones in here; an operator's doing
//! ```
//!
//! The log and the store are only ever swapped together, so a folder that has one without the other has been damaged.
//! A swap deletes nothing. It moves the old pair to the [`Quarantine`], renames the folder with the new pair to
//! `incoming`, which is its commit point, and moves that pair into place. Each start finishes what a crash has left.
//!
//! A start also syncs every file that it goes on from, for a backup that has just been put back may be only in memory.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use skein_data::{Level, Levels, ShardId};
use skein_env::fs::{self, File};
use skein_env::sync::Mutex;
use skein_format::{Checkpoint, FolderId, HardState, Position, Save, Stored};

use crate::error::{At, Error};
use crate::folder::OwnFolder;
use crate::identity::{self, IDENTITY, Identity, START_AFRESH, refused};
use crate::label::{Label, Owner};
use crate::quarantine::{LOG, STORE};
use crate::{Growth, Log, Quarantine, Reader, Upbringing, Writer, files, reserve, store, strays};

/// The name of the note that has the origin under which the node last took part. It is kept apart from the log, which may be
/// what is damaged.
pub const ORIGIN_NOTE: &str = "origin";

const PARTS: [&str; 2] = [LOG, STORE];
const QUARANTINE: &str = "quarantine";
const REBUILD: &str = "rebuild";
const FOREIGN: &str = "foreign";
const OBSOLETE: &str = "obsolete";
const RESTORE: &str = "restore";
/// Where an empty log and store are made.
const DRAFT: &str = "draft";
const INCOMING: &str = "incoming";

/// A node's folder, locked against other processes until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct DataDir {
    path: PathBuf,
    owner: Owner,
    levels: Levels,
    /// The folders of the log and the store, while those are open.
    open_parts: Arc<Mutex<[Weak<OwnFolder>; 2]>>,
    _lock: Arc<identity::FolderLock>,
}

/// Everything that a node finds when it starts.
pub struct Loaded {
    /// The log, ready for the next save.
    pub log: Log,
    /// What the log holds.
    pub stored: Stored,
    /// The store's reading side.
    pub reader: Reader,
    /// The store's writing side.
    pub writer: Writer,
    /// Where the store stands: never before the log's base, and past its end after a snapshot.
    pub checkpoint: Checkpoint,
}

impl DataDir {
    /// Opens and locks the folder of the node `node` of `shard` in `cluster`, making it if need be. A formatted one counts as empty.
    pub fn open(path: &Path, cluster: &str, shard: ShardId, node: &str) -> Result<Self, Error> {
        let levels = Levels { active: Level::OLDEST, bound: Level::OLDEST, newest: Level::NEWEST };
        Self::open_or_found(path, cluster, shard, node, levels, |_| Ok(HardState::default()))
    }

    /// As [`open`](Self::open). If the folder is [formatted](crate::format) and unused, `first_state` gets its id, and returns
    /// the hard state of its first log, or a reason to leave it alone. An unused folder begins at `levels`, and any other keeps
    /// its own.
    pub fn open_or_found(
        path: &Path,
        cluster: &str,
        shard: ShardId,
        node: &str,
        levels: Levels,
        first_state: impl FnOnce(FolderId) -> Result<HardState, String>,
    ) -> Result<Self, Error> {
        let lock = identity::lock(path)?;
        let owner = Owner { cluster: cluster.to_owned(), shard, node: node.to_owned() };
        let mut dir =
            Self { path: path.to_owned(), owner, levels, open_parts: Arc::default(), _lock: Arc::new(lock) };
        let has_data =
            || [LOG, STORE, QUARANTINE, RESTORE].iter().any(|name| fs::metadata(path.join(name)).is_ok());
        let identity = Identity::read(path)?;
        match (identity.as_ref().and_then(Identity::folder_id), identity) {
            (None, Some(identity)) => {
                let found = identity.check(&dir.owner).and_then(|()| identity.levels(levels.newest));
                dir.levels = found.map_err(|why| refused(path, why))?;
            }
            _ if has_data() => {
                return Err(refused(
                    path,
                    format!("it has data but no `{IDENTITY}` file of a node; {START_AFRESH}"),
                ));
            }
            (Some(id), _) => dir.claim_formatted(first_state(id).map_err(|why| refused(path, why))?)?,
            (None, None) => dir.claim()?,
        }
        Ok(dir)
    }

    /// Opens the log and the store, whose caches may take `memory_bytes`.
    ///
    /// `on_checkpoint` is called from a background thread with the index of each checkpoint that has become
    /// durable, or with an error after which the store saves nothing more. It must not block, nor call the
    /// store.
    ///
    /// After [`Error::DiskFull`] it may be called again.
    pub fn load(
        &self,
        memory_bytes: u64,
        on_checkpoint: impl Fn(Result<u64, Error>) + Send + Sync + 'static,
    ) -> Result<Loaded, Error> {
        Identity::upgrade(&self.path, &self.owner, self.levels)?;
        files::sync_found(&self.path.join(IDENTITY))?;
        // The folder's name may be as new as its files. But the node need not have the right to open what is above it.
        drop(files::sync_folder(&self.path.join("..")));
        self.swap_if_asked()?;
        // First, so that another node's store is not deleted along with a damaged log.
        store::check_owner(&self.path.join(STORE), &self.owner)?;
        let old_tables = self.read_note(strays::OLD_TABLES_NOTE)?;
        self.quarantine().admit_strays(&strays::find(&self.path, old_tables.as_deref())?)?;
        self.discard_if_asked()?;
        let (log, stored) = Log::open(&self.path.join(LOG), &self.owner)?;
        let (reader, writer, checkpoint) =
            store::open(&self.path.join(STORE), log.label(), &stored, memory_bytes, Box::new(on_checkpoint))?;
        if old_tables.is_none() {
            // A full disk must not keep it from starting. The next start tries again.
            match self
                .keep_note(strays::OLD_TABLES_NOTE, &strays::old_tables(&self.path, &log.label().get())?)
            {
                Ok(()) | Err(Error::DiskFull { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        *self.open_parts.lock() = [log.folder(), writer.folder()].map(Arc::downgrade);
        Ok(Loaded { log, stored, reader, writer, checkpoint })
    }

    /// Fills the empty store of a node that has run and is stopped, for a benchmark. It passes by the log, so it must be done to every replica.
    pub fn grow(&self, memory_bytes: u64, growth: impl Growth, upbringing: Upbringing) -> Result<(), Error> {
        let (log, stored) = Log::open(&self.path.join(LOG), &self.owner)?;
        store::grow(&self.path.join(STORE), (log.label(), &stored), memory_bytes, growth, upbringing)
    }

    /// Has the next [`load`](Self::load) quarantine the log and the store, and start with empty ones. May be called
    /// while they are open.
    pub fn mark_damaged(&self) -> Result<(), Error> {
        self.mark(&self.path, REBUILD)
    }

    /// As [`mark_damaged`](Self::mark_damaged), after [`Error::Foreign`] or if the shard serves another history. That copy
    /// is never deleted, for there may be no other.
    pub fn mark_foreign(&self) -> Result<(), Error> {
        self.mark(&self.path, FOREIGN)
    }

    /// Has the next [`load`](Self::load) delete the store and the log's blocks, and keep only the hard state. The caller
    /// has made sure that the shard needs neither, and must add no block from now on.
    pub fn mark_obsolete(&self) -> Result<(), Error> {
        // The one in the log's folder goes with that, should another log be moved in before the next start.
        self.mark(&self.path.join(LOG), OBSOLETE)?;
        self.mark(&self.path, OBSOLETE)
    }

    fn mark(&self, folder: &Path, name: &str) -> Result<(), Error> {
        // The marker would apply to any other files that have been moved in.
        let open_parts = self.open_parts.lock().clone();
        open_parts.iter().filter_map(Weak::upgrade).try_for_each(|part| part.check())?;
        // An empty file, so that there is room for it on a full disk.
        let marker = folder.join(name);
        File::create(&marker).and_then(|file| file.sync_all()).at(&marker)?;
        files::sync_folder(folder)
    }

    /// The shard of the node that it belongs to.
    pub fn shard(&self) -> ShardId {
        self.owner.shard
    }

    /// Its levels when it was opened.
    pub fn levels_found(&self) -> Levels {
        self.levels
    }

    /// A time by which its levels had been saved, if the file system tells.
    pub fn levels_saved_by(&self) -> Option<std::time::SystemTime> {
        Identity::written_at(&self.path)
    }

    /// Saves higher levels, durably.
    pub fn save_levels(&self, levels: Levels) -> Result<(), Error> {
        // A folder that has been emptied meanwhile must not look used.
        let identity =
            Identity::read(&self.path)?.ok_or_else(|| "it has been emptied; restart the node".to_owned());
        identity.and_then(|identity| identity.check(&self.owner)).map_err(|why| refused(&self.path, why))?;
        Identity::write(&self.path, &self.owner, levels)
    }

    /// Its earlier logs and stores.
    pub fn quarantine(&self) -> Quarantine {
        Quarantine { folder: self.path.join(QUARANTINE) }
    }

    /// Opens its change log.
    pub fn change_log(&self) -> crate::ChangeLog {
        crate::ChangeLog::open(self.path.join(crate::change_log::FOLDER))
    }

    /// Makes an empty spool on the log's disk.
    pub fn spool(&self) -> Result<crate::Spool, Error> {
        crate::Spool::create(&self.path.join(LOG))
    }

    /// Its reserve of disk space.
    pub fn reserve(&self) -> crate::Reserve {
        crate::Reserve::new(&self.path)
    }

    /// Saves a text under `name`, durably. It outlasts the log and the store.
    pub fn keep_note(&self, name: &str, text: &str) -> Result<(), Error> {
        files::replace(&self.path, &format!("{name}.note"), &files::seal(&(&self.owner, text)))
    }

    /// As [`read_note`](Self::read_note), for a note that its reader can do without.
    pub fn note(&self, name: &str) -> Option<String> {
        self.read_note(name).ok()?
    }

    /// The text last kept under `name`, unless that is missing, damaged or another node's. A read that fails may succeed next time.
    pub fn read_note(&self, name: &str) -> Result<Option<String>, Error> {
        let path = self.path.join(format!("{name}.note"));
        let (owner, text): (Owner, String) = match files::read_sealed(&path) {
            Err(Error::Corrupt { .. }) => return Ok(None),
            read => read?,
        };
        if owner != self.owner {
            tracing::warn!("ignores {}, which was written by {owner}", path.display());
        }
        Ok((owner == self.owner).then_some(text))
    }

    fn claim(&self) -> Result<(), Error> {
        self.check_is_empty(&[])?;
        // First, for a start that finds the identity takes the folder to be durable.
        files::sync_folder(&self.path.join(".."))?;
        self.mark_damaged()?;
        Identity::write(&self.path, &self.owner, self.levels)
    }

    /// The commit point is the new identity, which erases the folder's id. Before that the log is never used, and is made anew
    /// after a crash. So the folder always has exactly one of the two, and no loss of the log brings the id back.
    fn claim_formatted(&self, hard: HardState) -> Result<(), Error> {
        self.check_is_empty(&[IDENTITY, DRAFT, INCOMING])?;
        let incoming = self.path.join(INCOMING);
        if files::exists(&incoming)? {
            files::remove_tree(&incoming)?;
        }
        files::rename(&self.draft_empty_parts(hard)?, &incoming)?;
        Identity::write(&self.path, &self.owner, self.levels)
    }

    fn check_is_empty(&self, but_for: &[&str]) -> Result<(), Error> {
        if let Some(name) = self.foreign_entry(but_for)? {
            let why =
                format!("it is no node's folder, and is not empty, for it holds {name:?}; {START_AFRESH}");
            return Err(Error::Refused { path: self.path.clone(), why });
        }
        Ok(())
    }

    /// A name in the folder that a new volume does not have, an interrupted [`claim`](Self::claim) does not leave, and this
    /// node does not write again if the folder is emptied while it runs.
    fn foreign_entry(&self, but_for: &[&str]) -> Result<Option<OsString>, Error> {
        let entries: Vec<_> = fs::read_dir(&self.path).and_then(Iterator::collect).at(&self.path)?;
        let is_expected = |entry: &fs::DirEntry| {
            let is_empty_file = || entry.metadata().is_ok_and(|file| file.is_file() && file.len() == 0);
            let name = entry.file_name();
            let text = name.to_string_lossy();
            identity::is_in_empty_folder(&name)
                || but_for.contains(&&*text)
                || ((name == REBUILD || name == reserve::FILE) && is_empty_file())
                || text.strip_suffix(".note").is_some_and(|note| self.note(note).is_some())
                || text.ends_with(".note.new")
                || name == crate::change_log::FOLDER
        };
        Ok(entries.into_iter().find(|entry| !is_expected(entry)).map(|entry| entry.file_name()))
    }

    fn swap_if_asked(&self) -> Result<(), Error> {
        let (quarantine, restore) = (self.quarantine(), self.path.join(RESTORE));
        // A killed process may have left renames that we can see, and that a power cut would undo.
        files::sync_folder(&self.path)?;
        if files::exists(&quarantine.folder)? {
            files::sync_folder(&quarantine.folder)?;
        }
        self.finish_swap()?;
        let is_foreign = files::exists(&self.path.join(FOREIGN))?;
        let replacement = if files::exists(&restore)? {
            check_restorable(&restore)?;
            quarantine.admit(&self.path, &PARTS, is_foreign)?;
            // What comes back is no copy from the peers, so it replaces none of the others.
            quarantine.keep_all()?;
            // Nor need it be of the noted origin, and it may be too damaged to say so.
            self.keep_note(ORIGIN_NOTE, "unknown")?;
            tracing::warn!("putting back the log and the store in `{RESTORE}`");
            restore
        } else if is_foreign || files::exists(&self.path.join(REBUILD))? {
            quarantine.admit(&self.path, &PARTS, is_foreign)?;
            self.draft_empty_parts(HardState::default())?
        } else {
            return Ok(());
        };
        files::rename(&replacement, &self.path.join(INCOMING))?;
        self.finish_swap()
    }

    /// The markers go last, so after a crash or a failure it is all done again.
    fn discard_if_asked(&self) -> Result<(), Error> {
        let folders = [self.path.clone(), self.path.join(LOG)];
        let is_marked = |folder: &Path| files::exists(&folder.join(OBSOLETE));
        if is_marked(&folders[0])? && is_marked(&folders[1])? {
            self.discard()?;
        }
        for folder in folders {
            if is_marked(&folder)? {
                fs::remove_file(folder.join(OBSOLETE)).at(&folder)?;
                files::sync_folder(&folder)?;
            }
        }
        Ok(())
    }

    fn discard(&self) -> Result<(), Error> {
        let folder = self.path.join(STORE);
        tracing::warn!("discarding its obsolete store, to make room for a snapshot");
        // First, for the rest takes room.
        if files::exists(&folder)? {
            files::remove_tree(&folder)?;
        }
        let (mut log, stored) = Log::open(&self.path.join(LOG), &self.owner)?;
        log.save(&Save::new(stored.hard, Position::default(), Position::default(), Vec::new(), true))?;
        // Otherwise that takes another save, and a replica with a full disk may make none until it has the snapshot.
        log.remove_spares();
        fs::create_dir_all(&folder).at(&folder)?;
        store::create(&folder, log.label().get())?;
        files::sync_folder(&self.path)
    }

    fn draft_empty_parts(&self, hard: HardState) -> Result<PathBuf, Error> {
        let draft = self.path.join(DRAFT);
        if files::exists(&draft)? {
            files::remove_tree(&draft)?;
        }
        PARTS.iter().try_for_each(|part| fs::create_dir_all(draft.join(part)).at(&draft))?;
        let label = Label::new(self.owner.clone());
        Log::create(&draft.join(LOG), &label, hard)?;
        store::create(&draft.join(STORE), label)?;
        files::sync_folder(&draft).map(|()| draft)
    }

    fn finish_swap(&self) -> Result<(), Error> {
        let incoming = self.path.join(INCOMING);
        if !files::exists(&incoming)? {
            return Ok(());
        }
        for marker in [REBUILD, FOREIGN, OBSOLETE].map(|name| self.path.join(name)) {
            if files::exists(&marker)? {
                fs::remove_file(&marker).at(&marker)?;
            }
        }
        files::sync_folder(&self.path)?;
        for part in PARTS {
            if files::exists(&incoming.join(part))? {
                files::rename(&incoming.join(part), &self.path.join(part))?;
            }
        }
        fs::remove_dir(&incoming).at(&incoming)?;
        files::sync_folder(&self.path)
    }
}

fn check_restorable(folder: &Path) -> Result<(), Error> {
    let entries: Vec<_> = fs::read_dir(folder).and_then(Iterator::collect).at(folder)?;
    let mut names: Vec<_> = entries.iter().map(fs::DirEntry::file_name).collect();
    names.sort_unstable();
    if names != PARTS {
        let why = format!("it must hold `{LOG}` and `{STORE}` and nothing else, as a quarantined copy does");
        return Err(Error::Refused { path: folder.to_owned(), why });
    }
    Ok(())
}

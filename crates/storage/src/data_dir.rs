//! A node's folder.
//!
//! ```text
//! identity    whose folder this is, and in which format; plain text, never changed
//! discard     if present, the log and the store count as empty, whatever is left of them
//! *.note      whatever else the node wants to remember, and can do without
//! log/
//! store/
//! ```
//!
//! The log and the store are only ever made and thrown away together, under cover of `discard`. So a
//! folder that has one without the other has been damaged.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use skein_protocol::{Checkpoint, Stored};

use crate::error::{At, Error};
use crate::{Log, Reader, Writer, files, store};

/// The version of everything in the folder, and of snapshots.
pub(crate) const FORMAT: u32 = 3;

const IDENTITY: &str = "identity";
const DISCARD: &str = "discard";
const LOG: &str = "log";
const STORE: &str = "store";

/// A node's folder, locked against other processes until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: Arc<File>,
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
    /// Opens and locks the folder of the node `node` of `cluster`, making it if need be.
    pub fn open(path: &Path, cluster: &str, node: &str) -> Result<Self, Error> {
        fs::create_dir_all(path).at(path)?;
        let lock = File::open(path).at(path)?;
        let refused = |why: String| Error::Refused { path: path.to_owned(), why };
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => {
                return Err(refused("another process is using it; stop that one first".into()));
            }
            Err(TryLockError::Error(error)) => return Err(error).at(path),
        }
        let dir = Self { path: path.to_owned(), _lock: Arc::new(lock) };
        match fs::read(path.join(IDENTITY)) {
            Ok(text) => check_identity(&String::from_utf8_lossy(&text), cluster, node).map_err(refused)?,
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error).at(path),
            Err(_) if path.join(LOG).exists() || path.join(STORE).exists() => {
                return Err(refused(format!("it has data but no `{IDENTITY}` file; {START_AFRESH}")));
            }
            Err(_) => dir.claim(cluster, node)?,
        }
        Ok(dir)
    }

    /// Opens the log and the store, whose caches may take `memory_bytes`.
    ///
    /// `on_checkpoint` is called from a background thread with the index of each checkpoint that has become
    /// durable, or with an error after which the store saves nothing more. It must not block, nor call the
    /// store.
    pub fn load(
        &self,
        memory_bytes: u64,
        on_checkpoint: impl Fn(Result<u64, Error>) + Send + Sync + 'static,
    ) -> Result<Loaded, Error> {
        if self.path.join(DISCARD).try_exists().at(&self.path)? {
            self.start_afresh()?;
        }
        let (log, stored) = Log::open(&self.path.join(LOG))?;
        let (reader, writer, checkpoint) =
            store::open(&self.path.join(STORE), memory_bytes, Box::new(on_checkpoint))?;
        let (base, saved) = (stored.base.index, checkpoint.position.index);
        if base > saved {
            let what = format!("the log begins after block {base}, but the store ends at block {saved}");
            return Err(Error::corrupt(&self.path, what));
        }
        Ok(Loaded { log, stored, reader, writer, checkpoint })
    }

    /// Has the next [`load`](Self::load) start from nothing. May be called while the log and store are open.
    pub fn mark_damaged(&self) -> Result<(), Error> {
        // An empty file, so that there is room for it on a full disk.
        let marker = self.path.join(DISCARD);
        File::create(&marker).and_then(|file| file.sync_all()).at(&marker)?;
        files::sync_folder(&self.path)
    }

    /// Empties the log and the store, which must be closed. A crash leaves both or neither.
    pub fn discard_damaged(&self) -> Result<(), Error> {
        self.mark_damaged()?;
        self.start_afresh()
    }

    /// Saves a text under `name`, durably. It outlasts the discarding of the log and the store.
    pub fn keep_note(&self, name: &str, text: &str) -> Result<(), Error> {
        files::replace(&self.path, &format!("{name}.note"), &files::seal(&text))
    }

    /// The text last kept under `name`, unless that is missing or damaged.
    pub fn note(&self, name: &str) -> Option<String> {
        files::read_sealed(&self.path.join(format!("{name}.note"))).ok()
    }

    fn claim(&self, cluster: &str, node: &str) -> Result<(), Error> {
        self.mark_damaged()?;
        let identity = format!("format {FORMAT}\ncluster {cluster}\nnode {node}\n");
        files::replace(&self.path, IDENTITY, identity.as_bytes())?;
        files::sync_folder(&self.path.join(".."))
    }

    fn start_afresh(&self) -> Result<(), Error> {
        let (log, store) = (self.path.join(LOG), self.path.join(STORE));
        for folder in [&log, &store] {
            if folder.exists() {
                fs::remove_dir_all(folder).at(folder)?;
            }
            fs::create_dir(folder).at(folder)?;
        }
        Log::create(&log)?;
        store::create(&store)?;
        files::sync_folder(&self.path)?;
        fs::remove_file(self.path.join(DISCARD)).at(&self.path)?;
        files::sync_folder(&self.path)
    }
}

const START_AFRESH: &str = "give this node its own folder, or an empty one to rebuild it from its peers";

fn check_identity(text: &str, cluster: &str, node: &str) -> Result<(), String> {
    let field = |name: &str| {
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.ok_or_else(|| format!("its `{IDENTITY}` file names no {name}; {START_AFRESH}"))
    };
    let format = field("format")?;
    if format != FORMAT.to_string() {
        return Err(format!(
            "it is in format {format}, and this version of Skein reads format {FORMAT}; \
             run the version that wrote it, or empty it to rebuild the node from its peers"
        ));
    }
    for (name, ours) in [("cluster", cluster), ("node", node)] {
        let theirs = field(name)?;
        if theirs != ours {
            return Err(format!("it belongs to {name} {theirs}, not {ours}; {START_AFRESH}"));
        }
    }
    Ok(())
}

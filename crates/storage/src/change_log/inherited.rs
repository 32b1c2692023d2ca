//! The change logs of removed shards. Their files are copied to another shard's nodes, so that cursors stay good after their own are gone.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use skein_changes::Head;
use skein_data::ShardId;
use skein_env::fs::{self, File};
use skein_env::time::Instant;

use super::ChangeLog;
use crate::files;

/// The folder, within a node's own change log, that has one for each removed shard.
const FOLDER: &str = "inherited";

/// A removed shard's log.
pub(super) struct Inherited {
    /// `None` until it is read.
    log: Option<Arc<ChangeLog>>,
    /// When this process last got a file of it, or started.
    since: Instant,
}

impl ChangeLog {
    fn folder_of(&self, shard: ShardId) -> PathBuf {
        self.folder.join(FOLDER).join(shard.to_string())
    }

    fn note_inherited(&self, shard: ShardId) {
        self.inherited.lock().insert(shard, Inherited { log: None, since: Instant::now() });
    }

    pub(super) fn find_inherited(&self) {
        let shards = files::numbers(&self.folder.join(FOLDER)).unwrap_or_default();
        shards
            .into_iter()
            .filter_map(|shard| shard.try_into().ok())
            .for_each(|shard| self.note_inherited(shard));
    }

    /// The number and the contents of the first file from `number` on, if there is one. One that has just been deleted, or cannot be read,
    /// has no contents.
    pub fn file_from(&self, number: u64) -> Option<(u64, Vec<u8>)> {
        let (number, bytes) = self
            .state
            .lock()
            .segments
            .iter()
            .find(|it| it.number >= number)
            .map(|it| (it.number, it.bytes))?;
        Some((number, self.frames(number, 0, bytes).unwrap_or_default()))
    }

    /// Saves a [file](Self::file_from) of a shard that is being removed, unless there is no room for it.
    pub fn inherit(&self, shard: ShardId, number: u64, contents: &[u8]) -> io::Result<()> {
        if Head::decode(contents).is_none() || contents.len() as u64 > self.state.lock().room_bytes / 2 {
            return Ok(());
        }
        let folder = self.folder_of(shard);
        fs::create_dir_all(&folder)?;
        let file = File::create(files::numbered(&folder, number, super::FOLDER))?;
        self.note_inherited(shard);
        file.write_all_at(contents, 0).and_then(|()| file.sync_data())?;
        self.note_inherited(shard);
        folder.ancestors().take(4).try_for_each(files::sync_folder).map_err(io::Error::other)
    }

    /// The log of a removed shard, if this node has it.
    pub fn inherited(&self, shard: ShardId) -> Option<Arc<Self>> {
        if let Some(log) = &self.inherited.lock().get(&shard)?.log {
            return Some(log.clone());
        }
        let log = Arc::new(Self::open(self.folder_of(shard)));
        let origin = log.state.lock().segments.back()?.first.origin;
        // A command that was interrupted may have given early files last.
        let files = Vec::from_iter(log.state.lock().segments.iter().map(|it| (it.number, it.bytes)));
        let ends = files.into_iter().filter_map(|(number, bytes)| log.find_frames(number, bytes));
        let last = ends.filter(|end| end.origin == origin).max_by_key(|end| end.to.index);
        log.state.lock().reached = last;
        Some(self.inherited.lock().get_mut(&shard)?.log.insert(log).clone())
    }

    /// Deletes the inherited logs that have been kept for `keep_ms`, or all if they do not fit in the `room_bytes` of a full disk.
    pub(super) fn trim_inherited(&self, keep_ms: u64, room_bytes: Option<u64>) {
        let shards = Vec::from_iter(self.inherited.lock().keys().copied());
        let sizes = shards.into_iter().filter_map(|shard| Some(self.inherited(shard)?.bytes()));
        let keep_ms = if room_bytes.is_some_and(|room| sizes.sum::<u64>() > room) { 0 } else { keep_ms };
        let is_old = |_: &ShardId, it: &mut Inherited| it.since.elapsed().as_millis() >= keep_ms.into();
        let old = Vec::from_iter(self.inherited.lock().extract_if(.., is_old));
        old.into_iter().for_each(|(shard, _)| _ = files::remove_tree(&self.folder_of(shard)));
    }
}

//! What the monitor wants to know of the node's files.
//!
//! A file system may hang in any call, and the main thread must go on answering peers and probes. So a thread of its own
//! makes these calls, and the monitor reports the last results.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use skein_storage::{Quarantine, Quarantined, Reader};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::folder::DataFolder;

/// How long a round of the monitor waits for new results.
const WAIT: Duration = Duration::from_millis(200);

/// The file system hangs if it takes longer than this.
const HUNG: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Files {
    pub store_bytes: u64,
    pub databases: skein_data::Databases,
    /// `None` until the disk has been asked.
    pub free_bytes: Option<u64>,
    pub quarantined: Vec<Quarantined>,
    pub damaged_tables: u64,
    pub is_displaced: bool,
}

pub(crate) struct FileWatch {
    pub(super) folder: PathBuf,
    pub(super) last: Files,
    requests: mpsc::Sender<oneshot::Sender<Files>>,
    /// The request that is under way, and when it was made.
    pending: Option<(Instant, oneshot::Receiver<Files>)>,
}

impl FileWatch {
    pub fn start(reader: Reader, folder: DataFolder, quarantine: Quarantine) -> io::Result<Self> {
        let (path, (requests, queue)) = (folder.path.clone(), mpsc::channel::<oneshot::Sender<Files>>());
        thread::Builder::new().name("file-watch".into()).spawn(move || {
            queue.iter().for_each(|reply| drop(reply.send(look(&reader, &folder, &quarantine))))
        })?;
        Ok(Self { folder: path, last: Files::default(), requests, pending: None })
    }

    pub(super) async fn refresh(&mut self) {
        let (_, answer) = self.pending.get_or_insert_with(|| {
            let (reply, answer) = oneshot::channel();
            self.requests.send(reply).expect("the thread outlives the monitor");
            (Instant::now(), answer)
        });
        if let Ok(files) = timeout(WAIT, answer).await {
            (self.last, self.pending) = (files.expect("the thread answers every request"), None);
        }
    }

    pub(super) fn hangs(&self) -> bool {
        self.pending.as_ref().is_some_and(|(since, _)| since.elapsed() > HUNG)
    }
}

fn look(reader: &Reader, folder: &DataFolder, quarantine: &Quarantine) -> Files {
    let mut quarantined = quarantine.copies().unwrap_or_default();
    quarantined.iter_mut().for_each(|copy| copy.path = folder.full_path(&copy.path));
    Files {
        store_bytes: reader.disk_bytes(),
        databases: reader.used_databases(),
        free_bytes: Some(free_bytes(Path::new(DataFolder::HERE))),
        quarantined,
        damaged_tables: reader.damage().len() as u64,
        is_displaced: folder.is_displaced(),
    }
}

/// A disk that cannot be queried counts as full.
fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

//! The thread that writes and reads the [spool](Spool). It runs only while there is one.

use std::sync::atomic::Ordering::Relaxed;

use skein_env::mpsc;
use skein_protocol::{Block, Index, SpoolJob};
use skein_storage::{DataDir, Spool};

use crate::host::Event;
use crate::store::Store;

/// A spool may grow to this or to the store's size. Beyond that another snapshot costs less than its blocks.
const LEAST_LIMIT_BYTES: u64 = 1 << 30;

/// The event loop's handle on the thread.
#[derive(Default)]
pub(super) struct Spooler(Option<mpsc::Sender<SpoolJob>>);

impl Spooler {
    pub fn give(&mut self, job: SpoolJob, store: &Store, dir: &DataDir) {
        match (job, &self.0) {
            (SpoolJob::Close, _) => self.0 = None,
            (job, Some(jobs)) => drop(jobs.send(job)),
            (job @ SpoolJob::Append { .. }, None) => {
                let (store, dir, (jobs, queue)) = (store.clone(), dir.clone(), mpsc::channel());
                drop(jobs.send(job));
                store.node.clone().spawn_blocking(Box::new(move || run(&store, &dir, &queue)));
                self.0 = Some(jobs);
            }
            (SpoolJob::Read(read), None) => store.node.post(Event::Unspooled(read, Vec::new())),
        }
    }
}

fn run(store: &Store, dir: &DataDir, jobs: &mpsc::Receiver<SpoolJob>) {
    tracing::info!("keeps the log on disk for a peer that is catching up");
    let (mut spool, mut has_warned) = (None, false);
    for job in jobs.iter() {
        match job {
            SpoolJob::Append { after, blocks } => {
                let appended = append(spool.take(), after, &blocks, store, dir);
                if let Err(why) = &appended
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::warn!(
                        "drops the log that it kept for a peer, which may need another snapshot: {why}"
                    );
                }
                spool = appended.ok();
            }
            SpoolJob::Read(read) => {
                let blocks = spool.as_ref().and_then(|spool| spool.blocks_after(read.after.index));
                store.node.post(Event::Unspooled(read, blocks.unwrap_or_default()));
            }
            SpoolJob::Close => return,
        }
    }
}

fn append(
    spool: Option<Spool>,
    after: Index,
    blocks: &[Block],
    store: &Store,
    dir: &DataDir,
) -> Result<Spool, String> {
    let bytes =
        spool.as_ref().map_or(0, Spool::bytes) + blocks.iter().map(|it| it.payload.len() as u64).sum::<u64>();
    if bytes > store.node.state().space.spare_bytes.load(Relaxed) {
        return Err("the disk is short of room".into());
    } else if bytes > store.reader.disk_bytes().max(LEAST_LIMIT_BYTES) {
        return Err("it has outgrown the store".into());
    }
    let spool = spool.map_or_else(|| dir.spool(), Ok);
    spool.and_then(|mut spool| spool.append(after, blocks).map(|()| spool)).map_err(|error| error.to_string())
}

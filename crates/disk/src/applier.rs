//! The applier: the only thread that writes to the store, in the order in which the replica asked.

use std::cell::Cell;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use skein_data::{Key, Op, Part, Record, Space, View};
use skein_env::mpsc;
use skein_env::thread;
use skein_protocol::{Checkpoint, Delivery, Index};
use skein_storage::{Error, Skipped, StagedSnapshot, Writer};

use crate::host::{Event, log_if_slow, park_for_good};
use crate::mismatch::ForceApply;
use crate::store::{PREFETCHED_PARTS, Store};

/// No client waits for this thread, so it sleeps this long between batches instead of waking for every block. A full
/// batch wakes it early, and so does a replica that is waiting for it.
const BATCHING_DELAY: Duration = Duration::from_millis(32);

/// More would save no time, and the leader keeps their writes in memory meanwhile.
pub(super) const FULL_BATCH: usize = 192;

/// Small entries can make large writes. This bounds the memory that they take.
const DIRTY_BYTES: u64 = 128 << 20;

pub(super) enum Job {
    Apply(Index, Vec<Delivery>),
    Checkpoint(Checkpoint),
    Install(StagedSnapshot),
}

/// The store as a batch of deliveries sees it. Nobody has fetched a follower's keys, and one read after another is
/// slower than its leader's pool. So the first read that must wait has the disk start on the keys of the whole batch.
struct Batch<'a> {
    store: &'a Store,
    unread: Cell<&'a [Delivery]>,
}

impl View for Batch<'_> {
    fn get(&self, key: &Key) -> Option<Record> {
        match self.store.get_if_cached(key) {
            Ok(found) => return found,
            Err(Skipped::Large | Skipped::Damaged) => return self.store.get(key),
            Err(Skipped::Uncached) => {}
        }
        for part in self.unread.take().iter().map(|delivery| delivery.proposed.part.unpack()) {
            part.lookups().for_each(|(_, key)| self.store.reader.read_ahead(key));
        }
        self.store.get(key)
    }
}

/// Returns whether one of the deliveries removed all keys.
fn apply(store: &Store, writer: &mut Writer, force_apply: &ForceApply, deliveries: &[Delivery]) -> bool {
    let (batch, mut flushed) = (Batch { store, unread: Cell::new(deliveries) }, false);
    for some in deliveries.chunks(PREFETCHED_PARTS) {
        let parts: Vec<_> = some.iter().map(|delivery| delivery.proposed.part.unpack()).collect();
        let read = parts.iter().flat_map(Part::lookups).map(|(_, key)| key);
        let set = parts.iter().flat_map(|part| &part.steps).filter(|step| matches!(step.op, Op::Set(_)));
        store.reader.prefetch(read, set.map(|step| &step.key));
        for (delivery, part) in some.iter().zip(&parts) {
            let writes = delivery.apply_unpacked(part, &batch).unwrap_or_else(|mismatch| {
                force_apply.resolve(delivery, part, mismatch).unwrap_or_else(|description| {
                    store.node.end_at_mismatch(description);
                    park_for_good()
                })
            });
            flushed |= writes.first().is_some_and(|(key, _)| key.space == Space::All);
            writer.write(writes);
        }
    }
    flushed
}

pub(super) fn run(store: &Store, mut writer: Writer, force_apply: &ForceApply, jobs: &mpsc::Receiver<Job>) {
    let node = &store.node;
    node.state().forces_all.store(force_apply.covers_all(), Relaxed);
    while let Ok(first) = jobs.recv() {
        for job in std::iter::once(first).chain(jobs.try_iter()) {
            match job {
                Job::Apply(index, deliveries) => {
                    let began_us = node.now_us();
                    let was_dirty = writer.dirty_bytes() > DIRTY_BYTES;
                    node.state().transactions_applied.fetch_add(deliveries.len() as u64, Relaxed);
                    // The disk gives up flushed keys at the next checkpoint.
                    let flushed = apply(store, &mut writer, force_apply, &deliveries);
                    store.applied.store(index, Release);
                    log_if_slow("applying a block", node.now_us() - began_us);
                    if flushed || (!was_dirty && writer.dirty_bytes() > DIRTY_BYTES) {
                        node.post(Event::CheckpointWanted);
                    }
                }
                Job::Checkpoint(checkpoint) => writer.checkpoint(checkpoint),
                Job::Install(staged) => {
                    let checkpoint = staged.checkpoint().clone();
                    let installed = match writer.install(staged) {
                        Ok(()) => Some(checkpoint),
                        Err(error @ Error::DiskFull { .. }) => {
                            tracing::error!("{error}");
                            None
                        }
                        Err(error) => node.halt(error),
                    };
                    node.post(Event::Snapshot(installed));
                }
            }
        }
        thread::park_timeout(BATCHING_DELAY);
    }
}

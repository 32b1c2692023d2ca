//! The thread that writes the log.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skein_env::mpsc;
use skein_env::thread;
use skein_protocol::Save;
use skein_storage::{DataDir, Error, Log};

use crate::discard;
use crate::host::{Event, log_if_slow};
use crate::store::Store;

const RETRY_WHEN_FULL: Duration = Duration::from_millis(200);

/// A disk may be full only for a moment, so [discarding](discard) is considered once in this many attempts.
const ATTEMPTS_BEFORE_DISCARDING: u64 = 25;

/// A small save takes a whole page, so under light load the files grow far faster than the blocks in them.
const WRITTEN_BETWEEN_CHECKPOINTS_BYTES: u64 = 64 << 20;

pub(super) fn run(
    store: &Store,
    dir: &DataDir,
    mut log: Log,
    saves: &mpsc::Receiver<Save>,
    space_watcher: &thread::Thread,
) {
    let node = &store.node;
    let (mut base, mut written_bytes, mut reviewed_bytes) = (0, 0, 0);
    for save in saves.iter() {
        if !save.blocks.is_empty() {
            node.state().activity.note();
        }
        let began_us = node.now_us();
        save_when_there_is_room(store, dir, &mut log, &save);
        let took_us = node.now_us() - began_us;
        log_if_slow("a save", took_us);
        node.state().save_us.store((15 * node.state().save_us.load(Relaxed) + took_us) / 16, Relaxed);

        let trimmed = std::mem::replace(&mut base, save.base.index) != base;
        node.post(Event::Saved(save.done().written_in(took_us)));
        let allowance_bytes = match node.state().space.log_allowance_bytes.load(Relaxed) {
            0 => WRITTEN_BETWEEN_CHECKPOINTS_BYTES,
            bytes => bytes.min(WRITTEN_BETWEEN_CHECKPOINTS_BYTES),
        };
        if log.written_bytes() - reviewed_bytes > allowance_bytes / 4 {
            reviewed_bytes = log.written_bytes();
            space_watcher.unpark();
        }
        if node.state().space.is_reclaiming.load(Relaxed) {
            log.release_spares();
        }
        let due = log.written_bytes() - written_bytes > allowance_bytes;
        if trimmed || due {
            written_bytes = log.written_bytes();
        }
        if due {
            node.post(Event::CheckpointWanted);
        }
    }
}

/// Retries a save while the disk is full. Meanwhile the replica acks nothing, so its shard continues without it or
/// refuses requests.
fn save_when_there_is_room(store: &Store, dir: &DataDir, log: &mut Log, save: &Save) {
    let Store { node, reader, .. } = store;
    for attempt in 0_u64.. {
        match log.save(save) {
            Ok(()) if attempt == 0 => return,
            Ok(()) => return tracing::info!("the disk has room again"),
            Err(error @ Error::DiskFull { .. }) => {
                node.state().space.write_failed.store(true, Relaxed);
                node.state().activity.note();
                log.release_spares();
                if attempt % 50 == 0 {
                    tracing::error!("{error}");
                }
                if (attempt + 1) % ATTEMPTS_BEFORE_DISCARDING == 0
                    && discard::is_in_the_way(node, reader, log, save)
                {
                    node.halt(discard::at_next_start(dir));
                }
                thread::sleep(RETRY_WHEN_FULL);
            }
            Err(error) => node.halt(error),
        }
    }
}

//! The thread that reads the store in order: legs of walks, slots that move, and the expiry index.

use skein_data::{Due, Export};
use skein_env::mpsc;
use skein_protocol::ScanChunk;

use crate::host::Event;
use crate::repair::{retry_on_damage, retry_on_damage_until};
use crate::store::Store;

/// With this many scans waiting, a leg is dropped. Its delegate asks again, or refuses.
pub(super) const MAX_SCANS: usize = 16;

pub(super) enum Scan {
    FindDue { after: Option<Due>, time: skein_data::ShardTime, most: usize },
    Walk(ScanChunk),
    Export(u64, Export),
}

pub(super) fn run(store: &Store, scans: &mpsc::Receiver<Scan>) {
    let Store { node, reader, .. } = store;
    for scan in scans.iter() {
        node.post(match scan {
            Scan::FindDue { after, time, most } => {
                let due = retry_on_damage(node, || match &after {
                    Some(last) => reader.due_after(last, time, most, || node.state().begin_read()),
                    None => reader.due(time, most, || node.state().begin_read()),
                });
                // The event loop is about to look them up, and should not wait for the disk.
                due.iter().for_each(|due| _ = store.warm(&due.key, u64::MAX));
                Event::Due { due, has_deadlines: reader.has_deadlines() }
            }
            Scan::Walk(chunk @ ScanChunk { time, snapshot: None, .. }) => {
                let read = || {
                    let keys = reader.key_snapshot(chunk.walk.database);
                    chunk.read(|walk, end| node.state().count_read(|| keys.walk(walk, end, time, None)))
                };
                let walked = retry_on_damage(node, read);
                Event::Walked(Box::new(chunk), walked)
            }
            // No repair mends a snapshot's files, so the leg is dropped if they are damaged.
            Scan::Walk(chunk @ ScanChunk { time, snapshot: Some((taker, gone_ms)), .. }) => {
                let Some(keys) = store.key_snapshots.get(taker) else { continue };
                let read = || {
                    chunk.read(|walk, end| {
                        node.state().count_read(|| keys.walk(walk, end, time, Some(gone_ms)))
                    })
                };
                let Some(walked) = retry_on_damage_until(node, 0, read) else { continue };
                Event::Walked(Box::new(chunk), walked)
            }
            // The mover asks again.
            Scan::Export(number, export) => {
                let Some(exported) = retry_on_damage_until(node, 0, || reader.pin().export(&export)) else {
                    continue;
                };
                Event::Exported(number, exported)
            }
        });
    }
}

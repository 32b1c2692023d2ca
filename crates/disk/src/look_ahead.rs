//! Working out a patch for a peer that is ahead, while this replica's own replay waits for a repair.
//!
//! After a power cut every replica may be stuck on damage of its own. The one with the latest checkpoint needs a patch from a
//! peer that has come as far, and the others need its snapshot. So a replica that is stuck replays its backlog [in memory](Scratch),
//! without the keys that it cannot read. Its own store never skips a write.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_data::{Key, Record, Scratch, View};
use skein_storage::Reader;

use crate::host::{Event, Host};

/// The store, but with no waiting for repairs.
struct Readable<'a>(&'a Reader);

impl View for Readable<'_> {
    fn get(&self, _: &Key) -> Option<Record> {
        unreachable!("a replay reads with `try_get`")
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        self.0.get(key).ok()
    }
}

/// Answers a peer's request for a patch.
pub(super) fn answer(node: &Arc<dyn Host>, reader: &Reader, request: &[u8]) -> Vec<u8> {
    // The store stands still for as long as this is held. A replay may take long, so other requests do without one meanwhile.
    let backlog = node.state().repair.backlog.try_lock();
    let Some(Some(deliveries)) = backlog.as_deref() else {
        drop(backlog);
        return reader.answer_repair(request);
    };
    reader.answer_repair_ahead(request, |wanted| {
        let Some(deliveries) = deliveries.get(..usize::try_from(wanted.end).ok()?) else {
            node.post(Event::DeliveriesWanted);
            return None;
        };
        let (mut scratch, store) = (Scratch::default(), Readable(reader));
        let (earlier, later) = deliveries.split_at_checked(usize::try_from(wanted.start).ok()?)?;
        earlier.iter().try_for_each(|delivery| delivery.apply_to_scratch(&mut scratch, &store))?;
        scratch.mark();
        later.iter().try_for_each(|delivery| delivery.apply_to_scratch(&mut scratch, &store))?;
        node.state().repair.replays.fetch_add(1, Relaxed);
        Some(scratch)
    })
}

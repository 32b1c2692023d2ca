//! The thread that reads the store in order: legs of walks, and the timetable.

use std::sync::mpsc;

use skein_data::{Key, View};
use skein_protocol::Leg;

use super::Store;
use crate::mail::Mail;

/// With this many errands waiting, a leg is dropped. Its delegate asks again, or refuses.
pub(super) const MAX_ERRANDS: usize = 16;

pub(super) enum Errand {
    FindDue { now_ms: u64, most: usize },
    Walk(Leg),
}

pub(super) fn run(store: &Store, errands: &mpsc::Receiver<Errand>) {
    let Store { node, reader, .. } = store;
    for errand in errands {
        let mail = match errand {
            Errand::FindDue { now_ms, most } => reader.due(now_ms, most).map(|due| {
                // The event loop is about to look them up, and should not wait for the disk.
                due.iter().for_each(|due| drop(store.get(&Key::data(due.name.clone()))));
                Mail::Due(due)
            }),
            Errand::Walk(Leg { id, walk, end, now_ms }) => {
                reader.walk(&walk, end, now_ms).map(|walked| Mail::Walked(id, walked))
            }
        };
        node.mailbox.post(mail.unwrap_or_else(|error| node.halt(error)));
    }
}

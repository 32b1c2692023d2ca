//! Writing the log.
//!
//! Handing a save to a thread and getting it back costs two wake-ups, which is more than the rest of a follower's work
//! for a small block. So a loop that has nothing else to do saves by itself, and the thread is for one that has.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use skein_protocol::{Receipt, Save};
use skein_storage::{Error, Log};

use crate::mailbox::Mail;
use crate::node::Node;

const RETRY_WHEN_FULL: Duration = Duration::from_millis(200);

/// A small save takes a whole page, so under light load the files grow far faster than the blocks in them.
const WRITTEN_BETWEEN_CHECKPOINTS_BYTES: u64 = 64 << 20;

pub(crate) struct Saver {
    /// Never contended, since the replica has one save under way at a time.
    pen: Arc<Mutex<Pen>>,
    queue: mpsc::Sender<Save>,
}

struct Pen {
    node: Arc<Node>,
    log: Log,
    /// The log's base, and how much had been written when it last moved or was asked to.
    base: u64,
    written_bytes: u64,
}

impl Saver {
    pub(super) fn start(node: Arc<Node>, log: Log) -> io::Result<Self> {
        let pen = Arc::new(Mutex::new(Pen { node, log, base: 0, written_bytes: 0 }));
        let (queue, saves) = mpsc::channel::<Save>();
        let borrowed = pen.clone();
        let run = move || saves.into_iter().for_each(|save| borrowed.lock().save_when_there_is_room(save));
        thread::Builder::new().name("saver".into()).spawn(run)?;
        Ok(Self { pen, queue })
    }

    /// The receipt comes as mail.
    pub fn save_later(&self, save: Save) {
        self.queue.send(save).expect("the saver outlives the event loop");
    }

    /// Blocks until the save is durable. If the disk is full, the receipt comes as mail instead.
    pub fn save_now(&self, save: Save) -> Option<Receipt> {
        if self.pen.lock().save(&save).is_ok() {
            return Some(save.done());
        }
        self.save_later(save);
        None
    }
}

impl Pen {
    /// Fails only for want of room.
    fn save(&mut self, save: &Save) -> Result<(), Error> {
        let Self { node, log, .. } = self;
        let began_us = node.clock.monotonic_us();
        match log.save(save) {
            Ok(()) => {}
            Err(error @ Error::DiskFull { .. }) => return Err(error),
            Err(error) => node.halt(error),
        }
        let took_us = node.note_if_slow("a save", began_us);
        node.save_us.store((15 * node.save_us.load(Relaxed) + took_us) / 16, Relaxed);

        let trimmed = std::mem::replace(&mut self.base, save.base.index) != save.base.index;
        let due = log.written_bytes() - self.written_bytes > WRITTEN_BETWEEN_CHECKPOINTS_BYTES;
        if trimmed || due {
            self.written_bytes = log.written_bytes();
        }
        if due {
            node.mailbox.post(Mail::CheckpointWanted);
        }
        Ok(())
    }

    /// While this waits the replica acks nothing, so its shard goes on without it, or else refuses.
    fn save_when_there_is_room(&mut self, save: Save) {
        let mut failures = 0_u64;
        while let Err(error) = self.save(&save) {
            if failures.is_multiple_of(50) {
                tracing::error!("{error}");
            }
            failures += 1;
            thread::sleep(RETRY_WHEN_FULL);
        }
        if failures > 0 {
            tracing::info!("the disk has room again");
        }
        self.node.mailbox.post(Mail::Saved(save.done()));
    }
}

//! Gathers the applier's changes into frames for the [`ChangeLog`], while the shard records.

use std::sync::Arc;

use skein_data::Change;
use skein_env::thread::{self, Thread};
use skein_protocol::{Stretch, encode};
use skein_storage::ChangeLog;

/// An applier that never rests writes a frame when it has this much.
const FRAME_BYTES: usize = 128 << 10;

/// The thread that writes frames to disk is woken for this much, or after this long.
const BURST_BYTES: usize = 768 << 10;
const BURST_MS: u64 = 1_000;

/// If the disk is this far behind, the applier waits for it.
const MAX_UNWRITTEN_BYTES: usize = 32 << 20;

pub(crate) struct Recorder {
    /// That thread, once there has been a frame, and the shard's time when it was last woken.
    writer: Option<(Thread, u64)>,
    log: Arc<ChangeLog>,
    /// What the next frame covers so far.
    stretch: Option<Stretch>,
    /// Its changes, and then those of the stretch that is being applied.
    body: Vec<u8>,
    /// A change of the stretch that is being applied is unknown.
    has_gap: bool,
    may_have_frames: bool,
}

impl Recorder {
    pub fn new(log: Arc<ChangeLog>) -> Self {
        Self { log, writer: None, stretch: None, body: Vec::new(), has_gap: false, may_have_frames: true }
    }

    /// Comes before the changes of a stretch. Each ballot begins a new frame, and so do receipts.
    #[inline]
    pub fn begin(&mut self, next: Option<&Stretch>) {
        if self
            .stretch
            .as_ref()
            .zip(next)
            .is_some_and(|(last, next)| (last.ballot, last.has_receipts) != (next.ballot, next.has_receipts))
        {
            self.write();
        }
    }

    pub fn add(&mut self, change: &Change) {
        encode(change, &mut self.body);
    }

    /// Leaves the stretch that is being applied out of the log.
    pub fn leave_gap(&mut self) {
        self.has_gap = true;
    }

    /// Ends a stretch whose changes have all been added. `None` says that the shard does not record.
    #[inline]
    pub fn end(&mut self, stretch: Option<&Stretch>) {
        let has_gap = std::mem::take(&mut self.has_gap);
        let Some(&stretch) = stretch else {
            if std::mem::take(&mut self.may_have_frames) {
                self.forget();
                self.log.clear();
            }
            return;
        };
        if has_gap {
            return self.forget();
        }
        self.may_have_frames = true;
        self.stretch = Some(Stretch { from: self.stretch.unwrap_or(stretch).from, ..stretch });
        if self.body.len() >= FRAME_BYTES {
            self.write();
        }
    }

    /// Writes a frame of the stretches that have ended. None may be under way.
    pub fn write(&mut self) {
        if let Some(stretch) = self.stretch.take() {
            let unwritten_bytes = self.log.append(stretch, &self.body);
            self.writer = self.writer.take().or_else(|| Some((start_writer(self.log.clone())?, 0)));
            match self.writer.as_mut().filter(|_| unwritten_bytes < MAX_UNWRITTEN_BYTES) {
                Some((_, woken_ms))
                    if unwritten_bytes < BURST_BYTES && stretch.now_ms.abs_diff(*woken_ms) < BURST_MS => {}
                Some((thread, woken_ms)) => {
                    *woken_ms = stretch.now_ms;
                    thread.unpark();
                }
                None => self.log.write(),
            }
            self.body.clear();
            self.body.shrink_to(2 * FRAME_BYTES);
        }
    }

    /// Drops what is not written yet, because the next stretch will not follow on it.
    pub fn forget(&mut self) {
        (self.stretch, self.body) = (None, Vec::new());
    }
}

fn start_writer(log: Arc<ChangeLog>) -> Option<Thread> {
    let write = move || loop {
        log.write();
        thread::park();
    };
    thread::Builder::new()
        .name("change-log".into())
        .spawn(write)
        .ok()
        .map(|it: thread::JoinHandle<()>| it.thread().clone())
}

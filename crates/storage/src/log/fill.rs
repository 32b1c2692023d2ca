//! Fills a new segment with blank sectors, in step with the log.
//!
//! Merely reserving a segment's blocks would leave the first write to each with metadata to sync. But replicas
//! under like loads need their next segments together, and if they share a disk and all fill them at full
//! speed, every commit on it stalls. So each byte that is saved pays for a few blank bytes.

use std::sync::Arc;

use skein_env::sync::{Condvar, Mutex};

use super::segment::Segment;
use crate::Error;
use crate::files::BURST_BYTES;

/// Enough to fill a segment twice as large as the current one while three quarters of that are used. So a segment is full in time
/// if it is begun while there is room for half its size.
const FILL_PER_SAVED_BYTE: u64 = 3;
const STEP_BYTES: u64 = 256 << 10;

/// A token bucket: how many blank bytes may be written now. Saves add to it.
#[derive(Clone, Default)]
pub(super) struct PacedFill(Arc<(Mutex<u64>, Condvar)>);

impl PacedFill {
    pub fn pay(&self, saved_bytes: u64) {
        let (paid_bytes, changed) = &*self.0;
        let mut paid_bytes = paid_bytes.lock();
        *paid_bytes = paid_bytes.saturating_add(saved_bytes.saturating_mul(FILL_PER_SAVED_BYTE));
        if *paid_bytes >= STEP_BYTES {
            changed.notify_all();
        }
    }

    pub fn unthrottle(&self) {
        self.pay(u64::MAX);
    }

    /// Grows `segment` to `bytes`, a multiple of 256 KiB.
    pub fn fill(&self, segment: &mut Segment, bytes: u64, salt: u64) -> Result<(), Error> {
        while segment.bytes < bytes {
            let step_bytes = self.spend((bytes - segment.bytes).min(BURST_BYTES as u64));
            segment.erase(segment.bytes..segment.bytes + step_bytes, salt)?;
            segment.bytes += step_bytes;
        }
        Ok(())
    }

    fn spend(&self, most_bytes: u64) -> u64 {
        let (paid_bytes, changed) = &*self.0;
        let mut paid_bytes = paid_bytes.lock();
        changed.wait_while(&mut paid_bytes, |paid_bytes| *paid_bytes < STEP_BYTES);
        let spent_bytes = most_bytes.min(*paid_bytes / STEP_BYTES * STEP_BYTES);
        *paid_bytes -= spent_bytes;
        spent_bytes
    }
}

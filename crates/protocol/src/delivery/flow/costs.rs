//! What a part costs a leader, in bytes of work and of disk.

use std::ops::Deref;

use skein_data::limits::RECORD_COST_BYTES;
use skein_data::{Applied, Verdict};

use crate::delivery::Env;
use crate::{Notice, PreparedPart, TxnId};

/// The assumed cost of a flush, which visits all rows in memory and triggers a checkpoint.
const FLUSH_BYTES: u64 = 256 << 10;

/// What goes into the log is sent and synced by every replica, which costs far more than reading as many bytes.
pub(in crate::delivery) const LOGGING_FACTOR: u64 = 3;

impl<T: Deref<Target = PreparedPart>> PartCosts for T {}

pub(in crate::delivery) trait PartCosts: Deref<Target = PreparedPart> {
    /// The fixed cost of handling the part, before any record is read.
    #[inline]
    fn handling_bytes(&self) -> u64 {
        // A control's rows are only copied here. The mover limits their rate, and waits for the store.
        if self.control().is_some() {
            return self.packed().len() as u64;
        }
        let flush_bytes = if self.flushes() { FLUSH_BYTES } else { 0 };
        let logged_bytes = self.packed().len() as u64 + u64::from(self.announced.others_bytes);
        LOGGING_FACTOR * logged_bytes + self.memory_bytes() + flush_bytes
    }

    /// The cost of a finished run. Its [cost](skein_data::Cost) counts a record only once, however many steps use or output it.
    #[inline]
    fn run_bytes(&self, run: &Applied) -> u64 {
        run.cost.total_bytes().max(run.output_bytes).max(self.steps.len() as u64 * RECORD_COST_BYTES)
    }

    /// The cost of logging the part's verdict.
    #[inline]
    fn logging_bytes(&self, verdict: &Verdict) -> u64 {
        LOGGING_FACTOR * self.logged_bytes(verdict)
    }

    /// The size of the part's verdict in the log. A read of several shards logs none of its outputs.
    #[inline]
    fn logged_bytes(&self, verdict: &Verdict) -> u64 {
        let is_withheld = self.is_cross_shard_read && matches!(verdict, Verdict::Yes(_));
        if is_withheld { 0 } else { verdict.size_bytes() as u64 }
    }

    fn memory_bytes(&self) -> u64 {
        let program_bytes = self.program().map_or(0, |program| program.size_bytes());
        let others_bytes = self.others.as_ref().map_or(0, |others| others.size_bytes());
        (self.packed().len() + size_of_val(&self.steps[..]) + program_bytes + others_bytes) as u64
    }

    /// Whether the part may not take `bytes` on each of the shard's disks, and if so what to tell its delegate.
    fn lacks_room(&self, id: TxnId, bytes: u64, env: &Env) -> Option<Notice> {
        if bytes <= env.cx.settings.limits.cheap_bytes {
            return None;
        }
        let is_allowed = self.is_allowed_when_full();
        let bytes = if is_allowed { self.others_replies_bytes() } else { bytes };
        if env.group.full_disks.small_margin_bytes(env.cx).is_some_and(|margin_bytes| bytes > margin_bytes) {
            Some(Notice::ExceedsMargin(id))
        } else {
            (!is_allowed && env.group.must_stop_growth(env.cx)).then_some(Notice::ShardFull)
        }
    }

    /// What the part and this run of it take in the log and in the store.
    fn disk_bytes(&self, run: &Applied) -> u64 {
        self.packed().len() as u64 + self.reply_bytes(run) + self.others_replies_bytes() + run.written_bytes()
    }

    /// What the verdict of this run takes. It is logged, and is in each checkpoint until its delegate releases it.
    fn reply_bytes(&self, run: &Applied) -> u64 {
        2 * self.logged_bytes(&run.verdict)
    }

    /// The same for the announced verdicts of the other shards. A token saves them once more.
    fn others_replies_bytes(&self) -> u64 {
        match u64::from(self.announced.others_bytes) {
            0 => 0,
            bytes => (2 + u64::from(self.has_token())) * bytes,
        }
    }
}

//! State that the disk threads share with each other and show to operators.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use skein_env::sync::Mutex;
use skein_env::thread::Thread;
use skein_protocol::Delivery;
use skein_seal::Seal;
use skein_storage::ChangeLog;

use crate::activity::Activity;
use crate::reads::{Read, Reads};

/// What the disk threads share with each other, and show to operators.
#[derive(Default)]
pub struct DiskState {
    /// Free space.
    pub space: DiskSpace,
    /// Scrubs and repairs.
    pub repair: RepairState,
    /// How long a save has taken lately.
    pub save_us: AtomicU64,
    /// How many transactions the store has applied since the start.
    pub transactions_applied: AtomicU64,
    pub(crate) reads: Reads,
    /// Set by reads and writes, for the space monitor.
    pub(crate) activity: Activity,
    /// An operator has told it to stop at no verdict mismatch.
    pub forces_all: AtomicBool,
    /// The log's seal, once the threads have started.
    pub seal: OnceLock<Seal>,
    /// The change log, likewise.
    pub changes: OnceLock<Arc<ChangeLog>>,
    /// For how long that keeps changes. The host sets it.
    pub keep_changes_ms: AtomicU64,
    /// The store, if the host serves backups from it.
    pub store: OnceLock<skein_storage::Reader>,
}

impl DiskState {
    /// Makes a read that requests may wait for, so that the space monitor notices if it hangs.
    pub(crate) fn count_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let _read = self.begin_read();
        read()
    }

    /// The same for a read that lasts until the result is dropped.
    pub(crate) fn begin_read(&self) -> Read<'_> {
        self.activity.note();
        self.reads.begin()
    }
}

/// What the space monitor shares with the other threads.
#[derive(Default)]
pub struct DiskSpace {
    /// The disk is down to its reserve.
    pub is_full: AtomicBool,
    /// Most of the shard's disks are. This node then reclaims space too, because it is likely to be next, or may share their disk.
    pub is_shard_full: AtomicBool,
    pub(crate) is_reclaiming: AtomicBool,
    /// How much the log may write between two checkpoints; 0 before the first review.
    pub(crate) log_allowance_bytes: AtomicU64,
    /// How much the disk can spare for the spool.
    pub(crate) spare_bytes: AtomicU64,
    /// The log has found no room.
    pub(crate) write_failed: AtomicBool,
    /// The last snapshot that was copied found no room to be installed.
    pub(crate) install_failed: AtomicBool,
    /// A peer has copied the last checkpoint, and may have found it too old.
    pub(crate) snapshot_sent: AtomicBool,
}

/// What the scrub and repair threads share with the others.
#[derive(Default)]
pub struct RepairState {
    /// What the scrub has read.
    pub scrubbed_bytes: AtomicU64,
    /// The tables that have been written anew.
    pub repaired_tables: AtomicU64,
    /// What peers have sent for them.
    pub fetched_bytes: AtomicU64,
    /// The damaged ranges that no peer supplies, once the repair has stalled.
    pub stalled_ranges: AtomicU64,
    /// How often the backlog has been replayed in memory for a peer.
    pub replays: AtomicU64,
    /// A read has waited for a repair since the last round.
    pub(crate) is_awaited: AtomicBool,
    /// The deliveries that are left, while the applier waits for a repair. It changes nothing until it has taken them back.
    pub(crate) backlog: Mutex<Option<Vec<Delivery>>>,
    pub(crate) thread: OnceLock<Thread>,
}

impl RepairState {
    pub(crate) fn wake(&self) {
        self.thread.get().into_iter().for_each(Thread::unpark);
    }
}

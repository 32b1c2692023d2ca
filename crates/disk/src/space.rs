//! The thread that watches the disk's free space, and has it reclaimed when the disk is [full](skein_storage::Reserve).
//! It also looks whether [reads](crate::reads) are stuck.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_env::thread::park_timeout;
use skein_env::time::{Duration, Instant};
use skein_storage::{Reader, Reserve};

use crate::host::{Event, Host};
use crate::state::DiskSpace;

/// The log writer asks for a review sooner when it writes much.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// The period on a node that has not read or written for this long. The next read or write wakes the thread.
const IDLE_REVIEW_EVERY: Duration = Duration::from_secs(2);

/// Reclaiming goes on for this long after the disk has room again, because the operator is probably still deleting.
const RECLAIM_FOR: Duration = Duration::from_secs(60);

/// While space is being reclaimed, deletes are flushed this often. With no writes at all, an occasional checkpoint
/// still lets expired tokens be dropped.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(1);
const IDLE_CHECKPOINT_EVERY: Duration = Duration::from_secs(60);

/// On a disk with room, a checkpoint is made once writes have stopped for this long, so that an idle shard frees
/// deleted data.
const QUIET_FOR: Duration = Duration::from_secs(10);

pub(super) fn run(node: &Arc<dyn Host>, mut reserve: Reserve, store: &Reader) {
    let DiskSpace { is_full, is_shard_full, is_reclaiming, log_allowance_bytes, write_failed, .. } =
        &node.state().space;
    let (mut full_at, mut checkpoint_at) = (None, Instant::now());
    let (mut unsaved_bytes, mut written_at) = (0, Instant::now());
    let (mut were_stuck, mut had_slack, mut was_depleted) = (false, false, false);
    let mut active_at = Instant::now();
    if let Some(bytes) = reserve.small_margin_bytes() {
        node.post(Event::SmallMargin(bytes));
    }
    if let Some(changes) = node.state().changes.get() {
        changes.set_least_room(reserve.least_change_log_bytes());
    }
    loop {
        let are_stuck = node.state().reads.are_stuck();
        if std::mem::replace(&mut were_stuck, are_stuck) != are_stuck {
            node.post(Event::ReadsStuck(are_stuck));
        }
        let has_failed = write_failed.swap(false, Relaxed) | store.take_write_failure();
        let data_bytes = store.disk_bytes() + store.unsaved_bytes();
        let reclaim_bytes = store.reclaim_bytes();
        // A disk that cannot even be asked will soon fail a save, which says why.
        let full = reserve.review(data_bytes, reclaim_bytes, has_failed).unwrap_or(false);
        if is_full.swap(full, Relaxed) != full {
            node.post(Event::DiskFull(full));
        }
        let has_slack = reserve.has_slack(reclaim_bytes);
        if std::mem::replace(&mut had_slack, has_slack) != has_slack {
            node.post(Event::Slack(has_slack));
        }
        let is_depleted = reserve.is_depleted(reclaim_bytes);
        if std::mem::replace(&mut was_depleted, is_depleted) != is_depleted {
            node.post(Event::Depleted(is_depleted));
        }
        full_at = (full || is_shard_full.load(Relaxed))
            .then(Instant::now)
            .or(full_at)
            .filter(|at| at.elapsed() < RECLAIM_FOR);
        store.set_reclaiming(full_at.is_some());
        is_reclaiming.store(full_at.is_some(), Relaxed);
        log_allowance_bytes.store(reserve.log_allowance_bytes(), Relaxed);
        node.state().space.spare_bytes.store(reserve.change_log_bytes(), Relaxed);
        if let Some(changes) = node.state().changes.get() {
            changes.trim(node.state().keep_changes_ms.load(Relaxed), reserve.change_log_bytes());
        }
        if std::mem::replace(&mut unsaved_bytes, store.unsaved_bytes()) != unsaved_bytes {
            written_at = Instant::now();
        }
        let interval = if unsaved_bytes > 0 { CHECKPOINT_EVERY } else { IDLE_CHECKPOINT_EVERY };
        let is_quiet = written_at.elapsed() >= QUIET_FOR;
        let frees_space = full_at.is_some() || (is_quiet && !keeps_log_for_a_peer(node, store));
        // A peer cannot replace its store by a snapshot that is older than its own checkpoint. An idle shard still logs the
        // time, and the peer's idle checkpoints may each come a block after this node's.
        let is_for_a_peer = is_quiet && node.state().space.snapshot_sent.swap(false, Relaxed);
        if is_for_a_peer || (frees_space && checkpoint_at.elapsed() >= interval) {
            checkpoint_at = Instant::now();
            node.post(Event::CheckpointWanted);
        }
        if node.state().activity.take() || are_stuck || full_at.is_some() {
            active_at = Instant::now();
        }
        if active_at.elapsed() < IDLE_REVIEW_EVERY {
            park_timeout(REVIEW_EVERY);
        } else {
            node.state().activity.wait(IDLE_REVIEW_EVERY);
        }
    }
}

/// Whether the log is being retained for a lagging peer. It is retained for a limited number of checkpoints, so
/// needless ones would force that peer to copy a snapshot.
fn keeps_log_for_a_peer(node: &Arc<dyn Host>, store: &Reader) -> bool {
    let checkpointed = store.checkpointed();
    node.status().is_none_or(|status| status.log_base_index < checkpointed)
}

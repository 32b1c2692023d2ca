//! Deletes quarantined copies, once the node is sure to have all that they held.
//!
//! That takes three things. It has caught up with its peers, in the same history of the shard that those copies belong
//! to. A durable checkpoint covers the log that it had by then. And the whole store has been read back against its checksums.
//! A copy that shows a commit which that checkpoint lacks is left to the operator.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use skein_env::thread::sleep;
use skein_protocol::{Index, Origin, Role};
use skein_storage::{DataDir, Error, ORIGIN_NOTE, Quarantined, Reader};

use super::snapshot::BYTES_PER_S;
use crate::host::{Event, Host};

const ROUND: Duration = Duration::from_millis(200);
/// Once that is done, only an unsafe recovery makes more work.
const SETTLED_ROUND: Duration = Duration::from_secs(2);
/// A copy that is quarantined before its origin has been noted is never deleted, so a node that starts looks often.
const FIRST_ROUNDS: Duration = Duration::from_millis(10);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub(super) fn run(node: &Arc<dyn Host>, dir: &DataDir, reader: &Reader) {
    let mut settled = None;
    loop {
        // An operator may give a running node a new origin.
        if let Some((origin, _)) = caught_up(node).filter(|&(origin, _)| settled != Some(origin)) {
            match settle(node, dir, reader, origin) {
                Ok(()) => settled = Some(origin),
                Err(error) => {
                    tracing::warn!("cannot clean up its quarantine folder yet: {error}");
                    sleep(PAUSE_AFTER_FAILURE);
                }
            }
        }
        sleep(if settled.is_none() { FIRST_ROUNDS } else { SETTLED_ROUND });
    }
}

/// The node's origin and the end of its log, unless it is recovering.
fn caught_up(node: &Arc<dyn Host>) -> Option<(Origin, Index)> {
    let status = node.status().filter(|status| status.role != Role::Recovering)?;
    Some((status.origin?, status.log_index))
}

fn settle(node: &Arc<dyn Host>, dir: &DataDir, reader: &Reader, origin: Origin) -> Result<(), Error> {
    if !has_copies_to_release(dir, origin)? {
        return Ok(());
    }
    // A new leader may cut the log short, but only by blocks that were never committed.
    let mut goal = Index::MAX;
    while reader.checkpointed() < goal {
        match caught_up(node) {
            Some((now, _)) if now != origin => return Ok(()),
            Some((_, log_index)) => goal = goal.min(log_index),
            None => {}
        }
        node.post(Event::CheckpointWanted);
        sleep(ROUND);
    }
    // What this finds is repaired, and then it is done again.
    let checkpoint = reader.export(io::sink(), Default::default(), BYTES_PER_S)?;
    dir.quarantine().release(&checkpoint.history)?;
    tracing::info!("has a verified copy from its peers, and has cleaned up its quarantine folder");
    Ok(())
}

/// A shard with a new origin may have lost commits that a quarantined copy has, so those are left to the operator. So is a
/// copy of another origin or shard that was moved into the folder since the note was written.
fn has_copies_to_release(dir: &DataDir, origin: Origin) -> Result<bool, Error> {
    let (quarantine, note) = (dir.quarantine(), origin.to_string());
    quarantine.empty_trash()?;
    let is_stranger = |copy: &Quarantined| {
        !copy.is_kept
            && (copy.is_of_other_shard(dir.shard()) || copy.origin().is_some_and(|its| its != origin))
    };
    if dir.note(ORIGIN_NOTE).as_ref() != Some(&note) || quarantine.copies()?.iter().any(is_stranger) {
        quarantine.keep_all()?;
        dir.keep_note(ORIGIN_NOTE, &note)?;
    }
    Ok(quarantine.copies()?.iter().any(|copy| !copy.is_kept))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use skein_env::fs;
    use skein_env::sim::Disk;
    use skein_protocol::{HardState, Position, Save};

    use super::*;

    const OLD: Origin = Origin::MIN;
    const NEW: Origin = Origin::MAX;

    /// Quarantines what the node has, and gives it a log of this origin.
    fn rebuild(dir: &DataDir, origin: Origin) {
        dir.mark_damaged().unwrap();
        let (hard, start) = (HardState { origin: Some(origin), ..HardState::default() }, Position::default());
        dir.load(0, drop).unwrap().log.save(&Save::new(hard, start, start, Vec::new(), true)).unwrap();
    }

    /// A node that serves under the origin `NEW`, and keeps a copy of the origin `OLD`.
    fn reinitialized(root: &str) -> DataDir {
        Disk::new(root, 0).mount();
        let dir = DataDir::open(&Path::new(root).join("data"), "c", 0, "n").unwrap();
        for origin in [OLD, NEW] {
            rebuild(&dir, origin);
            assert!(!has_copies_to_release(&dir, origin).unwrap());
        }
        dir
    }

    #[test]
    fn a_copy_of_the_same_origin_is_released() {
        let dir = reinitialized("/same");
        rebuild(&dir, NEW);
        assert!(has_copies_to_release(&dir, NEW).unwrap());
    }

    #[test]
    fn a_restored_copy_that_is_too_damaged_to_name_its_origin_is_kept() {
        let dir = reinitialized("/restored");
        fs::rename("/restored/data/quarantine/1.keep", "/restored/data/restore").unwrap();
        fs::remove_file("/restored/data/restore/log/segments").unwrap();
        assert!(matches!(dir.load(0, drop), Err(Error::Corrupt { .. })));
        rebuild(&dir, NEW);
        assert!(!has_copies_to_release(&dir, NEW).unwrap());
    }

    /// The shards of a cluster mostly have the same origin.
    #[test]
    fn a_copy_of_another_shard_that_was_moved_in_by_hand_is_kept() {
        for part in ["log", "store"] {
            let root = format!("/other-{part}");
            let dir = reinitialized(&root);
            let other = DataDir::open(&Path::new(&root).join("other"), "c", 1, "m").unwrap();
            rebuild(&other, NEW);
            fs::remove_dir_all(format!("{root}/data/{part}")).unwrap();
            fs::rename(format!("{root}/other/{part}"), format!("{root}/data/{part}")).unwrap();
            rebuild(&dir, NEW);
            assert!(!has_copies_to_release(&dir, NEW).unwrap());
        }
    }

    #[test]
    fn a_copy_of_another_origin_that_was_moved_in_by_hand_is_kept() {
        let dir = reinitialized("/moved");
        for part in ["log", "store"] {
            fs::remove_dir_all(format!("/moved/data/{part}")).unwrap();
            fs::rename(format!("/moved/data/quarantine/1.keep/{part}"), format!("/moved/data/{part}"))
                .unwrap();
        }
        fs::remove_dir("/moved/data/quarantine/1.keep").unwrap();
        rebuild(&dir, NEW);
        assert!(!has_copies_to_release(&dir, NEW).unwrap());
    }
}

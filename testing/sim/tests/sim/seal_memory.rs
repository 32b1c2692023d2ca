//! What a seal fits, with the real log and the real file, but no cluster.

use std::path::Path;

use skein_env::sim::Disk;
use skein_protocol::{Epoch, HardState, Position, Save};
use skein_seal::Seal;
use skein_storage::DataDir;

use crate::cluster::{TestResult, ensure};

const EPOCH: Option<Epoch> = Some(Epoch { generation: 1, number: 2, tiebreak: 3 });

/// Starts on the folder, saves this often, and returns the epoch that it has resumed with.
fn run(folder: &str, seal: &Seal, saves: usize) -> TestResult<Option<Epoch>> {
    let mut loaded = DataDir::open(Path::new(folder), "cluster", 0, "node")?.load(0, drop)?;
    let resumed = loaded.log.attach_seal(seal.clone(), &loaded.stored);
    let (hard, start) = (HardState { complete: true, ..HardState::default() }, Position::default());
    (0..saves).try_for_each(|_| loaded.log.save(&Save::new(hard, start, start, Vec::new(), false)))?;
    Ok(resumed)
}

#[test]
fn another_log_with_as_many_saves_does_not_fit() -> TestResult {
    Disk::new("/stamps", 0).mount();
    let seal = Seal::default();
    run("/stamps/other", &Seal::default(), 3)?;
    run("/stamps/own", &seal, 3)?;
    seal.set(EPOCH);
    ensure(run("/stamps/own", &seal, 0)? == EPOCH, "that its own log does not fit")?;
    ensure(run("/stamps/other", &seal, 0)?.is_none(), "that the other fits")?;
    ensure(run("/stamps/own", &seal, 0)?.is_none(), "that the seal has outlasted another start")
}

#[test]
fn of_the_disks_before_and_after_a_save_only_the_first_to_start_resumes() -> TestResult {
    for [first, second] in [[1, 2], [2, 1]] {
        let seal = Seal::default();
        seal.check(1, true);
        seal.set(EPOCH);
        seal.begin_save(2);
        let resumed = [first, second].map(|stamp| seal.check(stamp, true));
        ensure(resumed == [EPOCH, None], resumed)?;
    }
    Ok(())
}

#[test]
fn a_disk_that_is_not_complete_does_not_fit() -> TestResult {
    let seal = Seal::default();
    seal.check(1, true);
    seal.set(EPOCH);
    ensure(seal.check(1, false).is_none(), "that it fits")
}

#[cfg(target_os = "linux")]
mod files {
    use std::fs;

    use tempfile::TempDir;

    use super::*;

    /// A folder of seals and a data folder, and a process that has set its seal.
    fn sealed() -> TestResult<(TempDir, TempDir, Seal)> {
        let (seals, data) = (TempDir::new_in("/dev/shm")?, TempDir::new()?);
        let seal = Seal::open(seals.path(), "cluster", "node", data.path())?;
        seal.check(1, true);
        seal.set(EPOCH);
        Ok((seals, data, seal))
    }

    fn start(seals: &Path, data: &Path) -> TestResult<Option<Epoch>> {
        Ok(Seal::open(seals, "cluster", "node", data)?.check(1, true))
    }

    #[test]
    fn one_process_at_a_time_has_the_seal() -> TestResult {
        let (seals, data, first) = sealed()?;
        ensure(start(seals.path(), data.path()).is_err(), "two processes with one seal")?;
        drop(first);
        ensure(start(seals.path(), data.path())? == EPOCH, "that the next does not resume")
    }

    #[test]
    fn a_copy_of_the_seal_is_void() -> TestResult {
        let ((seals, data, _), elsewhere) = (sealed()?, TempDir::new_in("/dev/shm")?);
        let [from, to] = [&seals, &elsewhere].map(|it| skein_seal::path_in(it.path(), "cluster", "node"));
        fs::copy(from, to)?;
        ensure(start(elsewhere.path(), data.path())?.is_none(), "that it counts")
    }

    #[test]
    fn a_backup_that_is_written_over_the_seal_is_void() -> TestResult {
        let (seals, data, process) = sealed()?;
        let path = skein_seal::path_in(seals.path(), "cluster", "node");
        let backup = fs::read(&path)?;
        // Longer than a tick of the file system's clock.
        std::thread::sleep(std::time::Duration::from_millis(20));
        process.begin_save(2);
        process.end_save(2);
        ensure(process.outlives_process(), "that a save voids it")?;
        fs::write(&path, backup)?;
        ensure(!process.outlives_process(), "that its process counts on it")?;
        drop(process);
        ensure(start(seals.path(), data.path())?.is_none(), "that it counts")
    }

    #[test]
    fn another_folder_voids_the_seal() -> TestResult {
        let ((seals, data, _), copy) = (sealed()?, TempDir::new()?);
        let resumed = [start(seals.path(), copy.path())?, start(seals.path(), data.path())?];
        ensure(resumed == [None, None], resumed)
    }
}

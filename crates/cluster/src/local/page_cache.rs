//! Making a node's files cold, or keeping most of them so.

use std::collections::HashMap;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use super::LocalCluster;
use crate::Error;
use crate::error::Context;

const SWEEP_EVERY: Duration = Duration::from_millis(250);

impl LocalCluster {
    /// Keeps each node's tables to about `most_bytes` of the page cache, for as long as `goes_on` says so after waiting the time it is given.
    ///
    /// All are dropped at first, and then in turn, each once for every `most_bytes` that the node reads from its disk or writes to it. That is
    /// harsher than the kernel's own choice, which would keep hot pages. Only Linux can.
    pub fn bound_page_cache(&self, most_bytes: u64, goes_on: impl Fn(Duration) -> bool) -> Result<(), Error> {
        let mut swept = HashMap::new();
        loop {
            for (_, node) in self.config().nodes() {
                let Some(pid) = self.pid(&node.id) else { continue };
                // A node that is starting or ending may have neither.
                let (folder, now) = (self.data_dir(&node.id).join("store"), disk_bytes_of(pid));
                let Ok(files) = fs::read_dir(&folder) else { continue };
                let since = now.and_then(|now| Some(swept.insert(pid, now)?..now));
                let is_due =
                    |path: &Path| since.clone().is_none_or(|since| has_turn(path, since, most_bytes));
                for file in
                    files.flatten().map(|file| file.path()).filter(|path| is_due(path)).flat_map(File::open)
                {
                    evict(&file).while_trying_to("drop the cached pages of", &folder)?;
                }
            }
            if !goes_on(SWEEP_EVERY) {
                return Ok(());
            }
        }
    }

    /// Drops the data of node `id`, which must be stopped, from the page cache, as a reboot would. Only Linux can.
    pub fn drop_page_cache(&self, id: &str) -> Result<(), Error> {
        let data = self.data_dir(id);
        evict_all(&data).while_trying_to("drop the cached pages of", &data)
    }
}

/// How much the process has read from disks and written to them.
fn disk_bytes_of(pid: u32) -> Option<u64> {
    let counts = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    let count = |name| counts.lines().find_map(|line| line.strip_prefix(name))?.parse::<u64>().ok();
    Some(count("read_bytes: ")? + count("write_bytes: ")?)
}

/// Whether the file is to be dropped while its node's count of bytes goes through this range.
fn has_turn(path: &Path, bytes: Range<u64>, period: u64) -> bool {
    let (mut hasher, period) = (DefaultHasher::new(), period.max(1));
    path.hash(&mut hasher);
    let phase = hasher.finish() % period;
    (bytes.start + phase) / period < (bytes.end + phase) / period
}

fn evict_all(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    if metadata.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| evict_all(&entry?.path()))
    } else if metadata.is_file() {
        // The kernel keeps dirty pages.
        File::open(path).and_then(|file| file.sync_data().and_then(|()| evict(&file)))
    } else {
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn evict(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

#[cfg(not(target_os = "linux"))]
fn evict(_: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[test]
fn each_file_has_one_turn_in_a_period_and_the_turns_are_spread() {
    let mut in_step = [0; 10];
    for path in (0..1_000).map(|number| format!("{number}.table")) {
        let has_turn = |&step: &u64| has_turn(path.as_ref(), 777 + 100 * step..877 + 100 * step, 1_000);
        let [step] = Vec::from_iter((0..10).filter(has_turn))[..] else { panic!("{path}") };
        in_step[step as usize] += 1;
    }
    assert!(in_step.iter().all(|turns| (50..150).contains(turns)), "{in_step:?}");
}

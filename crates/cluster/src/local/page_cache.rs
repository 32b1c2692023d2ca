//! Making a node's files cold.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::LocalCluster;
use crate::Error;
use crate::error::Context;

impl LocalCluster {
    /// Drops the data of node `id`, which must be stopped, from the page cache, as a reboot would. Only Linux can.
    pub fn drop_page_cache(&self, id: &str) -> Result<(), Error> {
        let data = self.data_dir(id);
        evict_all(&data).while_trying_to("drop the cached pages of", &data)
    }
}

fn evict_all(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    if metadata.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| evict_all(&entry?.path()))
    } else if metadata.is_file() {
        evict(&File::open(path)?)
    } else {
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn evict(file: &File) -> io::Result<()> {
    // The kernel keeps dirty pages.
    file.sync_data()?;
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

#[cfg(not(target_os = "linux"))]
fn evict(_: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

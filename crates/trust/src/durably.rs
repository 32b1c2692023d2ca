//! Changes to an operator's files that have reached the disk when they return.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

fn sync_parent(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

/// Makes a folder, and any that are missing above it, with this mode.
pub fn create_dirs(dir: &Path, mode: u32) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let missing = Vec::from_iter(dir.ancestors().take_while(|it| !it.exists()));
    DirBuilder::new().recursive(true).mode(mode).create(&dir)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// Gives a file another name.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).and_then(|()| sync_parent(to))
}

/// Deletes a file.
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path).and_then(|()| sync_parent(path))
}

/// Replaces a file that has no secrets, atomically. Its writers must take turns.
pub fn write(path: &Path, text: &str) -> io::Result<()> {
    write_through(&path.with_extension("draft"), path, text, 0o666)
}

/// The same with this mode, by way of the file `draft`.
pub fn write_through(draft: &Path, path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(true).mode(mode).open(draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    rename(draft, path)
}

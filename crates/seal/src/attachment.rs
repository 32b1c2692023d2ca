//! What tells a file from a copy of it, and from itself after its volume has been attached anew.

use std::fs::{self, Metadata};
use std::hash::{Hash, Hasher};
use std::os::unix::fs::MetadataExt;

use rustix::fs::{Dev, major, minor};
use xxhash_rust::xxh3::Xxh3;

/// A hash of the file's device, inode and birth time, and of `context`.
pub(crate) fn identify(file: &Metadata, context: impl Hash) -> u64 {
    let mut hasher = Xxh3::new();
    (file.dev(), file.ino(), file.created().ok(), context).hash(&mut hasher);
    hasher.finish()
}

/// The number that Linux gives a disk whenever it is attached. File systems without a block device of their own have none.
pub(crate) fn disk_sequence(file: &Metadata) -> Option<String> {
    let device = format!("/sys/dev/block/{}:{}", major(file.dev() as Dev), minor(file.dev() as Dev));
    // A partition's is in the folder of its disk.
    ["diskseq", "../diskseq"].iter().find_map(|name| fs::read_to_string(format!("{device}/{name}")).ok())
}

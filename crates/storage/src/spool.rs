//! The **spool**: blocks that have left the log, and that a peer will need once it has copied a snapshot.
//!
//! Its file has no name, so nothing of it outlasts the process. Nobody depends on it: without it the peer copies another snapshot.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use skein_env::fs::{self, File};
use skein_format::{Block, Index};
use xxhash_rust::xxh3::xxh3_64;

use crate::compression::{self, Buffer, TightPacker};
use crate::error::{At, Error};
use crate::files;

/// Consecutive blocks in a file. Dropping it frees that.
pub struct Spool {
    path: PathBuf,
    file: File,
    packer: TightPacker,
    chunks: Vec<Chunk>,
}

/// The blocks of one [`append`](Spool::append).
struct Chunk {
    after: Index,
    last: Index,
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Spool {
    pub(crate) fn create(folder: &Path) -> Result<Self, Error> {
        let path = folder.join("spool");
        let file = File::options().read(true).write(true).create(true).open(&path).at(&path)?;
        fs::remove_file(&path).at(&path)?;
        Ok(Self { path, file, packer: TightPacker::default(), chunks: Vec::new() })
    }

    /// The room that it takes.
    pub fn bytes(&self) -> u64 {
        self.chunks.last().map_or(0, |chunk| chunk.offset + chunk.bytes as u64)
    }

    /// Adds the blocks that follow `after`, which is not before any that it has.
    pub fn append(&mut self, after: Index, blocks: &[Block]) -> Result<(), Error> {
        let packed = self.packer.pack(&postcard::to_stdvec(blocks).expect("plain data can be encoded"));
        let (last, offset) = (after + blocks.len() as u64, self.bytes());
        // Left to the system, it would write much at once, and the log's saves would wait behind that.
        self.file.write_all_at(&packed, offset).and_then(|()| self.file.sync_data()).at(&self.path)?;
        self.file.evict();
        self.chunks.push(Chunk { after, last, offset, bytes: packed.len(), checksum: xxh3_64(&packed) });
        Ok(())
    }

    /// The blocks that follow `after`, up to the end of those that were appended with them. `None` if it lacks them or cannot read them.
    pub fn blocks_after(&self, after: Index) -> Option<Vec<Block>> {
        let chunk = self.chunks.get(self.chunks.partition_point(|chunk| chunk.last <= after))?;
        let (skipped, mut packed) = (after.checked_sub(chunk.after)?, vec![0; chunk.bytes]);
        self.file
            .read_exact_at(&mut packed, chunk.offset)
            .ok()
            .filter(|()| xxh3_64(&packed) == chunk.checksum)?;
        let mut blocks: Vec<Block> =
            postcard::from_bytes(compression::unpack(&packed, &mut Buffer::new())?).ok()?;
        Some(blocks.split_off(skipped as usize))
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        drop(files::shrink(&self.file, self.bytes()));
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn blocks(indexes: impl Iterator<Item = u8>) -> Vec<Block> {
        indexes.map(|index| Block { ballot: Default::default(), payload: vec![index; 99].into() }).collect()
    }

    #[test]
    fn it_gives_back_only_intact_blocks_that_follow_the_place_asked_for() {
        let folder = TempDir::new().unwrap();
        let mut spool = Spool::create(folder.path()).unwrap();
        for (after, last) in [(2, 5), (5, 6), (8, 9)] {
            spool.append(after.into(), &blocks(after + 1..=last)).unwrap();
        }
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
        for (after, last) in [(2, 5), (4, 5), (5, 6), (8, 9)] {
            assert_eq!(spool.blocks_after(after.into()), Some(blocks(after + 1..=last)));
        }
        assert_eq!([1, 6, 7, 9].map(|after| spool.blocks_after(after)), [None, None, None, None]);
        for offset in 0..spool.chunks[0].bytes as u64 {
            let mut byte = [0];
            spool.file.read_exact_at(&mut byte, offset).unwrap();
            spool.file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
            assert_eq!(spool.blocks_after(2), None);
            spool.file.write_all_at(&byte, offset).unwrap();
        }
    }
}

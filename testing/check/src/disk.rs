//! What happens to real disks, done to the data folder of a stopped node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fastrand::Rng;
use walkdir::WalkDir;

/// Makes `to` a copy of the folder `from`, in place of whatever was there.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Moves the folder `from` to `to`, in place of whatever was there.
pub fn move_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    fs::remove_dir_all(to)?;
    fs::rename(from, to)
}

/// Every file under `dir` that is not empty, in order of name.
pub fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(dir).sort_by_file_name() {
        let entry = entry?;
        if entry.file_type().is_file() && entry.metadata()?.len() > 0 {
            files.push(entry.into_path());
        }
    }
    Ok(files)
}

/// Flips one bit of a file, and returns the offset of its byte. The blank sectors at the end of a segment, which have only
/// zeros before their checksums, are spared, as damage there would mostly test nothing.
pub fn flip_bit(path: &Path, rng: &mut Rng) -> io::Result<usize> {
    let bytes = fs::read(path)?;
    let is_data = |(at, &byte): (usize, &u8)| byte != 0 && at % 512 < 504;
    let offset = rng.usize(..=bytes.iter().enumerate().rposition(is_data).unwrap_or(0));
    flip_bit_at(path, offset, rng.u8(..8)).map(|()| offset)
}

/// The same, but in a table it spoils that byte's parity too, so that only a peer can repair it. Returns the offsets.
pub fn flip_beyond_parity(path: &Path, rng: &mut Rng) -> io::Result<Vec<usize>> {
    let bytes = fs::read(path)?;
    let offset = flip_bit(path, rng)?;
    let counterpart = skein_storage::parity_counterpart(&bytes, offset);
    counterpart.into_iter().try_for_each(|at| flip_bit_at(path, at, rng.u8(..8)))?;
    Ok([offset].into_iter().chain(counterpart).collect())
}

/// Flips a given bit of the byte at `offset`.
pub fn flip_bit_at(path: &Path, offset: usize, bit: u8) -> io::Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset as u64)?;
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset as u64)
}

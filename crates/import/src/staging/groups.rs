//! Finds the records that have the same name, among more than fit in memory, by hash partitioning.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_128;

const MAX_IN_MEMORY: usize = if cfg!(test) { 100 } else { 1 << 18 };
const PARTITION_BITS: u32 = 5;

/// A hash of a name, and `N` numbers about it.
pub(super) type Record<const N: usize> = (u128, [u64; N]);

pub(super) struct Groups<'a, const N: usize> {
    temp_dir: &'a Path,
    /// How many of the lowest bits are the same in all its hashes.
    shared_bits: u32,
    in_memory: Vec<Record<N>>,
    partitions: Vec<BufWriter<File>>,
}

impl<'a, const N: usize> Groups<'a, N> {
    pub fn new(temp_dir: &'a Path) -> Self {
        Self { temp_dir, shared_bits: 0, in_memory: Vec::new(), partitions: Vec::new() }
    }

    pub fn add(&mut self, name: &[u8], numbers: [u64; N]) -> io::Result<()> {
        self.push((xxh3_128(name), numbers))
    }

    pub fn push(&mut self, record: Record<N>) -> io::Result<()> {
        self.in_memory.push(record);
        if self.in_memory.len() >= MAX_IN_MEMORY && self.shared_bits < 40 { self.spill() } else { Ok(()) }
    }

    fn spill(&mut self) -> io::Result<()> {
        while self.partitions.len() < 1 << PARTITION_BITS {
            self.partitions.push(BufWriter::new(tempfile::tempfile_in(self.temp_dir)?));
        }
        for (hash, numbers) in self.in_memory.drain(..) {
            let partition = &mut self.partitions[(hash >> self.shared_bits) as usize % (1 << PARTITION_BITS)];
            partition.write_all(&hash.to_le_bytes())?;
            partition.write_all(numbers.map(u64::to_le_bytes).as_flattened())?;
        }
        Ok(())
    }

    pub fn clear(&mut self) {
        self.in_memory.clear();
        self.partitions.clear();
    }

    /// Gives `take` the records of each name, sorted by their numbers, and forgets them.
    pub fn drain(&mut self, take: &mut impl FnMut(&[Record<N>]) -> io::Result<()>) -> io::Result<()> {
        if !self.partitions.is_empty() {
            self.spill()?;
        }
        self.in_memory.sort_unstable();
        self.in_memory.chunk_by(|one, next| one.0 == next.0).try_for_each(&mut *take)?;
        self.in_memory.clear();
        for partition in self.partitions.drain(..) {
            let mut file = BufReader::new(partition.into_inner()?);
            let mut part =
                Self { shared_bits: self.shared_bits + PARTITION_BITS, ..Self::new(self.temp_dir) };
            let (mut hash, mut numbers) = ([0; 16], [[0; 8]; N]);
            file.rewind()?;
            while !file.fill_buf()?.is_empty() {
                file.read_exact(&mut hash)?;
                file.read_exact(numbers.as_flattened_mut())?;
                part.push((u128::from_le_bytes(hash), numbers.map(u64::from_le_bytes)))?;
            }
            part.drain(take)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_one_name_meet_however_often_they_are_partitioned() {
        let temp_dir = std::env::temp_dir();
        let mut groups = Groups::new(&temp_dir);
        for names in [10, 1_000, 5_000] {
            (0..2 * names).for_each(|n: u64| groups.add(&(n % names).to_le_bytes(), [n]).unwrap());
            let mut found = Vec::new();
            let mut note = |group: &[Record<1>]| {
                found.push(Vec::from_iter(group.iter().map(|(_, [n])| *n)));
                Ok(())
            };
            groups.drain(&mut note).unwrap();
            found.sort();
            assert_eq!(found, Vec::from_iter((0..names).map(|n| vec![n, n + names])));
        }
    }
}

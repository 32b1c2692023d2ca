//! The two files that hold the source's keys: one of entries, and one of the pieces of large collections.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skein_rdb::Element;

use super::entry::Entry;

/// An entry or a piece begins with a byte that says whether it has been removed, and four bytes of length.
const HEADER_BYTES: usize = 5;
const BUFFER_BYTES: usize = 256 << 10;

pub(crate) struct Spool {
    entries: Frames,
    pieces: Frames,
    /// In the entries that have been added.
    pub elements: u64,
}

struct Frames {
    file: BufWriter<File>,
    length: u64,
}

impl Frames {
    fn new(temp_dir: &Path) -> io::Result<Self> {
        Ok(Self { file: BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile_in(temp_dir)?), length: 0 })
    }

    fn append(&mut self, value: &impl Serialize) -> io::Result<Range<u64>> {
        let (start, bytes) = (self.length, postcard::to_stdvec(value).map_err(io::Error::other)?);
        self.file.write_all(&[0])?;
        self.file.write_all(&(bytes.len() as u32).to_le_bytes())?;
        self.file.write_all(&bytes)?;
        self.length += (HEADER_BYTES + bytes.len()) as u64;
        Ok(start..self.length)
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}

impl Spool {
    pub(super) fn new(temp_dir: &Path) -> io::Result<Self> {
        Ok(Self { entries: Frames::new(temp_dir)?, pieces: Frames::new(temp_dir)?, elements: 0 })
    }

    pub(super) fn add_piece(&mut self, piece: &[Element]) -> io::Result<Range<u64>> {
        self.pieces.append(&piece)
    }

    pub(super) fn add_entry(&mut self, entry: &Entry) -> io::Result<()> {
        self.elements += entry.count;
        self.entries.append(entry).map(drop)
    }

    /// The offset that the next entry will get.
    pub(super) fn next_offset(&self) -> u64 {
        self.entries.length
    }

    /// Must come between the last addition and the first reading.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        self.entries.file.flush().and_then(|()| self.pieces.file.flush())
    }

    /// Hides the entry at `offset` from later readings.
    pub fn remove(&self, offset: u64) -> io::Result<()> {
        self.entries.file.get_ref().write_all_at(&[1], offset)
    }

    /// The entries from the one at `offset` on. Only one reading may be under way at a time.
    pub fn entries_from(&self, mut offset: u64) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
        let (mut file, mut bytes) = (BufReader::new(self.entries.file.get_ref()), Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        let mut next = move || {
            while !file.fill_buf()?.is_empty() {
                let (mut header, start) = ([0; HEADER_BYTES], offset);
                file.read_exact(&mut header)?;
                let [is_removed, length @ ..] = header;
                bytes.resize(u32::from_le_bytes(length) as usize, 0);
                file.read_exact(&mut bytes)?;
                offset += (HEADER_BYTES + bytes.len()) as u64;
                if is_removed == 0 {
                    let mut entry: Entry = decode(&bytes)?;
                    entry.offset = start;
                    return Ok(Some(entry));
                }
            }
            Ok(None)
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    pub fn piece(&self, entry: &Entry, number: usize) -> io::Result<Vec<Element>> {
        let Some(place) = entry.earlier_pieces.get(number) else { return Ok(entry.last_piece.clone()) };
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.pieces.file.get_ref().read_exact_at(&mut bytes, place.start)?;
        decode(&bytes[HEADER_BYTES..])
    }
}

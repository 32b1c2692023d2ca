//! Keys and records as bytes. This is a stored format.

use std::path::Path;

use skein_data::{Key, Record, slot_of};
use smallvec::SmallVec;

use crate::Error;

/// Stands for "no record", in memory and on disk. No record's encoding is empty.
pub(super) const ABSENT: &[u8] = &[];

/// A key as tables sort it: by slot, so that a slot can be scanned or moved, and then by name. Each space
/// has runs of its own.
pub(super) fn table_key(slot: u16, name: &[u8]) -> SmallVec<[u8; 128]> {
    let mut bytes = SmallVec::from_slice(&slot.to_be_bytes());
    bytes.extend_from_slice(name);
    bytes
}

/// A key, ready to be looked for in many tables.
pub(super) struct Probe {
    pub key: SmallVec<[u8; 128]>,
    pub filter_hash: u64,
}

impl Probe {
    pub fn new(key: &Key) -> Self {
        let key = table_key(slot_of(&key.name), &key.name);
        Self { filter_hash: lsm_tree::table::filter::standard_bloom::Builder::get_hash(&key), key }
    }
}

/// Appends a record to `bytes`. The deadline comes first, so that a merge need decode nothing else.
pub(super) fn encode_record(record: &Record, bytes: &mut Vec<u8>) {
    let Record { value, version, deadline_ms } = record;
    postcard::to_io(&(deadline_ms, version, value), bytes).expect("a record can be encoded");
}

pub(super) fn decode_record(bytes: &[u8], folder: &Path) -> Result<Option<Record>, Error> {
    if bytes == ABSENT {
        return Ok(None);
    }
    let (deadline_ms, version, value) =
        postcard::from_bytes(bytes).map_err(|_| Error::corrupt(folder, "a record makes no sense"))?;
    Ok(Some(Record { value, version, deadline_ms }))
}

/// An encoded record's deadline, or the end of time if it has none.
pub(super) fn deadline_ms(bytes: &[u8]) -> u64 {
    postcard::from_bytes::<Option<u64>>(bytes).ok().flatten().unwrap_or(u64::MAX)
}

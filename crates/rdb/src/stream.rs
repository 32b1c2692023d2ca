//! Streams. A node is the id of its first entry, and a listpack: a header with field names, and entries that may share them.

use std::io::Read;

use skein_data::{Blob, GroupContents, StreamContents, StreamCounters, StreamId, parse_integer};

use crate::decoder::Decoder;
use crate::element::{Element, MAX_ENTRY_FIELDS, ValueSink};
use crate::error::{Error, Result};
use crate::foreign;
use crate::groups::put_group;
use crate::output::{ListpackWriter, put_number, put_string};
use crate::packed::{Entries, MAX_PACKED_BYTES, Packing};

/// The first type code with all counters.
pub(crate) const STREAM: u8 = 19;
const IS_DELETED: u64 = 1;
const SHARES_NAMES: u64 = 2;
/// As in Redis, by default.
const ENTRIES_PER_NODE: usize = 100;
const DAMAGED: Error = Error::Corrupt("a stream is damaged");

impl<R: Read, S: ValueSink> Decoder<'_, R, S> {
    pub fn stream(&mut self, code: u8) -> Result<()> {
        let mut first_id = None;
        let length =
            (0..self.input.number()?).map(|_| self.stream_node(&mut first_id)).sum::<Result<u64>>()?;
        let (_length, last_id) = (self.input.number()?, self.stream_id()?);
        let mut counters = StreamCounters { last_id, max_deleted_id: StreamId::MIN, entries_added: length };
        if code >= STREAM {
            let _first_id = self.stream_id()?;
            counters.max_deleted_id = self.stream_id()?.min(last_id);
            counters.entries_added = self.input.number()?.max(length);
        }
        let entries_up_to = |id| match first_id {
            Some(first_id) if id != last_id => (id <= first_id).then_some(u64::from(id == first_id)),
            _ => Some(length),
        };
        (0..self.input.number()?).try_for_each(|_| self.consumer_group(code, entries_up_to))?;
        foreign::skip_producers(&mut self.input, code)?;
        self.emit(Some(Element::of_counters(counters)))
    }

    fn stream_id(&mut self) -> Result<StreamId> {
        Ok(StreamId { ms: self.input.number()?, sequence: self.input.number()? })
    }

    /// Returns the number of its entries.
    fn stream_node(&mut self, first_id: &mut Option<StreamId>) -> Result<u64> {
        let first =
            self.string(16)?.and_then(|id| id.try_into().ok()).map(u128::from_be_bytes).ok_or(DAMAGED)?;
        let Some(bytes) = self.string(MAX_PACKED_BYTES)? else { return self.emit(None).map(|()| 0) };
        let (packed, mut count) = (&mut Entries::new(Packing::Listpack, &bytes)?, 0);
        let (_live, _deleted) = (number(packed)?, number(packed)?);
        let Some(names) = fields(packed, 1)? else { return self.emit(None).map(|()| 0) };
        let _end_of_header = number(packed)?;
        while packed.has_more()? {
            let flags = number(packed)?;
            let ms = number(packed)?.wrapping_add((first >> 64) as u64);
            let id = StreamId { ms, sequence: number(packed)?.wrapping_add(first as u64) };
            let words = match flags & SHARES_NAMES {
                0 => fields(packed, 2)?,
                _ => Some(
                    names
                        .iter()
                        .flat_map(|name| [Ok(name.clone()), packed.entry()])
                        .collect::<Result<_>>()?,
                ),
            };
            let _items_in_entry = number(packed)?;
            let Some(words) = words else { return self.emit(None).map(|()| 0) };
            if flags & IS_DELETED == 0 {
                self.emit(Some(Element::Entry(id, words)))?;
                first_id.get_or_insert(id);
                count += 1;
            }
        }
        Ok(count)
    }
}

fn number(packed: &mut Entries) -> Result<u64> {
    parse_integer(&packed.entry()?).map(|number| number as u64).ok_or(DAMAGED)
}

/// Reads a number of fields, and `width` words for each. `None` if they are too many.
fn fields(packed: &mut Entries, width: u64) -> Result<Option<Vec<Blob>>> {
    let count = number(packed)?;
    (count <= MAX_ENTRY_FIELDS as u64)
        .then(|| (0..width * count).map(|_| packed.entry()).collect())
        .transpose()
}

pub(crate) fn put_stream(
    out: &mut Vec<u8>,
    StreamContents { counters, entries }: &StreamContents,
    groups: &[GroupContents],
) {
    out.push(STREAM);
    put_number(out, entries.len().div_ceil(ENTRIES_PER_NODE) as u64);
    for node in entries.chunks(ENTRIES_PER_NODE) {
        let (first, mut packed) = (node[0].0, ListpackWriter::default());
        let names = || node[0].1.iter().step_by(2);
        packed.numbers([node.len() as u64, 0, names().len() as u64]).strings(names()).numbers([0]);
        for (id, words) in node {
            let (ms, sequence) = (id.ms.wrapping_sub(first.ms), id.sequence.wrapping_sub(first.sequence));
            let fields = words.len() as u64 / 2;
            if words.iter().step_by(2).eq(names()) {
                packed
                    .numbers([SHARES_NAMES, ms, sequence])
                    .strings(words.iter().skip(1).step_by(2))
                    .numbers([fields + 3]);
            } else {
                packed.numbers([0, ms, sequence, fields]).strings(words).numbers([2 * fields + 4]);
            }
        }
        put_string(out, &[first.ms, first.sequence].map(u64::to_be_bytes).concat());
        put_string(out, &packed.finish());
    }
    put_number(out, entries.len() as u64);
    let ids =
        [counters.last_id, entries.first().map_or(StreamId::MIN, |entry| entry.0), counters.max_deleted_id];
    let ids = ids.into_iter().flat_map(|id| [id.ms, id.sequence]);
    ids.chain([counters.entries_added, groups.len() as u64]).for_each(|number| put_number(out, number));
    groups.iter().for_each(|group| put_group(out, group));
}

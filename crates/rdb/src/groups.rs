//! The consumer groups of streams. Each lists its pending entries, and then its consumers with the ids of theirs.

use std::collections::BTreeMap;
use std::io::Read;

use skein_data::limits::MAX_KEY_BYTES;
use skein_data::{Blob, GroupContents, GroupPosition, PendingEntry, StreamId};

use crate::decoder::Decoder;
use crate::element::{Element, GroupPart, ValueSink};
use crate::error::{Error, Result};
use crate::output::{put_number, put_string};

/// Entries that `XNACK` has handed back have no consumer. This one keeps them until they are claimed.
pub const RELEASED: &str = "(released by XNACK)";
const DAMAGED: Error = Error::Corrupt("a consumer group is damaged");

impl<R: Read, S: ValueSink> Decoder<'_, R, S> {
    /// `code` is its stream's type code. Before Redis 7 a group did not count what it has read, which then follows from `entries_up_to`.
    pub fn consumer_group(
        &mut self,
        code: u8,
        entries_up_to: impl Fn(StreamId) -> Option<u64>,
    ) -> Result<()> {
        let (has_counter, has_active_times, has_nacks) = (code >= 19, code >= 21, code >= 27);
        let name = self.string(MAX_KEY_BYTES)?.map(Blob::from);
        let emit = |this: &mut Self, part: Option<GroupPart>| {
            this.emit(name.clone().zip(part).map(|(name, part)| Element::Group(name, part.into())))
        };
        let last_id = StreamId { ms: self.input.number()?, sequence: self.input.number()? };
        let entries_read = match has_counter {
            true => Some(self.input.number()?).filter(|&count| count as i64 >= 0),
            false => entries_up_to(last_id),
        };
        emit(self, Some(GroupPart::Position(GroupPosition { last_id, entries_read })))?;
        let mut unowned = BTreeMap::new();
        for _ in 0..self.input.number()? {
            let (id, delivered_ms) = (self.fixed_id()?, self.time_ms()?);
            let deliveries = self.input.number()?.min(i64::MAX as u64);
            if unowned.insert(id, PendingEntry { id, delivered_ms, deliveries }).is_some() {
                return Err(DAMAGED);
            }
        }
        let mut take = |this: &mut Self| unowned.remove(&this.fixed_id()?).ok_or(DAMAGED);
        // A stream that has been in Skein before may have that consumer already.
        let (mut released, mut released_seen_ms) = (Vec::new(), None);
        for _ in 0..self.input.number()? {
            let (consumer, seen_ms) = (self.string(MAX_KEY_BYTES)?.map(Blob::from), self.time_ms()?);
            has_active_times.then(|| self.time_ms()).transpose()?;
            let has_released = released_seen_ms.is_none() && consumer == Some(RELEASED.into());
            match has_released {
                true => released_seen_ms = Some(seen_ms),
                false => emit(self, consumer.clone().map(|name| GroupPart::Consumer { name, seen_ms }))?,
            }
            for _ in 0..self.input.number()? {
                let entry = take(self)?;
                match has_released {
                    true => released.push(entry),
                    false => emit(self, consumer.clone().map(|name| GroupPart::Pending(name, entry)))?,
                }
            }
        }
        for _ in 0..if has_nacks { self.input.number()? } else { 0 } {
            released.push(take(self)?);
            released_seen_ms.get_or_insert(0);
        }
        if let Some(seen_ms) = released_seen_ms {
            emit(self, Some(GroupPart::Consumer { name: RELEASED.into(), seen_ms }))?;
        }
        // Redis saves them in the order of their release.
        released.sort_unstable_by_key(|entry| entry.id);
        for entry in released {
            emit(self, Some(GroupPart::Pending(RELEASED.into(), entry)))?;
        }
        if unowned.is_empty() { Ok(()) } else { Err(DAMAGED) }
    }

    fn fixed_id(&mut self) -> Result<StreamId> {
        let [ms, sequence] = [self.input.array()?, self.input.array()?].map(u64::from_be_bytes);
        Ok(StreamId { ms, sequence })
    }

    fn time_ms(&mut self) -> Result<u64> {
        Ok(i64::from_le_bytes(self.input.array()?).max(0) as u64)
    }
}

pub(crate) fn put_group(out: &mut Vec<u8>, GroupContents { name, position, consumers }: &GroupContents) {
    let fixed = |id: StreamId| [id.ms, id.sequence].into_iter().flat_map(u64::to_be_bytes);
    let mut all = Vec::from_iter(consumers.iter().flat_map(|consumer| &consumer.pending));
    all.sort_unstable_by_key(|entry| entry.id);
    put_string(out, name);
    let GroupPosition { last_id, entries_read } = *position;
    for number in [last_id.ms, last_id.sequence, entries_read.unwrap_or(u64::MAX), all.len() as u64] {
        put_number(out, number);
    }
    for entry in all {
        out.extend(fixed(entry.id).chain(entry.delivered_ms.to_le_bytes()));
        put_number(out, entry.deliveries);
    }
    put_number(out, consumers.len() as u64);
    for consumer in consumers {
        put_string(out, &consumer.name);
        out.extend(consumer.seen_ms.to_le_bytes());
        put_number(out, consumer.pending.len() as u64);
        out.extend(consumer.pending.iter().flat_map(|entry| fixed(entry.id)));
    }
}

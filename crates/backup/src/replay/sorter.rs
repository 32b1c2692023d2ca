//! Sorting the changes by slot, and following each slot's owner and time.
//!
//! Keys expire by their shard's time, which stands still while all its machines are down. That puts off every deadline, with no change to its
//! key. So deadlines are kept in the time of the shard that the slot's piece is from, and become Unix times only as of the cut. No wall clock
//! of an earlier moment counts, since it may have been wrong.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use skein_data::{Change, Key, Record, Row, SLOTS, ShardId, Space};
use skein_format::{Index, PieceSource};

use super::cut::{TIME_ERROR_MS, proposed_ms};
use super::spill::Spill;
use crate::archive::{Parts, Piece};

pub(super) struct Sorter {
    slots: Vec<Slot>,
    /// How far each shard's time is ahead of Unix time, and the last block of its log that a piece has.
    offsets_ms: BTreeMap<ShardId, (Index, i64)>,
    /// The latest time that each shard has shown in a change or a reading.
    reached_ms: BTreeMap<ShardId, i64>,
    pub spill: Spill,
}

struct Slot {
    piece: PieceSource,
    /// As of the last change or of the piece, whichever is later.
    owner: ShardId,
    /// What its moves have added to its deadlines.
    shift_ms: i64,
}

impl Slot {
    fn lacks(&self, shard: ShardId, change: &Change) -> bool {
        change.timestamp > self.piece.epoch && (shard != self.piece.shard || change.index > self.piece.index)
    }
}

impl Sorter {
    pub fn new(pieces: &[Piece]) -> Result<Self> {
        let (slots, offsets_ms, reached_ms) = Default::default();
        let mut sorter = Self { slots, offsets_ms, reached_ms, spill: Spill::new()? };
        for &Piece { first, last, source, .. } in pieces {
            sorter.slots.extend((first..=last).map(|_| Slot {
                piece: source,
                owner: source.shard,
                shift_ms: 0,
            }));
            let known = sorter.offsets_ms.entry(source.shard).or_insert((source.index, source.offset_ms));
            *known = (source.index, source.offset_ms).max(*known);
        }
        Ok(sorter)
    }

    /// A change has the offset of its proposal, which may have been before a reboot. So only one that is known to be the latest brings
    /// deadlines forward.
    fn note_offset(&mut self, shard: ShardId, change: &Change) {
        let is_latest = change.timestamp.shard == shard
            && change.unix_ms <= proposed_ms(change) + TIME_ERROR_MS
            && Some(&shard_ms(change)) >= self.reached_ms.get(&shard);
        let (piece_index, offset_ms) = self.offsets_ms.entry(shard).or_insert((0, change.offset_ms));
        if change.index > *piece_index && (is_latest || change.offset_ms < *offset_ms) {
            *offset_ms = change.offset_ms;
        }
    }

    fn note_times(&mut self, parts: &Parts) {
        for (shard, change) in parts {
            let reached_ms = self.reached_ms.entry(*shard).or_default();
            *reached_ms = shard_ms(change).max(*reached_ms);
        }
    }

    /// Takes in a [reading of the shards' times](crate::archive::reading).
    pub fn add_reading(&mut self, parts: &Parts) {
        self.note_times(parts);
        for (shard, change) in parts {
            self.offsets_ms.entry(*shard).or_default().1 = change.offset_ms;
        }
    }

    pub fn add(&mut self, parts: &Parts) -> Result<()> {
        parts.iter().for_each(|(shard, change)| self.note_offset(*shard, change));
        self.note_times(parts);
        self.follow_flip(parts)?;
        parts.iter().try_for_each(|(shard, change)| self.add_change(*shard, change))
    }

    /// A key has as much of its lifetime left after a flip as before it.
    fn follow_flip(&mut self, parts: &Parts) -> Result<()> {
        let Change { flip: Some(flip), timestamp, .. } = parts[0].1 else { return Ok(()) };
        let time_at = |wanted| {
            let part = parts.iter().find(|(shard, _)| *shard == wanted);
            part.map(|(_, change)| shard_ms(change)).context("the backup has only one end of a move")
        };
        let slots = self.slots[flip.first.into()..=flip.last.into()].iter_mut();
        for slot in slots.filter(|slot| timestamp > slot.piece.epoch && slot.owner == flip.from) {
            slot.shift_ms += time_at(flip.to)? - time_at(flip.from)?;
            slot.owner = flip.to;
        }
        Ok(())
    }

    fn add_change(&mut self, shard: ShardId, change: &Change) -> Result<()> {
        for database in change.flushed().iter() {
            for number in database.slot().map_or(0..=SLOTS - 1, |slot| slot..=slot) {
                let slot = &self.slots[usize::from(number)];
                if slot.owner == shard && slot.lacks(shard, change) {
                    self.spill.push(number, &database.all_keys(), &Row::Write(None))?;
                }
            }
        }
        for (key, mut row) in change.rows() {
            let Some(number) = key.moves_with() else { continue };
            let slot = &self.slots[usize::from(number)];
            if slot.lacks(shard, change) {
                if let Row::Write(Some(record)) = &mut row {
                    shift_deadline(&key, record, -slot.shift_ms);
                }
                self.spill.push(number, &key, &row)?;
            }
        }
        Ok(())
    }

    /// What to add to a deadline of this slot, in its piece or among its changes, to get a Unix time.
    pub fn to_unix_ms(&self, slot: u16) -> i64 {
        let slot = &self.slots[usize::from(slot)];
        slot.shift_ms - self.offsets_ms[&slot.owner].1
    }

    /// Whether a deadline of this slot, as such a Unix time, is known to have passed by the time of its owner.
    pub fn has_passed(&self, slot: u16, unix_ms: u64) -> bool {
        let owner = self.slots[usize::from(slot)].owner;
        let deadline_ms = self.offsets_ms[&owner].1.saturating_add_unsigned(unix_ms);
        Some(&deadline_ms) <= self.reached_ms.get(&owner)
    }
}

fn shard_ms(change: &Change) -> i64 {
    change.offset_ms.saturating_add_unsigned(change.unix_ms)
}

/// A token's date is no shard's time, and stays.
pub(super) fn shift_deadline(key: &Key, record: &mut Record, by_ms: i64) {
    if key.space == Space::Data {
        record.deadline_ms = record.deadline_ms.map(|ms| skein_data::shifted_deadline_ms(ms, by_ms));
    }
}

#[cfg(test)]
mod tests {
    use skein_data::Timestamp;

    use super::*;

    #[test]
    fn a_transaction_from_before_a_reboot_brings_no_deadline_forward() {
        let piece =
            Piece { first: 0, last: SLOTS - 1, source: PieceSource::default(), attempt: 0, objects: 0 };
        let (mut sorter, mut change) = (Sorter::new(&[piece]).unwrap(), Change::default());
        let mut after = |proposer, proposed_ms: u64, unix_ms, offset_ms| {
            change.timestamp = Timestamp { counter: proposed_ms * 1_000, shard: proposer };
            (change.index, change.unix_ms, change.offset_ms) = (change.index + 1, unix_ms, offset_ms);
            sorter.add(&vec![(0, change.clone())]).unwrap();
            sorter.to_unix_ms(0)
        };
        // The shard's time has stood still from second 10 to 18.
        assert_eq!(after(0, 19_000, 19_000, -8_000), 8_000);
        assert_eq!(
            [after(1, 20_000, 10_000, 0), after(1, 20_000, 13_000, 0), after(0, 10_000, 14_000, 0)],
            [8_000; 3]
        );
        // Its wall clock is set back.
        assert_eq!(after(0, 25_000, 25_000, -1_000), 1_000);
    }
}

//! What tells two histories of a shard apart, whatever their timestamps and however their frames are cut.

use serde::{Deserialize, Serialize};
use skein_format::{History, Index, Position, Stretch, encode};
use xxhash_rust::xxh3::xxh3_64;

/// A hash of the ballot whose block was the first of a shard's log to resolve some timestamp. It is the same for every reader.
///
/// A log that keeps that block has the same changes up to the timestamp. Any other history resolves it under a ballot of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Resolver([u8; 4]);

impl Resolver {
    /// It contradicts no other.
    pub const UNKNOWN: Self = Self([0; 4]);

    pub fn contradicts(self, other: Self) -> bool {
        self != other && ![self, other].contains(&Self::UNKNOWN)
    }
}

/// Which ballot wrote each committed block of a shard's log, from some block on. No two histories share a ballot after they have parted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The first block of each ballot, in order.
    starts: Vec<Position>,
    /// The last block.
    pub end: Index,
}

impl Lineage {
    /// The part of `history` from the block `since` on.
    pub fn of(history: &History, since: Index) -> Self {
        let end = history.end().index;
        let earlier = |start: &Position| (start.index > since).then(|| history.start_of(start.index - 1));
        let mut starts = Vec::from_iter(std::iter::successors(Some(history.start_of(end)), earlier));
        starts.reverse();
        Self { starts, end }
    }

    /// A block and its ballot, if it has that one.
    pub fn at(&self, index: Index) -> Option<Position> {
        let start = self.starts.iter().rfind(|start| start.index <= index)?;
        (index <= self.end).then_some(Position { ballot: start.ballot, index })
    }

    /// That of the timestamps which this stretch resolves. A frame that 0.2.0 has written may span several ballots.
    pub(crate) fn resolver(&self, Stretch { from, to, .. }: &Stretch) -> Resolver {
        let [first, last] =
            [to.index.min(from.index + 1), to.index].map(|at| self.at(at).map(|it| it.ballot));
        last.filter(|_| first == last).map_or(Resolver::UNKNOWN, |ballot| {
            let mut bytes = Vec::new();
            encode(&ballot, &mut bytes);
            Resolver((xxh3_64(&bytes) as u32).to_le_bytes())
        })
    }

    /// Adds one that overlaps its end.
    pub(crate) fn extend(&mut self, later: Self) {
        let last = self.starts.last().map(|start| start.index);
        self.starts.extend(later.starts.into_iter().filter(|start| Some(start.index) > last));
        self.end = later.end;
    }

    /// What to put in front of an answer's frames. No frame begins with a zero.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![0];
        encode(self, &mut bytes);
        bytes
    }

    /// Takes it off the front of an answer. There is none for a removed shard, or from a node of 0.2.0.
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (lineage, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[0])?).ok()?;
        *bytes = rest;
        Some(lineage)
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Change, Timestamp};
    use skein_format::{Ballot, Edge, Stretch};

    use super::*;
    use crate::{Cursor, Frame, Merge, NewOrigin};

    /// Reads a log that has the timestamp `n` in its block `n`. Each letter stands for the process that wrote a block. Returns the cursors.
    fn read(merge: &mut Merge, writers: &str) -> Result<Vec<String>, NewOrigin> {
        let history = History::from_iter(
            writers.bytes().map(|writer| Ballot { tiebreak: [writer; 4], ..Ballot::default() }),
        );
        let end = history.end().index;
        merge.follow(0, Lineage::of(&history, merge.reach(0).checked))?;
        let change = |counter| {
            let mut change = Change::default();
            (change.timestamp, change.index) = (Timestamp { counter, shard: 0 }, counter);
            (change, 1)
        };
        let stretch = Stretch {
            to: Edge { index: end, highest: end },
            resolved: end,
            has_slots: true,
            ..Stretch::default()
        };
        merge.add(0, Frame { stretch, changes: (1..=end).map(change).collect() })?;
        let mut cursors = Vec::new();
        while let Some(commit) = merge.pop()? {
            cursors.push(commit.cursor.to_string());
        }
        cursors.push(merge.cursor().to_string());
        Ok(cursors)
    }

    /// Reads the transactions 1 to 3 of shard 0, beside an idle shard 1. Each of its frames has blocks by these writers, and resolves so much.
    fn read_beside(cursor: Cursor, frames: &[(&str, u64)]) -> Result<Vec<String>, NewOrigin> {
        let (mut merge, mut from) = (Merge::new(cursor), Edge::default());
        let writers = frames.iter().flat_map(|(writers, _)| writers.bytes());
        let ballots = writers.map(|writer| Ballot { tiebreak: [writer; 4], ..Ballot::default() });
        merge.follow(1, Lineage::of(&History::from_iter(ballots), 0))?;
        for &(writers, resolved) in frames {
            let to = Edge { index: from.index + writers.len() as u64, highest: resolved };
            let stretch = Stretch { from, to, resolved, has_slots: true, ..Stretch::default() };
            merge.add(1, Frame { stretch, changes: Vec::new() })?;
            from = to;
        }
        read(&mut merge, "aaa")
    }

    #[test]
    fn a_transactions_cursor_notices_the_rollback_of_another_shard() {
        let start = || Cursor::new(1, &[0, 1].map(|shard| (shard, Default::default())), 0);
        let cursors = read_beside(start(), &[("p", 1), ("q", 2), ("q", 9)]).unwrap();
        let resume = |frames| [0, 1, 2].map(|at| read_beside(cursors[at].parse().unwrap(), frames).is_ok());
        assert_eq!(resume(&[("p", 1), ("q", 2), ("q", 9), ("x", 10)]), [true; 3]);
        assert_eq!(resume(&[("p", 1), ("q", 2), ("x", 9)]), [true, true, false]);
        assert_eq!(resume(&[("p", 1), ("xxxx", 9)]), [true, false, false]);
        assert_eq!(resume(&[("pqqx", 10)]), [true; 3], "in a frame of 0.2.0");
        assert_eq!(read_beside(start(), &[("p", 1), ("qqq", 10)]).unwrap()[..3], cursors[..3]);
    }

    #[test]
    fn another_history_is_noticed_although_all_its_timestamps_are_the_same() {
        let mut running = Merge::new(Cursor::new(1, &[(0, Default::default())], 0));
        let (kept, undone) = (read(&mut running, "aab").unwrap(), read(&mut running, "aabbc").unwrap());
        let resumes =
            |cursor: &String, writers| read(&mut Merge::new(cursor.parse().unwrap()), writers).is_ok();
        assert!(kept.iter().chain(&undone).all(|cursor| resumes(cursor, "aabbccd")));
        assert!(kept.iter().all(|cursor| resumes(cursor, "aabxxxx")));
        assert!(!undone.iter().any(|cursor| resumes(cursor, "aabxxxx")));
        assert_eq!(read(&mut running, "aabxxxx"), Err(NewOrigin));
    }
}

//! The positions of a whole log, including the part that has been trimmed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Ballot, Index, Position};

/// Which ballot wrote each block of a prefix of a log. It takes one position for each leader that the log has had.
///
/// No two processes share a ballot, so two logs that hold the same position agree up to it, even if they come from copies
/// of a disk that have gone separate ways.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// The first block of each ballot, in order.
    starts: Arc<Vec<Position>>,
    end: Position,
}

impl History {
    /// Its last position.
    pub fn end(&self) -> Position {
        self.end
    }

    /// Whether it has this block.
    pub fn holds(&self, position: Position) -> bool {
        position.index <= self.end.index && self.start_of(position.index).ballot == position.ballot
    }

    /// Whether it has another block in that place.
    pub fn contradicts(&self, position: Position) -> bool {
        position.index <= self.end.index && !self.holds(position)
    }

    /// Whether the two have different blocks in any place.
    pub fn has_forked_from(&self, other: &Self) -> bool {
        self.contradicts(other.end) || other.contradicts(self.end)
    }

    /// Whether the leader of `ballot` wrote any of its blocks.
    pub fn has_leader(&self, ballot: Ballot) -> bool {
        self.starts.binary_search_by_key(&ballot, |start| start.ballot).is_ok()
    }

    /// The first block of the ballot that wrote block `index`, or else the last block.
    pub fn start_of(&self, index: Index) -> Position {
        self.starts_up_to(index).last().copied().unwrap_or_default()
    }

    /// Its prefix that ends at `index`.
    pub fn up_to(&self, index: Index) -> Self {
        assert!(index <= self.end.index, "a history is cut beyond its end");
        let kept = self.starts_up_to(index);
        let starts = if kept.len() == self.starts.len() { self.starts.clone() } else { kept.to_vec().into() };
        Self { starts, end: Position { ballot: self.start_of(index).ballot, index } }
    }

    /// Adds the next block.
    pub fn push(&mut self, position: Position) {
        if position.ballot != self.end.ballot {
            Arc::make_mut(&mut self.starts).push(position);
        }
        self.end = position;
    }

    fn starts_up_to(&self, index: Index) -> &[Position] {
        &self.starts[..self.starts.partition_point(|start| start.index <= index)]
    }
}

/// The history of a log whose blocks have these ballots.
impl FromIterator<Ballot> for History {
    fn from_iter<I: IntoIterator<Item = Ballot>>(ballots: I) -> Self {
        let mut history = Self::default();
        (1..).zip(ballots).for_each(|(index, ballot)| history.push(Position { ballot, index }));
        history
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(round: u32, index: Index) -> Position {
        Position { ballot: Ballot { round, ..Ballot::default() }, index }
    }

    #[test]
    fn every_prefix_holds_its_own_blocks_and_contradicts_all_others() {
        let rounds = [0, 1, 1, 1, 4, 5, 5];
        let whole: History = rounds[1..].iter().map(|&round| at(round, 0).ballot).collect();
        for end in 0..rounds.len() {
            let prefix = whole.up_to(end as Index);
            assert_eq!(prefix.end(), at(rounds[end], end as Index));
            for (index, round) in (0..=rounds.len()).flat_map(|index| (0..7).map(move |round| (index, round)))
            {
                let (position, is_within) = (at(round, index as Index), index <= end);
                assert_eq!(prefix.holds(position), is_within && rounds[index] == round);
                assert_eq!(prefix.contradicts(position), is_within && rounds[index] != round);
            }
        }
    }
}

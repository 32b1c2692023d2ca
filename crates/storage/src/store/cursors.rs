//! Reading several runs as one.

use skein_data::Space;

use super::encoding::Place;
use super::run::Run;
use super::table::Cursor;
use crate::Error;

/// A cursor for each run that has rows left, from the newest to the oldest. They are too few for a heap.
pub(super) struct Cursors(pub Vec<Cursor>);

impl Cursors {
    /// Stands at the first rows that are not before `from`.
    pub fn new(runs: Vec<Run>, space: Space, from: Place) -> Result<Self, Error> {
        let mut cursors = Vec::new();
        for Run { tables, first, .. } in runs {
            cursors.extend(Cursor::at(tables, space, first.max(from))?);
        }
        Ok(Self(cursors))
    }

    /// The newest of those that stand at the least key.
    pub fn least(&self) -> Option<usize> {
        let place = self.0.iter().map(|cursor| cursor.place).min()?;
        (0..self.0.len()).filter(|&at| self.0[at].place == place).min_by_key(|&at| self.0[at].name())
    }

    /// Moves every cursor past the key at which the one that [`least`](Self::least) chose stands.
    pub fn pass(&mut self, least: usize) -> Result<(), Error> {
        for at in (least..self.0.len()).rev() {
            let (cursor, chosen) = (&self.0[at], &self.0[least]);
            let same_key = at == least || cursor.place == chosen.place && cursor.name() == chosen.name();
            if same_key && !self.0[at].advance()? {
                self.0.remove(at);
            }
        }
        Ok(())
    }
}

//! The assumptions that the shards of an [`MSETNX`](crate::msetnx) make about each other's keys.

use serde::{Deserialize, Serialize};

/// An assumption about which keys of one `MSETNX` exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Guess {
    /// Identifies the command within its transaction.
    pub command: u32,
    /// The number of a key that exists, or `None` if none does.
    pub taken: Option<u32>,
}

/// The result of checking a part's guesses.
#[derive(Default)]
pub(crate) struct GuessCheck {
    pub is_whole: bool,
    /// A correction for each wrong guess. If the part is the whole transaction, the correction takes effect at once.
    pub corrections: Vec<Guess>,
}

impl GuessCheck {
    /// The better guesses, if the part has run on wrong ones.
    pub fn wrong_guesses(self) -> Option<Box<[Guess]>> {
        (!self.is_whole && !self.corrections.is_empty()).then(|| self.corrections.into())
    }

    pub fn correction(&self, command: u32) -> Option<Guess> {
        self.corrections.last().copied().filter(|guess| guess.command == command)
    }
}

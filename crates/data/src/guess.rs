//! What the steps of a [`MSETNX`](crate::msetnx) command suppose of each other's keys, and what a shard finds instead.

use serde::{Deserialize, Serialize};

/// What is supposed of the keys of one command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Guess {
    /// Tells the command from others in its transaction.
    pub command: u32,
    /// The number of a key that exists, or `None` if none does.
    pub taken: Option<u32>,
}

/// What a executor has found out about guesses.
#[derive(Default)]
pub(crate) struct GuessCheck {
    pub is_whole: bool,
    /// A better guess for each that was wrong. In a whole transaction it is the truth, and is acted on at once.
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

//! When a request's runs [imitate](Imitator) the calls whose keys are unknown.

use std::collections::BTreeSet;

use skein_data::Key;
use skein_data::script::{ImitatedCalls, Imitator};

use super::read_cache::LayeredSource;
use super::run::Run;
use crate::limits::MAX_SCRIPT_FETCH_BYTES;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Loops {
    /// The last run has failed after a guess. If guessing that keys are absent does no harm, it may be right and save a round.
    has_failed: bool,
    has_imitated: bool,
    last_imitated: ImitatedCalls,
    /// What the answers to imitating runs have brought. The script may need none of it, so it counts toward no error.
    pub fetched_bytes: usize,
}

impl Loops {
    /// The imitator for the next run, if it is to have one.
    pub fn imitator(&self) -> Option<Imitator> {
        (self.has_failed && self.fetched_bytes < MAX_SCRIPT_FETCH_BYTES / 4)
            .then(|| Imitator::new(self.last_imitated.clone()))
    }

    /// Returns the keys that were unknown to the run.
    pub fn on_run(&mut self, mut source: LayeredSource, run: &Run) -> BTreeSet<Key> {
        let imitated = source.imitator.take().map(|it| it.into_inner().finish()).unwrap_or_default();
        let unknown_keys = source.into_unknown_keys();
        self.has_failed = run.has_failed() && run.first_guess(&unknown_keys).is_some();
        self.has_imitated = !imitated.is_empty();
        if self.has_imitated {
            self.last_imitated = imitated;
        }
        unknown_keys
    }

    pub fn on_answer(&mut self, bytes: usize) {
        self.fetched_bytes += if self.has_imitated { bytes } else { 0 };
    }
}

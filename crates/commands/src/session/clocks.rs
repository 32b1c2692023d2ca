//! When a pipeline's round may read the [clocks of several shards](crate::one_clock).

use skein_data::script::Cause;
use skein_data::{Answer, Level, PTTL_OF_TWO_SHARDS};

use crate::NodeInfo;

/// With a longer round trip, or with more shards, nearly every attempt meets a tick of one of them.
const MAX_ROUND_TRIP_US: u64 = 250;
const MAX_EXACT_CLOCKS: usize = 4;

/// After a refusal, so many rounds have the `PTTL`s of one shard each. That doubles while it recurs.
const MIN_PAUSE_ROUNDS: u16 = 128;

#[derive(Default)]
pub(super) struct Clocks {
    /// Its requests are [patient](super::patience), so it would not hear of a refusal.
    pub is_patient: bool,
    /// How many shards the next transaction may ask for `PTTL`s, beyond the first.
    further: usize,
    /// The running one may have done so.
    pub is_trying: bool,
    pause_rounds: u16,
    rounds_left: u16,
    /// For how many more rounds its scripts are taken to read lifetimes of several shards.
    timed_script_rounds: u8,
}

impl Clocks {
    pub fn begin_round(&mut self, node: &dyn NodeInfo) {
        let may_try = self.rounds_left == 0
            && !self.is_patient
            && node.level() >= Level::DATABASES
            && (1..=MAX_ROUND_TRIP_US).contains(&node.round_trip_us());
        self.further = if may_try { MAX_EXACT_CLOCKS - 1 } else { 0 };
        self.rounds_left = self.rounds_left.saturating_sub(1);
        self.timed_script_rounds = self.timed_script_rounds.saturating_sub(1);
    }

    pub fn most_exact(&self) -> usize {
        1 + self.further
    }

    /// Whether its scripts must form batches. Merged ones are run by one leader at most, and so can read only one clock.
    pub fn has_timed_scripts(&self) -> bool {
        self.timed_script_rounds > 0
    }

    pub fn on_ended(&mut self, is_refused: bool) {
        match (std::mem::take(&mut self.is_trying), is_refused) {
            (true, true) => {
                self.pause_rounds = self.pause_rounds.saturating_mul(2).max(MIN_PAUSE_ROUNDS);
                self.rounds_left = self.pause_rounds;
            }
            (true, false) => self.pause_rounds /= 2,
            (false, _) => {}
        }
    }

    /// Takes the answer to merged scripts. Returns whether they have failed for reading a second clock.
    pub fn on_merged_scripts_failed(&mut self, answer: &Answer) -> bool {
        let is_for_clock = !self.has_timed_scripts()
            && matches!(answer, Answer::ScriptFailed(failure)
            if matches!(&failure.cause, Cause::Error(text) if text.starts_with(PTTL_OF_TWO_SHARDS.as_bytes())));
        if is_for_clock {
            self.timed_script_rounds = u8::MAX;
        }
        is_for_clock
    }
}

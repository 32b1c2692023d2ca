//! Constants in place of the [pacing](super::pacing) rule, for experiments.

use std::num::NonZeroU16;

use serde::Deserialize;

/// Each field that is given replaces what the rule would choose. None is by default.
///
/// The rule spends saved CPU on shorter waits, which hides a gain. So fix the pace to judge a change, and never in production, where it
/// makes a lone client wait or a busy machine waste its cores. See `journal/pacing-by-load.md`.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Eq)]
#[serde(deny_unknown_fields)]
pub struct FixedPace {
    /// The batching delay of a node that has several requests in flight.
    pub turn_us: Option<u16>,
    /// That of any other node, such as a follower.
    pub follower_turn_us: Option<u16>,
    /// The rest between two rounds.
    pub round_us: Option<u16>,
    /// A round goes at once when this many wait for it.
    pub full_round: Option<NonZeroU16>,
}

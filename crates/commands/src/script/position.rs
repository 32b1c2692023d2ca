//! The positions of the steps that a script's run produces.
//!
//! The high bits hold the position of the request's own step. The low bits count a script's calls from 1, and are 0 for
//! the script's reply and for the other commands of its block.

use skein_data::limits::MAX_STEPS;

pub(crate) const CALL_BITS: u32 = 14;
/// The last index, which no call of a script has. It marks the steps of a procedure, whose errors name no call.
pub(super) const PROCEDURE_CALL: u32 = (1 << CALL_BITS) - 2;
const _: () = assert!(MAX_STEPS < 1 << CALL_BITS);

/// Returns the position of the request's step, and the index of the script's call if there is one.
pub(super) fn split_position(position: u32) -> (u32, Option<u32>) {
    (position >> CALL_BITS, (position % (1 << CALL_BITS)).checked_sub(1))
}

/// The position for a call of the script that stands at `script`. Calls beyond those that fit share one.
pub(super) fn call_position(script: u32, call: u32) -> u32 {
    script + (call + 1).min(PROCEDURE_CALL)
}

/// The position for the reads and writes of the procedure that stands at `procedure`.
pub(super) fn procedure_position(procedure: u32) -> u32 {
    procedure + PROCEDURE_CALL + 1
}

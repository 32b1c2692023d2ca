//! The positions of the steps that a script's run produces.
//!
//! The high bits hold the position of the request's own step. The low bits count a script's calls from 1, and are 0 for
//! the script's reply and for the other commands of its block. If a script makes more calls than those can count, all positions of
//! its run are **wide**. They say so themselves, since tokens save them.

use skein_data::Step;
use skein_data::limits::MAX_STEPS;

pub(crate) const CALL_BITS: u32 = 14;
const WIDE: u32 = 1 << 31;
/// A wide position leaves this bit out, for it marks the steps of a batch.
const GAP: u32 = 1 << 28;
const WIDE_CALL_BITS: u32 = 16;
/// An index that no call of a script has. It marks the steps of a procedure, whose errors name no call. All their low bits are set.
pub(super) const PROCEDURE_CALL: u32 = u32::MAX;
const _: () = assert!(MAX_STEPS < 1 << CALL_BITS);

/// Returns the position of the request's step, and the index of the script's call if there is one.
pub(super) fn split_position(position: u32) -> (u32, Option<u32>) {
    let bits = if position & WIDE == 0 { CALL_BITS } else { WIDE_CALL_BITS };
    let number = (position & !WIDE) / (2 * GAP) * GAP + position % GAP;
    let (step, low) = (number >> bits, number % (1 << bits));
    (step, if low + 1 == 1 << bits { Some(PROCEDURE_CALL) } else { low.checked_sub(1) })
}

/// The reverse of that.
fn position_of((step, call): (u32, Option<u32>), is_wide: bool) -> u32 {
    let (flag, bits) = if is_wide { (WIDE, WIDE_CALL_BITS) } else { (0, CALL_BITS) };
    let last = (1 << bits) - 1;
    let low = |call: u32| if call == PROCEDURE_CALL { last } else { (call + 1).min(last - 1) };
    let number = (step << bits) + call.map_or(0, low);
    flag + number / GAP * (2 * GAP) + number % GAP
}

/// Makes all of a run's positions wide if any is, so that they keep their order.
pub(super) fn unify_positions(steps: &mut [Step]) {
    if steps.iter().any(|step| step.position & WIDE != 0) {
        steps.iter_mut().for_each(|step| step.position = position_of(split_position(step.position), true));
    }
}

/// The position for a call of the script that stands at `script`. Calls beyond those that fit share one.
pub(super) fn call_position(script: u32, call: u32, may_be_wide: bool) -> u32 {
    position_of((script >> CALL_BITS, Some(call)), may_be_wide && call + 2 >= 1 << CALL_BITS)
}

/// The position for the reads and writes of the procedure that stands at `procedure`.
pub(super) fn procedure_position(procedure: u32) -> u32 {
    position_of((procedure >> CALL_BITS, Some(PROCEDURE_CALL)), false)
}

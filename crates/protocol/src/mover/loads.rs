//! The chunks of rows on their way to the target, which takes them only in order.

use std::collections::VecDeque;

use skein_data::{Answer, Control, ControlOp, Handover, MoveId, Output, Rejection, Rows};

use super::{Errand, Tools};
use crate::context::Context;
use crate::{MoveError, Refusal};

/// How many chunks may be under way.
const WINDOW: usize = 4;

/// A copy that meets queues goes no slower than its rate divided by this.
const MAX_SLOWDOWN: u64 = 8;

/// Whether the target was only slow or busy, so that the move goes on.
pub(super) fn is_passing(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Blocked | Refusal::Overloaded)
}

#[derive(Clone, Debug, Default)]
pub(super) struct Loads {
    /// How many the target is known to have.
    pub confirmed: u32,
    /// The later ones.
    unconfirmed: VecDeque<Control>,
    /// Those that are in flight, each with its number, and the source's time and this node's before it was sent.
    sent: Vec<(Errand, u32, u64, u64)>,
    /// How long the last few have taken.
    took_us: u64,
    /// One has overtaken another, so they are sent again once none is in flight.
    is_out_of_order: bool,
    /// The least by which the target's time at a load has been ahead of the source's before it. The true difference is no larger.
    pub least_lead_ms: Option<i64>,
    pub last_sent_us: u64,
}

impl Loads {
    pub fn is_idle(&self) -> bool {
        self.unconfirmed.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.unconfirmed.len() < WINDOW && !self.is_out_of_order
    }

    /// Stretches the time between two loads by the square of how late they are. Then they wait in queues, mostly of the target's disks,
    /// and so do its clients.
    pub fn stretch(&self, gap_us: u64, cx: &Context) -> u64 {
        let prompt_us = cx.settings.timing.patience_us + 2 * cx.round_trip_us();
        let times_lateness = |us: u64| us.saturating_mul(self.took_us) / prompt_us;
        times_lateness(times_lateness(gap_us)).clamp(gap_us, gap_us.saturating_mul(MAX_SLOWDOWN))
    }

    pub fn push(&mut self, handover: Handover, id: MoveId, shift_ms: i64, rows: Rows, tools: &mut Tools) {
        let number = self.confirmed + self.unconfirmed.len() as u32;
        self.unconfirmed
            .push_back(Control { handover, action: ControlOp::Load { id, number, shift_ms, rows } });
        self.send(number, tools);
    }

    fn send(&mut self, number: u32, tools: &mut Tools) {
        let errand = tools.send(self.unconfirmed[(number - self.confirmed) as usize].clone());
        self.sent.push((errand, number, tools.scheduler.time(tools.env.cx).now_ms, tools.env.cx.now_us));
        self.last_sent_us = tools.env.cx.now_us;
    }

    /// Takes in the target's answers.
    pub fn advance(&mut self, tools: &mut Tools) -> Result<(), MoveError> {
        for (errand, number, sent_ms, sent_us) in std::mem::take(&mut self.sent) {
            let answer = tools.answer(errand).transpose();
            // It is sent again, which its number makes safe. The attempt's own deadline ends that.
            if answer.as_ref().is_err_and(is_passing) {
                self.is_out_of_order = true;
                continue;
            }
            let loaded = match answer.map_err(MoveError::Refused)? {
                None => {
                    self.sent.push((errand, number, sent_ms, sent_us));
                    continue;
                }
                Some(Answer::Committed(outputs)) => {
                    if let [(_, Output::Integer(time_ms))] = outputs[..] {
                        let lead_ms = time_ms - sent_ms as i64;
                        self.least_lead_ms =
                            Some(self.least_lead_ms.map_or(lead_ms, |least| least.min(lead_ms)));
                    }
                    // An overloaded source needs the move to end soon.
                    let took_us = if tools.is_overloaded { 0 } else { tools.env.cx.now_us - sent_us };
                    self.took_us = (3 * self.took_us + took_us) / 4;
                    number + 1
                }
                Some(Answer::Rejected(Rejection::Declined { position })) => position,
                Some(_) => return Err(MoveError::Cancelled),
            };
            self.is_out_of_order |= loaded <= number;
            while self.confirmed < loaded && self.unconfirmed.pop_front().is_some() {
                self.confirmed += 1;
            }
        }
        // One at a time, since whatever has reordered them may do so again.
        if self.is_out_of_order && self.sent.is_empty() {
            self.is_out_of_order = !self.is_idle();
            if self.is_out_of_order {
                self.send(self.confirmed, tools);
            }
        }
        Ok(())
    }
}

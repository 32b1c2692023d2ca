//! Takes units from the input, as far ahead of their execution as is safe.
//!
//! A command that uses the state of the connection or the node stays in the input until its [`Turn`], and so does all that follows it.

use super::scripts::AMPLE_BUDGET_BYTES;
use super::{Phase, Session};
use crate::NodeInfo;
use crate::error::ProtocolError;
use crate::family::scripts::may_compile_long;
use crate::interpreter::{Turn, Unit};
use crate::limits::MAX_REQUEST_BYTES_BEFORE_LOGIN;
use crate::resp::RawCommand;
use crate::table;

/// Formatting a reply takes about as long as copying it this many times.
const FORMATTING_FACTOR: usize = 4;

impl Session {
    pub(super) fn next_unit(&mut self, node: &dyn NodeInfo, budget_bytes: &mut isize) -> Option<Unit> {
        if !matches!(self.phase, Phase::Open | Phase::InputEnded) || !self.has_room() {
            return None;
        }
        loop {
            if self.awaited_turn.is_some_and(|turn| !self.reach(turn, node, budget_bytes))
                || *budget_bytes <= 0
            {
                return None;
            }
            let unit = match self.reader.next() {
                Ok(Some(raw)) => {
                    if !std::mem::replace(&mut self.has_read_a_request, true) && is_proxy_header(&raw.words) {
                        self.is_proxied = true;
                        continue;
                    }
                    let command = raw.words.first().and_then(|name| table::find(name));
                    self.awaited_turn = match self.awaited_turn {
                        Some(_reached) => None,
                        None => command.and_then(|command| self.interpreter.turn_of(command)),
                    };
                    if *budget_bytes < AMPLE_BUDGET_BYTES && may_compile_long(&raw.words) {
                        *budget_bytes = 0;
                    }
                    (self.awaited_turn.is_none() && *budget_bytes > 0).then(|| {
                        *budget_bytes -= raw.work_bytes() as isize;
                        self.interpreter.interpret(command, &raw, node)
                    })
                }
                Ok(None) => break,
                Err(error) => return Some(self.interpreter.protocol_error(error)),
            };
            self.charge_formatting(budget_bytes);
            match unit {
                Some(Some(unit)) => return Some(unit),
                Some(None) => {}
                None => self.reader.put_back(),
            }
        }
        let is_too_large =
            self.awaits_login() && self.reader.buffered_bytes() > MAX_REQUEST_BYTES_BEFORE_LOGIN;
        is_too_large.then(|| self.interpreter.protocol_error(ProtocolError::Unauthenticated))
    }

    /// Returns whether the command that awaits this turn may be interpreted now.
    fn reach(&mut self, turn: Turn, node: &dyn NodeInfo, budget_bytes: &mut isize) -> bool {
        let is_first = self.pipeline.len() == 0 || self.interpreter.is_async();
        match turn {
            Turn::InOrder => is_first,
            Turn::Alone => is_first && self.async_units.is_empty(),
            Turn::OfBlock => is_first && self.plan_deferred(node, budget_bytes),
        }
    }

    /// Plans the commands that the open block has deferred. Returns false if the budget runs out first.
    fn plan_deferred(&mut self, node: &dyn NodeInfo, budget_bytes: &mut isize) -> bool {
        let costs = |raw: RawCommand| (raw.work_bytes(), may_compile_long(&raw.words));
        while let Some((work_bytes, may_take_long)) = self.interpreter.next_deferred().map(costs) {
            if *budget_bytes <= 0 || (*budget_bytes < AMPLE_BUDGET_BYTES && may_take_long) {
                *budget_bytes = (*budget_bytes).min(0);
                return false;
            }
            *budget_bytes -= work_bytes as isize;
            self.interpreter.plan_deferred(node);
            self.charge_formatting(budget_bytes);
        }
        true
    }

    fn charge_formatting(&mut self, budget_bytes: &mut isize) {
        *budget_bytes -= (FORMATTING_FACTOR * std::mem::take(&mut self.interpreter.written_bytes)) as isize;
    }
}

/// Version 1 of the PROXY protocol begins with what reads as an inline command. It gets no reply.
fn is_proxy_header(words: &[&[u8]]) -> bool {
    matches!(words, [b"PROXY", b"TCP4" | b"TCP6" | b"UNKNOWN", ..])
}

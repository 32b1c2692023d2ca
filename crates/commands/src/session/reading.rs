//! Takes units from the input, as far ahead of their execution as is safe.
//!
//! A command that bears on how later ones are read stays in the input until its [`Turn`], and so does all that follows it.

use super::{Phase, Session};
use crate::NodeInfo;
use crate::error::ProtocolError;
use crate::interpreter::{Turn, Unit};
use crate::limits::MAX_REQUEST_BYTES_BEFORE_LOGIN;
use crate::table;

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
                        continue;
                    }
                    let command = raw.words.first().and_then(|name| table::find(name));
                    self.awaited_turn = match self.awaited_turn {
                        None => {
                            command.and_then(|command| self.interpreter.turn_of(command, &raw.words[1..]))
                        }
                        reached => {
                            reached.filter(|_| !self.interpreter.prepare(&raw.words, node, budget_bytes))
                        }
                    };
                    self.awaited_turn.is_none().then(|| {
                        *budget_bytes -= raw.work_bytes() as isize;
                        self.interpreter.interpret(command, &raw, node)
                    })
                }
                Ok(None) => break,
                Err(error) => return Some(self.interpreter.protocol_error(error)),
            };
            *budget_bytes -= self.interpreter.take_formatting_bytes() as isize;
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
            Turn::Now => true,
            Turn::InOrder => is_first,
            Turn::Alone => is_first && self.async_units.is_empty(),
            Turn::OfBlock => is_first && self.interpreter.plan_deferred(node, budget_bytes),
        }
    }
}

/// Version 1 of the PROXY protocol begins with what reads as an inline command. It is ignored, and gets no reply.
fn is_proxy_header(words: &[&[u8]]) -> bool {
    matches!(words, [b"PROXY", b"TCP4" | b"TCP6" | b"UNKNOWN", ..])
}

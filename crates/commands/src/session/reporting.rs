//! What a session tells `CLIENT LIST`, `SLOWLOG` and `INFO`.

use super::{RequestId, Session};
use crate::NodeInfo;
use crate::limits::STEPS_PER_US;
use crate::survey::{ClientRow, SessionRow};
use crate::user_load::Count;

impl Session {
    /// Ends a [`Request::Survey`](super::Request::Survey), with the connections that it has found.
    pub fn surveyed(&mut self, id: RequestId, found: Vec<ClientRow>, node: &impl NodeInfo) {
        self.finish_request(id, |_, output, pipeline| pipeline.write_findings(found, node, output));
    }

    /// Its part of a line of `CLIENT LIST`.
    pub fn row(&self) -> SessionRow {
        let mut row = self.interpreter.row();
        // The interpreter may have read further, and into a later block.
        if self.pipeline.len() > 0 {
            (row.last_command, row.queued) = (self.pipeline.first_command(), None);
        }
        SessionRow {
            is_blocked: self.has_waited(),
            input_bytes: self.reader.buffered_bytes(),
            output_bytes: self.output().len(),
            ..row
        }
    }

    /// Whether a password with which it has logged in or subscribed now gives other rights, or none.
    pub fn has_stale_login(&self, node: &impl NodeInfo) -> bool {
        self.interpreter.has_stale_login(node)
    }

    /// What `CLIENT SETNAME` has set.
    pub fn name(&self) -> String {
        self.interpreter.row().name
    }

    /// The name of a request's first command.
    pub fn command_of(&self, id: RequestId) -> &'static str {
        if id == RequestId::RENEWAL {
            return "watch";
        }
        self.async_units.get(&id).map_or_else(|| self.pipeline.first_command(), |unit| unit.command)
    }

    /// If the request is an attempt of a script, the monotonic time of its first.
    pub fn script_began_us(&self, id: RequestId) -> Option<u64> {
        self.scripts.began_us(id)
    }

    /// How many commands it has read since the last call. Its user is charged for those, and for its scripts.
    pub fn take_command_count(&mut self) -> u64 {
        let meter = self.interpreter.meter();
        meter.add(Count::Commands, self.interpreter.commands);
        meter.add(Count::ScriptUs, self.scripts.spent_steps / STEPS_PER_US);
        self.scripts.spent_steps %= STEPS_PER_US;
        std::mem::take(&mut self.interpreter.commands)
    }
}

//! What a session tells `CLIENT LIST`, `SLOWLOG` and `INFO`.

use super::{RequestId, Session};
use crate::NodeInfo;
use crate::survey::{ClientRow, SessionRow};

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

    /// How many commands it has read since the last call.
    pub fn take_command_count(&mut self) -> u64 {
        std::mem::take(&mut self.interpreter.commands)
    }
}

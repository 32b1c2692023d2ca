//! A walk over keys that a session has begun. The session asks for one page at a time, and may stop after any.

use std::sync::mpsc::Sender;

use skein_data::{Answer, KeySource, Output, Walk};

/// Dropping it gives up the snapshots that the walk has yet to read. A shard has room for few.
pub(crate) struct OpenWalk {
    /// What is left of it.
    pub walk: Walk,
    pub stopped: Sender<Walk>,
}

impl OpenWalk {
    pub fn advance(&mut self, answer: &Answer) {
        if let Answer::Committed(outputs) = answer
            && let [(_, Output::Walked(page))] = &outputs[..]
        {
            (self.walk.cursor, self.walk.source) = (page.next, page.source);
        }
    }
}

impl Drop for OpenWalk {
    fn drop(&mut self) {
        if matches!(self.walk.source, KeySource::Snapshot(_)) && self.walk.cursor < self.walk.end {
            _ = self.stopped.send(self.walk.clone());
        }
    }
}

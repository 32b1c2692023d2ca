//! A walk over keys that a session has begun. The session asks for one page at a time, and may stop after any.

use skein_data::{Answer, KeySource, Output, Walk};

use super::mail::Completion;
use crate::replica_handle::Mail;
use crate::worker::Mailbox;

/// Dropping it gives up the snapshots that the walk has yet to read. A shard has room for few.
pub(super) struct OpenWalk {
    /// What is left of it.
    pub walk: Walk,
    pub event_loop: Mailbox<Mail>,
}

impl OpenWalk {
    pub fn advance(&mut self, completion: &Completion) {
        if let Completion::Reply(Ok(Answer::Committed(outputs))) = completion
            && let [(_, Output::Walked(page))] = &outputs[..]
        {
            (self.walk.cursor, self.walk.source) = (page.next, page.source);
        }
    }
}

impl Drop for OpenWalk {
    fn drop(&mut self) {
        if matches!(self.walk.source, KeySource::Snapshot(_)) && self.walk.cursor < self.walk.end {
            self.event_loop.post(Mail::WalkStopped(self.walk.clone()));
        }
    }
}

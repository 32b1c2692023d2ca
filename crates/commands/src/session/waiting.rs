//! What a node does about a session's [blocked](super::blocked) command.

use skein_data::Answer;

use super::blocked::has_items;
use super::pipeline::Pipeline;
use super::{Phase, RequestId, Session};

impl Session {
    /// Whether a blocking command has begun.
    pub fn is_blocking(&self) -> bool {
        self.pipeline.blocked.is_some()
    }

    /// Whether its first command has made a [`Request::Wait`](super::Request::Wait), and has not been answered.
    pub fn has_waited(&self) -> bool {
        self.pipeline.blocked.as_ref().is_some_and(|blocked| blocked.has_waited)
    }

    /// Whether its first command is a blocking one that has found nothing. One that has only been refused waits too.
    pub fn has_blocked(&self) -> bool {
        self.pipeline.blocked.as_ref().is_some_and(|blocked| blocked.has_found_nothing)
    }

    /// Whether this answers a blocking command's attempt that has found nothing, and so has changed nothing.
    pub fn is_fruitless(&self, id: RequestId, answer: &Answer) -> bool {
        self.pipeline.blocked.is_some() && self.pipeline_request == Some(id) && !has_items(answer)
    }

    /// Ends a wait. The command tries again with this [stamp](Self::set_stamp), unless its time is up.
    pub fn end_wait(&mut self, id: RequestId, stamp_us: u64) {
        self.finish_request(id, |_, _, pipeline| pipeline.end_wait(stamp_us));
    }

    /// Has the command that waits time out, or fail, as soon as its wait ends.
    pub fn unblock(&mut self, with_error: bool) {
        self.pipeline.blocked.iter_mut().for_each(|blocked| blocked.unblock(with_error));
    }

    /// Ends a wait, and the connection. Neither the command nor any that follows it is run or answered.
    pub fn abandon_wait(&mut self, id: RequestId) {
        self.finish_request(id, |_, _, pipeline| *pipeline = Pipeline::default());
        if self.phase != Phase::Dropped {
            self.phase = Phase::Finishing;
        }
    }

    /// If the request is a blocking command's, the refusal that it is about to be [completed](Self::complete) with is final.
    pub fn stop_blocking(&mut self, id: RequestId) {
        if let Some(blocked) = self.pipeline.blocked.as_mut().filter(|_| self.pipeline_request == Some(id)) {
            blocked.outlasts_refusals = false;
        }
    }
}

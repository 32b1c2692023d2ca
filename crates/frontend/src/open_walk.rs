//! A walk over keys that a session has begun. The session asks for one page at a time, and may stop after any.

use std::sync::mpsc::Sender;

use skein_commands::{Request, RequestId};
use skein_data::{Answer, KeySource, Op, Output, Step, Walk};

/// Dropping it gives up the snapshots that the walk has yet to read. A shard has room for few.
pub(crate) struct OpenWalk {
    /// What is left of it.
    pub walk: Walk,
    pub stopped: Sender<Walk>,
}

impl OpenWalk {
    /// That of a request, if it is a walk. A later page goes on with the one in `walks`.
    pub fn of(
        id: RequestId,
        request: &Request,
        walks: &mut Vec<(RequestId, Box<Self>)>,
        stopped: &Sender<Walk>,
    ) -> Option<Box<Self>> {
        let Request::Run(attempt) = request else { return None };
        let [Step { op: Op::Walk(walk), .. }] = &attempt.transaction.steps[..] else { return None };
        let walk = (**walk).clone();
        let Some(at) = walks.iter().position(|(walker, _)| *walker == id) else {
            return Some(Box::new(Self { walk, stopped: stopped.clone() }));
        };
        let (_, mut open) = walks.swap_remove(at);
        open.walk = walk;
        Some(open)
    }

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

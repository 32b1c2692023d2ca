//! Writes the [answers](skein_data::Question) about subscribers into the requests that reach a leader, before its scheduler sees them.
//!
//! So the log has the counts, and replays, successors and tokens repeat them. A request that takes long to count is set aside. Those take
//! turns, so a long one delays a short one only by its share.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::limits::MAX_TRANSACTION_BYTES;
use skein_data::{Op, Space, Step};

use super::SILENCE_US;
use crate::context::Context;
use crate::subscribers::{LOOK_BYTES, Progress};
use crate::{NodeId, PreparedPart, Request, TxnId};

/// The work that a request gets as it arrives or at a time after that, and that all which were set aside get in a turn.
const ARRIVAL_BYTES: isize = 16 << 10;
const TURN_BYTES: isize = 256 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct Counter {
    aside: VecDeque<Job>,
    budget_bytes: isize,
}

#[derive(Clone, Debug)]
struct Job {
    from: NodeId,
    request: Request,
    /// The step that is being answered. After the part's own come those of its program, from which the leader may make the part anew.
    at: usize,
    progress: Progress,
    answer_bytes: usize,
    since_us: u64,
}

fn steps_from(part: &PreparedPart, at: usize) -> &[Step] {
    match (at.checked_sub(part.steps.len()), part.program()) {
        (None, _) => &part.steps[at..],
        (Some(at), Some(program)) => &program.steps[at..],
        (Some(_), None) => &[],
    }
}

fn op_at(part: &mut PreparedPart, at: usize) -> &mut Op {
    match at.checked_sub(part.steps.len()) {
        None => part.op_mut(at),
        Some(at) => &mut Arc::make_mut(part.program.as_mut().expect("it has this step")).steps[at].op,
    }
}

impl Job {
    fn id(&self) -> Option<TxnId> {
        if let Request::Part { id, .. } | Request::Read(id, _) = self.request { Some(id) } else { None }
    }

    /// Returns `None` if the budget runs out first.
    fn finish(&mut self, budget_bytes: &mut isize, cx: &mut Context) -> Option<()> {
        let (Request::Part { part, .. } | Request::Read(_, part)) = &mut self.request else {
            return Some(());
        };
        while let steps @ [Step { key, op, .. }, ..] = steps_from(part, self.at) {
            let is_own = || {
                self.at < part.steps.len()
                    || key.space == Space::All
                    || cx.settings.slots.shard_of(key) == cx.me.shard
            };
            if let Some(question) = Step::question(steps).filter(|_| is_own()) {
                let room_bytes = MAX_TRANSACTION_BYTES.saturating_sub(self.answer_bytes);
                let asked = (&key.name, &question);
                let before_bytes = *budget_bytes;
                let answer = cx.subscribers.answer(asked, room_bytes, &mut self.progress, budget_bytes);
                cx.count_steps(before_bytes.abs_diff(*budget_bytes) / LOOK_BYTES);
                let answer = answer?;
                self.progress = Progress::default();
                if let Some(answered) = op.answered(answer) {
                    self.answer_bytes += answered.payload_bytes();
                    *op_at(Arc::make_mut(part), self.at) = answered;
                }
            }
            self.at += 1;
        }
        Some(())
    }
}

impl Counter {
    pub fn wake_us(&self) -> u64 {
        if self.aside.is_empty() { u64::MAX } else { 0 }
    }

    pub fn begin_turn(&mut self) {
        self.budget_bytes = TURN_BYTES;
    }

    /// Returns the request with its answers, or else sets it aside.
    #[inline]
    pub fn admit(&mut self, from: NodeId, request: Request, cx: &mut Context) -> Option<Request> {
        // A step comes with the answer for that.
        if cx.subscribers.is_empty() { Some(request) } else { self.count(from, request, cx) }
    }

    fn count(&mut self, from: NodeId, request: Request, cx: &mut Context) -> Option<Request> {
        let (progress, since_us) = (Progress::default(), cx.now_us);
        let mut job = Job { from, request, at: 0, progress, answer_bytes: 0, since_us };
        if job.finish(&mut { ARRIVAL_BYTES }, cx).is_some() {
            return Some(job.request);
        }
        // Its delegate sends it again while it hears nothing.
        cx.count_steps(self.aside.len());
        if self.aside.iter().all(|other| other.id() != job.id()) {
            self.aside.push_back(job);
        }
        None
    }

    /// The next of those that has its answers. One that has waited for seconds is dropped, like a lost message.
    #[inline]
    pub fn poll(&mut self, cx: &mut Context) -> Option<(NodeId, Request)> {
        while let Some(mut job) = self.aside.pop_front_if(|_| self.budget_bytes > 0) {
            if cx.now_us > job.since_us + SILENCE_US {
                continue;
            }
            let mut share_bytes = ARRIVAL_BYTES;
            let is_done = job.finish(&mut share_bytes, cx).is_some();
            self.budget_bytes -= ARRIVAL_BYTES - share_bytes;
            if is_done {
                return Some((job.from, job.request));
            }
            self.aside.push_back(job);
        }
        None
    }

    /// Gives them back, since the replica no longer leads.
    pub fn drain(&mut self) -> impl Iterator<Item = (NodeId, Request)> {
        self.aside.drain(..).map(|job| (job.from, job.request))
    }
}

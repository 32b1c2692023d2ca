//! **Direct** requests: those for the one shard that this node leads, which are most of a busy leader's.
//!
//! They pass the same windows as any other, and the scheduler does the same with them. But it is called and not sent a message, and it
//! usually has their results [at once](Provisional). Each then waits only for a block to commit or for a read index, and those come in
//! order. So they wait in two lines here, and one number releases a whole batch. No table has an entry for them.
//!
//! One becomes an ordinary [`Attempt`] if the scheduler has no result at once, or steps down.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::{Answer, Warm};

use super::continuations::Requester;
use super::{Attempt, Copies, Delegate, Job};
use crate::context::Context;
use crate::provisional::Provisional;
use crate::routing::Directory;
use crate::warming::{BATCH, pop_rewinding};
use crate::{Decision, Effect, Event, Index, Mark, OriginTag, Outcome, Request, Term};

#[derive(Clone, Debug, Default)]
pub(super) struct Direct {
    /// The node has a scheduler that answers requests.
    is_open: bool,
    /// Those that the scheduler has yet to see, with their sequence numbers. It is empty between turns.
    unserved: VecDeque<(u64, Job)>,
    /// In the order of their read index rounds.
    reads: VecDeque<Served>,
    /// In the order of their blocks.
    writes: VecDeque<Served>,
}

#[derive(Clone, Debug)]
struct Served {
    /// The round or the block that it waits for.
    awaits: u64,
    sent: Sent,
    job: Job,
    answer: Answer,
    /// Only kept for the trace.
    decision: Option<Arc<Decision>>,
}

/// What an attempt would know of its only copy.
#[derive(Clone, Copy, Debug)]
struct Sent {
    sequence: u64,
    at_us: u64,
    origin: OriginTag,
}

impl Direct {
    pub fn len(&self) -> usize {
        self.unserved.len() + self.reads.len() + self.writes.len()
    }

    /// All of them, with their sequence numbers.
    pub fn jobs(&self) -> impl Iterator<Item = (u64, &Job)> {
        let served = self.reads.iter().chain(&self.writes).map(|served| (served.sent.sequence, &served.job));
        self.unserved.iter().map(|(sequence, job)| (*sequence, job)).chain(served)
    }

    #[inline]
    pub fn takes(&self, job: &Job, cx: &Context) -> bool {
        self.is_open
            && matches!(job.parts[..], [(shard, _)] if shard == cx.me.shard)
            && matches!(job.requester, Requester::Client(_))
            && job.turn.is_none()
            && (job.writes || job.is_read() && job.parts[0].1.token.is_none())
    }

    #[inline]
    pub fn push(&mut self, sequence: u64, job: Job) {
        self.unserved.push_back((sequence, job));
    }
}

/// The first in a line, unless it waits for more than is `done`.
#[inline]
fn pop_ready(line: &mut VecDeque<Served>, done: u64) -> Option<Served> {
    let served = line.pop_front_if(|first| first.awaits <= done)?;
    line.get(BATCH / 2).into_iter().for_each(|later| Warm::ToRead.value(later));
    line.get(BATCH / 4).into_iter().for_each(|later| Warm::ToWrite.counts(&*later.job.parts[0].1));
    Some(served)
}

impl Delegate {
    pub fn has_unserved(&self) -> bool {
        !self.direct.unserved.is_empty()
    }

    /// What the scheduler should be given next, and whether its client has witnesses.
    #[inline]
    pub fn next_unserved(&self, directory: &Directory, cx: &Context) -> Option<(Request, bool)> {
        let (sequence, job) = self.direct.unserved.front()?;
        let request = job.request(self.id(*sequence, cx), 0, Some(cx.origin()), directory, cx);
        Some((request, job.is_witnessed && job.guards_lapse_us.is_none()))
    }

    /// The scheduler has been given the [next](Self::next_unserved) request.
    #[inline]
    pub fn on_served(&mut self, result: Option<Provisional>, directory: &Directory, cx: &mut Context) {
        let (sequence, job) = pop_rewinding(&mut self.direct.unserved).expect("it has just been served");
        let sent = Sent { sequence, at_us: cx.now_us, origin: cx.origin() };
        let (line, awaits, answer, decision) = match result {
            None => return self.await_as_attempt(sent, job, directory, cx),
            Some(Provisional::Witnessed { term, verdict }) => {
                return self.answer_unconfirmed(sent, job, verdict.into(), term, cx);
            }
            Some(Provisional::Read { round, verdict }) => {
                (&mut self.direct.reads, round, verdict.into(), None)
            }
            Some(Provisional::Write { index, decision }) => {
                let answer = Answer::of(&decision.verdicts);
                (&mut self.direct.writes, index, answer, cx.settings.trace.then_some(decision))
            }
        };
        line.push_back(Served { awaits, sent, job, answer, decision });
    }

    /// Queues those for which the scheduler has had no time like any other requests.
    pub fn send_unserved(&mut self, directory: &mut Directory, cx: &mut Context) {
        while let Some((sequence, job)) = self.direct.unserved.pop_front() {
            self.send_attempt(self.id(sequence, cx), job, Vec::new(), directory, cx);
        }
    }

    /// Answers all up to the `confirmed` round and the block `commit`. Both must be of the leadership that has served them.
    pub fn answer_direct(&mut self, confirmed: u64, commit: Index, cx: &mut Context) {
        while let Some(Served { sent, job, answer, decision, .. }) =
            pop_ready(&mut self.direct.writes, commit)
        {
            if let Some(decision) = decision {
                let id = self.id(sent.sequence, cx);
                cx.report(Event::Delivered(id, decision.timestamp));
                cx.report(Event::Learned(id, Outcome::Decided(decision)));
            }
            cx.tracer.end(self.id(sent.sequence, cx), true, cx.monotonic_us);
            self.leave_windows_answered(&job, sent.at_us, true, cx);
            self.note_unreleased(&job);
            self.conclude(job, answer, cx);
        }
        while let Some(Served { sent, job, answer, .. }) = pop_ready(&mut self.direct.reads, confirmed) {
            self.end_read(sent, &job, cx);
            self.conclude_read(job, answer, cx);
        }
    }

    #[inline]
    fn answer_unconfirmed(&mut self, sent: Sent, job: Job, answer: Answer, term: Term, cx: &mut Context) {
        let Requester::Client(ticket) = job.requester else {
            unreachable!("only clients' requests are direct")
        };
        self.end_read(sent, &job, cx);
        self.quotas.leave(job.footprint);
        cx.mark(Mark::ReadLeftToWitnesses);
        cx.emit(Effect::ReplyUnconfirmed(ticket, answer, term));
    }

    #[inline]
    fn end_read(&mut self, sent: Sent, job: &Job, cx: &mut Context) {
        let id = self.id(sent.sequence, cx);
        cx.tracer.on_read_reply(id, cx.me, cx.monotonic_us);
        cx.tracer.end(id, true, cx.monotonic_us);
        self.leave_windows_answered(job, sent.at_us, false, cx);
    }

    /// Says whether the node has a scheduler that answers requests. One that waits for slow disks answers no reads.
    #[inline]
    pub fn set_direct(&mut self, is_open: bool, directory: &mut Directory, cx: &mut Context) {
        self.direct.is_open = is_open;
        while let Some(Served { sent, job, .. }) = self.direct.reads.pop_front_if(|_| !is_open) {
            self.send_attempt(self.id(sent.sequence, cx), job, Vec::new(), directory, cx);
        }
    }

    /// The scheduler is gone, and its results may never hold. Its successor is asked once it is found.
    pub fn on_stepped_down(&mut self, directory: &Directory, cx: &mut Context) {
        let Direct { reads, writes, .. } = &mut self.direct;
        for Served { sent, job, .. } in [reads, writes].map(std::mem::take).into_iter().flatten() {
            cx.mark(Mark::DirectInterrupted);
            self.await_as_attempt(sent, job, directory, cx);
        }
    }

    /// Leaves the reads that are too old to the sweep of attempts, which gives them up.
    pub(super) fn sweep_direct(&mut self, directory: &Directory, cx: &mut Context) {
        self.release_direct_reads(cx.timing.refuse_us, directory, cx);
    }

    /// Makes ordinary attempts of the reads that are older than this.
    pub(super) fn release_direct_reads(&mut self, age_us: u64, directory: &Directory, cx: &mut Context) {
        if self.direct.reads.front().is_some_and(|first| cx.now_us - first.sent.at_us > cx.timing.retry_us) {
            cx.count_steps(self.direct.reads.len());
            for served in std::mem::take(&mut self.direct.reads) {
                if cx.now_us - served.job.arrived_us > age_us {
                    self.await_as_attempt(served.sent, served.job, directory, cx);
                } else {
                    self.direct.reads.push_back(served);
                }
            }
        }
    }

    /// Makes it an attempt of which one copy has been sent.
    fn await_as_attempt(&mut self, sent: Sent, job: Job, directory: &Directory, cx: &Context) {
        let mut attempt = Attempt::new(job, Vec::new(), sent.at_us, directory, cx);
        attempt.copies[0] = Copies { count: 1, origin: Some(sent.origin) };
        self.keep_attempt(sent.sequence, attempt);
    }
}

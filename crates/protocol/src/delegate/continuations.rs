//! Requests that take more than one transaction or read.
//!
//! A postponed attempt has changed nothing, and is repeated once the reason for it is removed. A [walk](super::walking)
//! continues chunk by chunk. The client gets one reply, at the end.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::{
    Answer, Control, ControlOp, Due, ExpiryOp, Output, Part, RestoreStage, RetryReason, Transaction, Walk,
    WalkResult, WriteDeadline,
};

use super::{Delegate, Job};
use crate::context::Context;
use crate::{Effect, Event, Mark, Prepared, Refusal, Ticket, TxnId};

/// Who waits for a job.
#[derive(Clone, Debug)]
pub(super) enum Requester {
    Client(Ticket),
    Walker(Box<Walker>),
    /// The job expires keys, so that the [`Postponed`] one with this number can run.
    Postponed(u64),
    /// The job deletes expired keys in the background.
    ActiveExpiry,
    /// The job is a step of a move or a mark, which its sender knows by this number.
    Mover(u64),
}

/// A job that waits for its keys to be expired.
#[derive(Clone, Debug)]
pub(super) struct Postponed {
    pub job: Job,
    /// The due keys of each shard that has not been asked yet.
    unsent: Vec<Vec<Due>>,
    /// How many shards have been asked, and have yet to answer.
    awaited: usize,
}

/// The jobs that expire keys in the background.
#[derive(Clone, Debug, Default)]
pub(super) struct Reaping {
    in_flight: usize,
    /// The entries of the expiry index that they have removed, since somebody last asked.
    removed: usize,
    /// One has left due fields in a hash, since somebody last asked.
    has_left_fields: bool,
}

/// A client's walk.
#[derive(Clone, Debug)]
pub(super) struct Walker {
    pub ticket: Ticket,
    pub walk: Walk,
    /// What the earlier chunks have found.
    pub walked: WalkResult,
    /// The legs that shards have read ahead, by the cursors at which they begin.
    pub ahead: skein_data::Map<u64, WalkResult>,
    /// `None` unless it has had its own snapshots taken.
    pub restart: Option<Restart>,
}

/// What a walk needs to start again with new snapshots.
#[derive(Clone, Debug)]
pub(super) struct Restart {
    pub walk: Walk,
    /// The deadline of its first attempt, after which it is refused instead.
    pub until_us: u64,
    pub count: u32,
}

impl Job {
    pub(super) fn sent_as(&self, id: TxnId) -> Event {
        match self.requester {
            Requester::Client(ticket) => Event::Multicast(id, ticket),
            Requester::Walker(ref walker) => Event::Multicast(id, walker.ticket),
            Requester::Mover(_) => Event::Controlling(
                id,
                Box::new(self.parts[0].1.control().expect("the mover sends only controls").clone()),
            ),
            Requester::Postponed(_) | Requester::ActiveExpiry => {
                let steps = self.parts.iter().flat_map(|(_, part)| &part.steps);
                Event::Expiring(id, Transaction { steps: steps.cloned().collect(), token: None })
            }
        }
    }

    /// Whether an attempt may be given up without knowing its outcome: it only reads, deletes expired keys, or is a control.
    pub(super) fn is_harmless(&self) -> bool {
        !self.writes
            || matches!(
                self.requester,
                Requester::Postponed(_) | Requester::ActiveExpiry | Requester::Mover(_)
            )
    }
}

impl Delegate {
    /// How many calls of [`Delegate::reap`] are still in flight.
    pub fn reaping(&self) -> usize {
        self.reaping.in_flight
    }

    /// How many keys they have dealt with since the last call.
    pub fn take_reaped(&mut self) -> usize {
        std::mem::take(&mut self.reaping.removed)
    }

    /// Whether they have left due fields since the last call.
    pub fn take_fields_left(&mut self) -> bool {
        std::mem::take(&mut self.reaping.has_left_fields)
    }

    /// Expires keys on nobody's behalf.
    pub fn reap(&mut self, due: impl IntoIterator<Item = Due>, cx: &Context) {
        self.reaping.in_flight += 1;
        self.expire(due, Requester::ActiveExpiry, cx);
    }

    fn expire(&mut self, due: impl IntoIterator<Item = Due>, requester: Requester, cx: &Context) {
        self.submit_own(Prepared::new(Due::expire(due), &cx.settings.slots), requester, cx);
    }

    /// Sends a step of a move. Its answer or refusal comes under `number`, and says nothing of an attempt that was given up.
    pub fn control(&mut self, number: u64, control: Control, cx: &Context) {
        // Any other step that comes late finds another stage. This one would close a cluster that has gone into use.
        let closes = matches!(control.action, ControlOp::Restore { next: RestoreStage::Closed, .. });
        let mut request = Prepared::new(control.request(), &cx.settings.slots);
        request.set_write_deadline(closes.then(|| WriteDeadline::new(cx.monotonic_us, 0)));
        self.submit_own(request, Requester::Mover(number), cx);
    }

    #[inline]
    pub fn take_control_answers(&mut self) -> Vec<(u64, Result<Answer, Refusal>)> {
        std::mem::take(&mut self.control_answers)
    }

    fn submit_own(&mut self, request: Prepared, requester: Requester, cx: &Context) {
        let job = Job::new(requester, request, cx);
        self.quotas.enter(job.footprint);
        self.resume(job);
    }

    /// Each shard expires its keys in a transaction of its own. One across shards could be left in doubt, and so a mere read
    /// would lock keys for as long as another shard is down.
    fn postpone(&mut self, job: Job, due: Vec<Due>, cx: &Context) {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for due in due {
            by_shard.entry(cx.settings.slots.shard_of(&due.key)).or_default().push(due);
        }
        self.postponements += 1;
        let postponed = Postponed { job, unsent: by_shard.into_values().collect(), awaited: 0 };
        self.advance_postponed(self.postponements, postponed, cx);
    }

    /// Asks as many shards at once as the quotas allow, and at least one. The job goes on after the last has answered.
    fn advance_postponed(&mut self, number: u64, mut postponed: Postponed, cx: &Context) {
        while (postponed.awaited == 0 || self.has_room(cx))
            && let Some(due) = postponed.unsent.pop()
        {
            postponed.awaited += 1;
            self.expire(due, Requester::Postponed(number), cx);
        }
        match postponed.awaited {
            0 => self.resume(postponed.job),
            _ => _ = self.postponed.insert(number, postponed),
        }
    }

    /// A postponed job shares the first refusal of any of its shards.
    fn on_expired(&mut self, number: u64, result: Result<Answer, Refusal>, cx: &mut Context) {
        let Some(mut postponed) = self.postponed.remove(&number) else { return };
        postponed.awaited -= 1;
        match result {
            Ok(_) => self.advance_postponed(number, postponed, cx),
            Err(_) => self.reply(postponed.job, result, cx),
        }
    }

    pub(super) fn resume(&mut self, job: Job) {
        self.held.push(job);
        self.resumed = true;
    }

    /// Replies to a decided attempt's requester, or continues its request.
    #[inline]
    pub(super) fn conclude(&mut self, mut job: Job, answer: Answer, cx: &mut Context) {
        if job.turn.is_some() && answer.is_final() {
            self.lines.end(&mut job);
        }
        match (answer, &job.requester) {
            (Answer::Postponed(retry_reason), _) => self.prepare_retry(job, *retry_reason, cx),
            (Answer::Committed(outputs), Requester::Walker(_)) => self.walk_on(job, outputs, cx),
            // Its snapshot is gone, or so many of the due keys have been renewed that reading them is too expensive.
            (_, Requester::Walker(_)) => self.restart_walk(job, cx),
            (answer, &Requester::Client(ticket)) => {
                self.quotas.leave(job.footprint);
                cx.emit(Effect::Reply(ticket, Ok(answer)));
            }
            (answer, _) => self.reply(job, Ok(answer), cx),
        }
    }

    #[cold]
    fn prepare_retry(&mut self, mut job: Job, retry_reason: RetryReason, cx: &mut Context) {
        match retry_reason {
            RetryReason::Due(due) => {
                cx.mark(Mark::PostponedForExpiry);
                self.postpone(job, due, cx);
            }
            RetryReason::Moved => self.reroute(job, cx),
            RetryReason::Guesses(_) => unreachable!("no request has steps that guess"),
            RetryReason::OutputQuotas(quotas) => {
                for ((_, part), output_quota_bytes) in job.parts.iter_mut().zip(quotas) {
                    let sharing = part.sharing().cloned();
                    *part = Arc::new(
                        Part { output_quota_bytes: Some(output_quota_bytes), ..Part::clone(part) }.into(),
                    );
                    Arc::make_mut(part).set_sharing(sharing);
                }
                self.resume(job);
            }
        }
    }

    pub(super) fn reply(&mut self, mut job: Job, result: Result<Answer, Refusal>, cx: &mut Context) {
        self.lines.end(&mut job);
        self.quotas.leave(job.footprint);
        match job.requester {
            Requester::Client(ticket) => cx.emit(Effect::Reply(ticket, result)),
            Requester::Walker(walker) => {
                self.leave_snapshots(&walker.walk, walker.walk.end, cx);
                cx.emit(Effect::Reply(walker.ticket, result));
            }
            Requester::Mover(number) if job.parts[0].1.control().is_some_and(Control::is_for_a_tool) => {
                let counter = match &result {
                    Ok(Answer::Committed(outputs))
                        if let [(_, Output::Integer(counter)), ..] = outputs[..] =>
                    {
                        Some(counter as u64)
                    }
                    _ => None,
                };
                cx.report(Event::Marked(number, counter));
            }
            Requester::Mover(number) => self.control_answers.push((number, result)),
            Requester::Postponed(number) => self.on_expired(number, result, cx),
            Requester::ActiveExpiry => {
                self.reaping.in_flight -= 1;
                if let Ok(Answer::Committed(outputs)) = result {
                    self.reaping.removed +=
                        outputs.iter().filter(|(_, output)| *output != Output::Nil).count();
                    self.reaping.has_left_fields |=
                        outputs.iter().any(|(_, output)| *output == ExpiryOp::MORE_ARE_DUE);
                }
            }
        }
    }
}

//! A blocking command, from its first attempt to its reply.
//!
//! Each attempt is an ordinary transaction. The command takes effect in the one that finds something, and all others change nothing.
//! In between it waits for a hint, and holds no lock.
//!
//! A pop of several keys first reads which of them exist. It then pops the first of those, on condition that those before it are still
//! missing. Unlike a procedure, that does not depend on which element comes out, so the workers of a busy queue do not fail each other.

use skein_data::{
    Answer, AwaitedKey, Blob, CollectionOp, Condition, Key, Op, Output, Rejection, Step, StreamId, StreamOp,
    Transaction, Want,
};

use super::Request;
use crate::error::Error;
use crate::plan::{Goal, Plan, Waiting};

/// The pause after a refused attempt doubles from the first to the second.
const PAUSES_US: (u64, u64) = (20_000, 1_000_000);

pub(super) struct Blocked {
    goal: Goal,
    /// The attempt to make after a wait.
    first_attempt: Transaction,
    /// For each stream, the id up to which it has nothing to give.
    passed: Vec<StreamId>,
    deadline_us: u64,
    next: Next,
    /// What it gets at its timeout if no attempt has been answered.
    refusal: Option<Error>,
    has_found_nothing: bool,
    pause_us: u64,
    pub has_waited: bool,
    pub outlasts_refusals: bool,
}

#[derive(Clone, Copy)]
enum Next {
    Try,
    /// Pop the key with this index.
    Pop(usize),
    Wait,
    Pause,
}

/// How a blocking command ends without an answer.
pub(super) enum Unanswered {
    TimedOut,
    Refused(Error),
}

fn transaction<'a>(steps: impl Iterator<Item = (&'a Blob, Op)>) -> Transaction {
    let step = |(position, (key, op)): (u32, (&Blob, Op))| Step { position, key: Key::data(key.clone()), op };
    Transaction { steps: (0..).zip(steps).map(step).collect(), token: None }
}

/// Whether an attempt with this answer has taken or found something.
pub(super) fn has_items(answer: &Answer) -> bool {
    matches!(answer, Answer::Committed(outputs) if outputs.iter().any(|(_, it)| !it.items().is_empty()))
}

impl Blocked {
    pub fn new(plan: Plan, now_us: u64) -> Option<Self> {
        let (planned, Waiting { timeout_ms, goal }) = (plan.transaction, *plan.waiting?);
        let first_attempt = match &goal {
            Goal::Pop { keys, .. } => transaction(keys.iter().map(|key| (key, Op::Exists))),
            Goal::Move(_) | Goal::ReadNew(_) => planned,
            Goal::Read { .. } => {
                let reads = planned.steps.iter().map(|step| (&step.key.name, step.op.clone()));
                let last_ids = planned.steps.iter().map(|step| (&step.key.name, StreamOp::LastId.into()));
                transaction(reads.chain(last_ids))
            }
        };
        let timeout_us = if timeout_ms == 0 { u64::MAX } else { timeout_ms.saturating_mul(1_000) };
        Some(Self {
            goal,
            first_attempt,
            passed: Vec::new(),
            deadline_us: now_us.saturating_add(timeout_us),
            next: Next::Try,
            refusal: None,
            has_found_nothing: false,
            pause_us: 0,
            has_waited: false,
            outlasts_refusals: true,
        })
    }

    /// Must not be called while an attempt is in flight, since that may yet take something.
    pub fn next_request(&mut self, now_us: u64) -> Result<Request, Unanswered> {
        if now_us >= self.deadline_us {
            if self.has_found_nothing {
                return Err(Unanswered::TimedOut);
            } else if let Some(refusal) = self.refusal.take() {
                return Err(Unanswered::Refused(refusal));
            }
        }
        if matches!((self.next, &self.goal), (Next::Try, Goal::Pop { keys, .. }) if keys.len() == 1) {
            self.next = Next::Pop(0);
        }
        let (keys, until_us) = match (self.next, &self.goal) {
            (Next::Pop(at), Goal::Pop { keys, pop, .. }) => {
                let guards = keys[..at].iter().map(|key| (key, Op::Guard(Condition::Absent)));
                return Ok(Request::Run(transaction(guards.chain([(&keys[at], pop.clone())])).into()));
            }
            (Next::Try | Next::Pop(_), _) => return Ok(Request::Run(self.first_attempt.clone().into())),
            (Next::Wait, _) => {
                let mut keys = self.awaited();
                // Of a stream that is named twice, the lower id counts.
                keys.sort_unstable();
                keys.dedup_by(|(key, _), (earlier, _)| key == earlier);
                (
                    keys,
                    if self.could_miss_entries() {
                        self.deadline_us.min(now_us + PAUSES_US.1)
                    } else {
                        self.deadline_us
                    },
                )
            }
            (Next::Pause, _) => (Vec::new(), self.deadline_us.min(now_us + self.pause_us)),
        };
        (self.next, self.has_waited) = (Next::Try, true);
        Ok(Request::Wait { keys, until_us })
    }

    pub fn unblock(&mut self, with_error: bool) {
        self.deadline_us = 0;
        if with_error {
            (self.has_found_nothing, self.refusal) = (false, Some(Error::Unblocked));
        }
    }

    /// `$` and `+` stand for the stream's end when the command is sent. A later attempt would skip what has been added since.
    fn knows_its_start(&self) -> bool {
        !matches!(&self.goal, Goal::Read { after, .. } if after.contains(&None))
    }

    /// Whether it waits for a higher id than it asks for. The stream could be deleted, and begin again between the two.
    fn could_miss_entries(&self) -> bool {
        matches!(&self.goal, Goal::Read { after, .. } if !after.iter().flatten().eq(&self.passed))
    }

    fn awaited(&self) -> Vec<AwaitedKey> {
        match &self.goal {
            Goal::Pop { keys, pop, .. } => {
                let want = if matches!(pop, Op::Collection(op) if matches!(**op, CollectionOp::List(_))) {
                    Want::Element
                } else {
                    Want::Member
                };
                keys.iter().map(|key| (key.clone(), want.clone())).collect()
            }
            Goal::ReadNew(group) => self
                .first_attempt
                .steps
                .iter()
                .map(|step| (step.key.name.clone(), Want::NewTo(group.clone())))
                .collect(),
            Goal::Move(source) => vec![(source.clone(), Want::Element)],
            Goal::Read { .. } => {
                let keys = self.first_attempt.steps.iter().map(|step| step.key.name.clone());
                keys.zip(self.passed.iter().copied().map(Want::EntryAfter)).collect()
            }
        }
    }

    /// Takes the end of an attempt, and returns the command's own answer once it has one.
    pub fn on_answer(&mut self, answer: &Result<Answer, Error>) -> Option<Result<Answer, Error>> {
        let pause_us = std::mem::take(&mut self.pause_us);
        self.next = match (answer, self.next, &self.goal) {
            (Err(refusal @ Error::Refused(_)), ..) if self.outlasts_refusals && self.knows_its_start() => {
                (self.refusal, self.pause_us) =
                    (Some(refusal.clone()), (2 * pause_us).clamp(PAUSES_US.0, PAUSES_US.1));
                Next::Pause
            }
            (Ok(Answer::Rejected(Rejection::Conflict)), ..) => Next::Try,
            (Ok(found @ Answer::Committed(outputs)), Next::Pop(at), Goal::Pop { keys, output, .. })
                if has_items(found) =>
            {
                let (_, popped) = outputs.last().expect("it has items");
                return Some(Ok(Answer::Committed(vec![(0, output(keys[at].clone(), popped.clone()))])));
            }
            // The later keys may have elements.
            (Ok(Answer::Committed(_)), Next::Pop(at), Goal::Pop { keys, .. }) if at + 1 < keys.len() => {
                Next::Try
            }
            (Ok(nothing @ Answer::Committed(outputs)), ..) if !has_items(nothing) => {
                match outputs.iter().position(|(_, exists)| *exists == Output::flag(true)) {
                    Some(at) => Next::Pop(at),
                    None => {
                        self.has_found_nothing = true;
                        self.note_last_ids(outputs);
                        Next::Wait
                    }
                }
            }
            _ => return Some(answer.clone()),
        };
        None
    }

    /// `$` keeps the meaning that it had in the first attempt. And a last id whose entry has been deleted must not wake the command again.
    fn note_last_ids(&mut self, outputs: &[(u32, Output)]) {
        let Goal::Read { after, limit } = &mut self.goal else { return };
        let last_ids =
            outputs[after.len()..].iter().map(|(_, id)| id.string().and_then(|id| StreamId::parse(id, 0)));
        self.passed.clear();
        for ((after, last_id), step) in after.iter_mut().zip(last_ids).zip(&mut self.first_attempt.steps) {
            let last_id = last_id.unwrap_or_default();
            let after = *after.get_or_insert(last_id);
            step.op = StreamOp::after(after, *limit).into();
            self.passed.push(after.max(last_id));
        }
    }
}

//! A blocking command, from its first attempt to its reply.
//!
//! Each attempt is an ordinary transaction. The command takes effect in the one that finds something, and all others change nothing.
//! In between it waits for a hint, and holds no lock.
//!
//! A command **looks** with a read before it **takes** with a write. A fault can delay a write until its client has gone, and one that
//! was sent to an empty queue would then take what has been pushed since.
//!
//! A pop takes from the first key at which it has seen something, on condition that those before it are still
//! missing. Unlike a procedure, that does not depend on which element comes out, so the workers of a busy queue do not fail each other.
//!
//! If the same pop follows it in its pipeline, it also counts the key's elements, and takes for as many of those pops as they suffice for.

use std::collections::BTreeSet;

use skein_data::{
    Answer, AwaitedKey, CollectionOp, Condition, Key, ListOp, Op, Output, Rejection, SortedSetOp, Span, Step,
    StepError, StreamId, StreamOp, Transaction, ValueType, Want,
};

use super::{Request, group_look};
use crate::error::Error;
use crate::plan::{Goal, Plan, Waiting};

/// The pause after a refused attempt doubles from the first to the second.
const PAUSES_US: (u64, u64) = (20_000, 1_000_000);

/// What a node keeps for each key of a blocked command, besides its name.
const KEY_BYTES: usize = 512;

pub(super) struct Blocked {
    goal: Goal,
    /// The attempt to make after a wait.
    look: Transaction,
    /// The attempt to make if that has seen something, unless it is a pop.
    take: Transaction,
    /// The keys that have become another type since it began to wait, by index. They count as having nothing.
    mistyped: BTreeSet<usize>,
    /// For each stream, the id up to which it has nothing to give.
    passed: Vec<StreamId>,
    /// On the monotonic clock.
    began_us: u64,
    deadline_us: u64,
    next: Next,
    /// What it gets at its timeout if no attempt has been answered.
    refusal: Option<Error>,
    pub has_found_nothing: bool,
    pause_us: u64,
    /// Roughly the memory that its node needs for it.
    pub size_bytes: usize,
    pub has_waited: bool,
    pub outlasts_refusals: bool,
    /// How many commands right behind it are [the same](Self::is_like). Its pipeline says so before each request.
    pub alike: usize,
    /// For how many commands its next take is.
    takers: usize,
    /// A take for so many has failed, perhaps only for its size.
    pub failed_takers: usize,
    /// Once it has its own answer, those of the commands behind it.
    pub further_answers: Vec<Answer>,
}

#[derive(Clone, Copy)]
enum Next {
    Look,
    Count(usize),
    /// A pop takes from the key with this index.
    Take(usize),
    Wait,
    Pause,
}

/// How a blocking command ends without an answer.
pub(super) enum Unanswered {
    TimedOut,
    Refused(Error),
}

pub(super) fn transaction(steps: impl Iterator<Item = (Key, Op)>) -> Transaction {
    let step = |(position, (key, op)): (u32, (Key, Op))| Step { position, key, op };
    Transaction { steps: (0..).zip(steps).map(step).collect(), token: None }
}

fn popped_type(pop: &Op) -> ValueType {
    match pop {
        Op::Collection(op) if matches!(**op, CollectionOp::List(_)) => ValueType::List,
        _ => ValueType::SortedSet,
    }
}

/// The read that counts a key's elements, and how many of them `pop` takes.
fn counting(pop: &Op) -> (Op, u64) {
    match pop {
        Op::Collection(op) if let CollectionOp::List(ListOp::Pop(_, each)) = **op => {
            (ListOp::Length.into(), each)
        }
        Op::Collection(op) if let CollectionOp::SortedSet(SortedSetOp::Pop(_, each)) = **op => {
            (SortedSetOp::Count(Span::Indexes(0, -1)).into(), each)
        }
        _ => unreachable!("no other pop blocks"),
    }
}

/// Whether an attempt with this answer has taken or found something.
pub(super) fn has_items(answer: &Answer) -> bool {
    matches!(answer, Answer::Committed(outputs) if outputs.iter().any(|(_, it)| !it.items().is_empty()))
}

impl Blocked {
    pub fn new(plan: Plan, now_us: u64) -> Option<Self> {
        let database = plan.database();
        let (planned, Waiting { timeout_ms, goal }) = (plan.transaction, *plan.waiting?);
        let look = match &goal {
            Goal::Pop { keys, .. } => {
                transaction(keys.iter().map(|key| (database.key(key.clone()), Op::Type)))
            }
            Goal::Move(source) => transaction([(database.key(source.clone()), Op::Type)].into_iter()),
            Goal::ReadNew(group) => transaction(group_look::reads(&planned.steps, group)),
            Goal::Read { .. } => {
                let reads = planned.steps.iter().map(|step| (step.key.clone(), step.op.clone()));
                let last_ids = planned.steps.iter().map(|step| (step.key.clone(), StreamOp::LastId.into()));
                transaction(reads.chain(last_ids))
            }
        };
        let timeout_us = if timeout_ms == 0 { u64::MAX } else { timeout_ms.saturating_mul(1_000) };
        Some(Self {
            size_bytes: look.steps.iter().map(|step| KEY_BYTES + 2 * step.key.name.len()).sum(),
            take: if matches!(goal, Goal::Move(_) | Goal::ReadNew(_)) {
                planned
            } else {
                Transaction::default()
            },
            goal,
            look,
            mistyped: BTreeSet::new(),
            passed: Vec::new(),
            began_us: now_us,
            deadline_us: now_us.saturating_add(timeout_us),
            next: Next::Look,
            refusal: None,
            has_found_nothing: false,
            pause_us: 0,
            has_waited: false,
            outlasts_refusals: true,
            alike: 0,
            takers: 1,
            failed_takers: 0,
            further_answers: Vec::new(),
        })
    }

    /// Whether both are pops that take the same from the same keys. Their timeouts may differ.
    pub fn is_like(&self, other: &Plan) -> bool {
        let (Goal::Pop { keys, pop, .. }, Some(waiting)) = (&self.goal, &other.waiting) else { return false };
        matches!(&waiting.goal, Goal::Pop { keys: others, pop: same, .. } if keys == others && pop == same)
            && self.look.steps[0].key.database == other.database()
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
        let (keys, until_us) = match (self.next, &self.goal) {
            (Next::Count(at), Goal::Pop { pop, .. }) => {
                let count = (self.look.steps[at].key.clone(), counting(pop).0);
                return Ok(Request::Run(transaction([count].into_iter()).into()));
            }
            (Next::Take(at), Goal::Pop { pop, .. }) => {
                let as_seen =
                    |at| if self.mistyped.contains(&at) { Condition::Exists } else { Condition::Absent };
                let guards = (0..at).map(|at| (self.look.steps[at].key.clone(), Op::Guard(as_seen(at))));
                let pops = std::iter::repeat_n((self.look.steps[at].key.clone(), pop.clone()), self.takers);
                return Ok(Request::Run(transaction(guards.chain(pops)).into()));
            }
            (Next::Count(_) | Next::Take(_), _) => return Ok(Request::Run(self.take.clone().into())),
            (Next::Look, _) => {
                let mut look = self.look.clone();
                if let Goal::Read { after, .. } = &self.goal {
                    let failing = self.mistyped.iter().flat_map(|&at| [at, after.len() + at]);
                    failing.for_each(|at| look.steps[at].op = Op::Type);
                }
                if let Goal::Read { after, limit } = &self.goal
                    && let (&[Some(after)], &[awaited]) = (&after[..], &self.passed[..])
                {
                    let op = Op::missed([after, awaited], *limit, now_us - self.began_us);
                    look.steps.push(Step { op, ..look.steps[1].clone() });
                }
                return Ok(Request::Run(look.into()));
            }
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
        (self.next, self.has_waited) = (Next::Look, true);
        self.mistyped.clear();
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
            Goal::Pop { pop, .. } => {
                let want = if popped_type(pop) == ValueType::List { Want::Element } else { Want::Member };
                self.look.steps.iter().map(|step| (step.key.clone(), want.clone())).collect()
            }
            Goal::ReadNew(group) => {
                self.look.steps.iter().map(|step| (step.key.clone(), Want::NewTo(group.clone()))).collect()
            }
            Goal::Move(_) => vec![(self.look.steps[0].key.clone(), Want::Element)],
            Goal::Read { .. } => {
                let keys = self.look.steps.iter().map(|step| step.key.clone());
                keys.zip(self.passed.iter().copied().map(Want::EntryAfter)).collect()
            }
        }
    }

    /// Takes the end of an attempt, and returns the command's own answer once it has one.
    pub fn on_answer(&mut self, answer: &Result<Answer, Error>) -> Option<Result<Answer, Error>> {
        let (pause_us, takers) = (std::mem::take(&mut self.pause_us), std::mem::replace(&mut self.takers, 1));
        self.next = match (answer, self.next, &self.goal) {
            (Err(refusal @ Error::Refused(_)), ..) if self.outlasts_refusals && self.knows_its_start() => {
                (self.refusal, self.pause_us) =
                    (Some(refusal.clone()), (2 * pause_us).clamp(PAUSES_US.0, PAUSES_US.1));
                Next::Pause
            }
            (Ok(Answer::Rejected(Rejection::Conflict)), ..) => Next::Look,
            (Ok(Answer::Committed(outputs)), Next::Count(at), Goal::Pop { pop, .. })
                if let [(_, Output::Integer(elements @ 1..))] = outputs[..] =>
            {
                self.takers = (elements as u64).div_ceil(counting(pop).1).min(1 + self.alike as u64) as usize;
                Next::Take(at)
            }
            (Ok(_), Next::Count(_), _) => Next::Look,
            (Err(_) | Ok(Answer::Rejected(_)), ..) if takers > 1 => {
                self.failed_takers = takers;
                Next::Look
            }
            (_, _, Goal::Pop { .. }) if self.newly_mistyped(answer).is_some() => Next::Look,
            (_, _, Goal::Read { after, .. }) if self.newly_mistyped(answer).is_some() => {
                self.mistyped.extend(self.newly_mistyped(answer).map(|position| position % after.len()));
                Next::Look
            }
            (Ok(found @ Answer::Committed(outputs)), Next::Take(at), Goal::Pop { keys, output, .. })
                if has_items(found) =>
            {
                let popped = outputs.iter().map(|(_, popped)| popped).filter(|it| !it.items().is_empty());
                let mut answers =
                    popped.map(|it| Answer::Committed(vec![(0, output(keys[at].clone(), it.clone()))]));
                let own = answers.next().expect("it has items");
                self.further_answers = answers.collect();
                return Some(Ok(own));
            }
            // The later keys may have elements.
            (Ok(Answer::Committed(_)), Next::Take(at), Goal::Pop { keys, .. }) if at + 1 < keys.len() => {
                Next::Look
            }
            (Ok(nothing @ Answer::Committed(outputs)), ..) if !has_items(nothing) => {
                match outputs.iter().position(|(_, seen)| self.is_worth_taking(seen)) {
                    Some(at) => {
                        self.mistyped =
                            (0..at).filter(|&at| matches!(outputs[at].1, Output::Type(_))).collect();
                        // A key of another type has nothing to count, and a take gives the error.
                        let is_shared =
                            |pop| self.alike > 0 && outputs[at].1 == Output::Type(popped_type(pop));
                        match &self.goal {
                            Goal::Pop { pop, .. } if is_shared(pop) => Next::Count(at),
                            _ => Next::Take(at),
                        }
                    }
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

    /// The position of a step that has failed for its key's type. As in Redis, that is an error only until the command has blocked.
    fn newly_mistyped(&self, answer: &Result<Answer, Error>) -> Option<usize> {
        let Ok(Answer::Rejected(Rejection::Failed { error, position })) = answer else { return None };
        (self.has_found_nothing && *error == StepError::WrongType).then_some(*position as usize)
    }

    /// Whether a look with this output leads to a take. That also gives the error for a wrong type.
    fn is_worth_taking(&self, seen: &Output) -> bool {
        match (seen, &self.goal) {
            (Output::Type(_), _) if !self.has_found_nothing => true,
            (Output::Type(found), Goal::Pop { pop, .. }) => *found == popped_type(pop),
            (Output::Type(found), Goal::Move(_)) => *found == ValueType::List,
            _ => *seen == Output::flag(true),
        }
    }

    /// `$` keeps the meaning that it had in the first attempt. And a last id whose entry has been deleted must not wake the command again.
    fn note_last_ids(&mut self, outputs: &[(u32, Output)]) {
        let Goal::Read { after, limit } = &mut self.goal else { return };
        let last_ids =
            outputs[after.len()..].iter().map(|(_, id)| id.string().and_then(|id| StreamId::parse(id, 0)));
        self.passed.clear();
        for ((after, last_id), step) in after.iter_mut().zip(last_ids).zip(&mut self.look.steps) {
            let last_id = last_id.unwrap_or_default();
            let after = *after.get_or_insert(last_id);
            step.op = StreamOp::after(after, *limit).into();
            self.passed.push(after.max(last_id));
        }
    }
}

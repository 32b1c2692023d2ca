//! Reads an answer that a token has saved at level 1.
//!
//! An answer names steps by their positions, so a command must have the same positions at every level and in every release.
//! `XINFO GROUPS` and `XINFO STREAM FULL` broke that rule: at level 1 they were **short**, and lacked
//! their last step. A level only rises, so the short ones of a block are its first ones.

use skein_data::script::Cause;
use skein_data::{Answer, Op, Precision, Rejection, Step, StepError, Token};

use crate::NodeInfo;
use crate::error::Error;

/// How far a client's clock is taken to be ahead at most.
const CLOCK_SLACK_MS: u64 = 5_000;

/// No more layouts are compared.
const MAX_LAYOUTS: usize = 32;

/// What one command's steps can put in an answer.
#[derive(Clone, Copy)]
pub(crate) struct Traces {
    outputs: u16,
    can_decline: bool,
    /// It is a script, or a `PTTL`, which fails like one if it reads a second clock.
    can_raise: bool,
    /// It is the `ONCE` of a block that may have been answered at level 1.
    is_old_token: bool,
}

impl Traces {
    pub fn of(steps: &[Step]) -> Self {
        Self {
            outputs: steps.iter().filter(|step| !step.op.traits().is_silent).count() as u16,
            can_decline: matches!(steps, [Step { op: Op::Require(_), .. }, ..]),
            can_raise: matches!(steps, [step, ..] if matches!(step.op, Op::Eval(_)) || step.shows_time() == Some(Precision::Millis)),
            is_old_token: false,
        }
    }

    pub fn note_token(&mut self, token: &Token, node: &dyn NodeInfo) {
        let times_ms = token.sent_ms.zip(node.left_first_level_ms());
        self.is_old_token = times_ms.is_some_and(|(sent_ms, left_ms)| sent_ms <= left_ms + CLOCK_SLACK_MS);
    }
}

/// A command of a block, as this node has planned it.
pub(crate) struct Outline {
    /// The position after its last step.
    pub end: u32,
    pub traces: Traces,
    /// It had a step less at level 1.
    pub may_be_short: bool,
}

/// Whether `answer` is a rejection that may have been saved in several layouts, and names another command in each.
pub(crate) fn is_ambiguous(queued: impl Iterator<Item = Outline> + Clone, answer: &Answer) -> bool {
    let position = match answer {
        Answer::Rejected(Rejection::Declined { position } | Rejection::Failed { position, .. }) => *position,
        Answer::ScriptFailed(failure) => failure.position,
        _ => return false,
    };
    if !queued.clone().next().is_some_and(|once| once.traces.is_old_token) {
        return false;
    }
    let queued = &Vec::from_iter(queued);
    let all = queued.iter().filter(|command| command.may_be_short).count();
    let layouts = (0..=all).map(|short| Layout::new(queued, short)).filter(|layout| layout.explains(answer));
    let mut commands = layouts.map(|layout| layout.command_at(position));
    all >= MAX_LAYOUTS || commands.next().is_some_and(|first| commands.any(|other| other != first))
}

/// The reply to an [ambiguous](is_ambiguous) rejection. `None` if the usual one names no command either.
pub(crate) fn without_number(answer: &Answer) -> Option<Error> {
    let cause = match answer {
        Answer::Rejected(rejection) => &Cause::Rejected(*rejection),
        Answer::ScriptFailed(failure) => &failure.cause,
        _ => return None,
    };
    match cause {
        Cause::Rejected(Rejection::Declined { .. }) | Cause::Declined(_) => Some(Error::DeclinedSomewhere),
        Cause::Rejected(Rejection::Failed { error, .. }) => Some(Error::from(*error).aborts()),
        Cause::Error(text) => Some(Error::Script(String::from_utf8_lossy(text).into()).aborts()),
        Cause::Rejected(Rejection::Conflict) | Cause::NoSuchScript => None,
    }
}

/// The answer in the positions of `queued`, or `None` if it has those already.
pub(crate) fn translate(queued: impl Iterator<Item = Outline> + Clone, answer: &Answer) -> Option<Answer> {
    let all = queued.clone().filter(|command| command.may_be_short).count();
    if all == 0 {
        return None;
    }
    let queued = &Vec::from_iter(queued);
    let short = match answer {
        Answer::Committed(outputs) => {
            let planned: usize = queued.iter().map(|command| usize::from(command.traces.outputs)).sum();
            planned.checked_sub(outputs.len())?
        }
        // A rejection has one position, which may fit several layouts.
        _ => [0, all]
            .into_iter()
            .chain(1..all.min(MAX_LAYOUTS))
            .find(|&short| Layout::new(queued, short).explains(answer))?,
    };
    if short == 0 {
        return None;
    }
    let (layout, mut answer) = (Layout::new(queued, short), answer.clone());
    let translate = |position: &mut u32| *position = layout.own_position(*position);
    match &mut answer {
        Answer::Committed(outputs) => outputs.iter_mut().for_each(|(position, _)| translate(position)),
        Answer::Rejected(Rejection::Declined { position } | Rejection::Failed { position, .. }) => {
            translate(position)
        }
        Answer::ScriptFailed(failure) => translate(&mut failure.position),
        _ => {}
    }
    Some(answer)
}

/// The positions that a block has if so many of its commands are short.
struct Layout<'a> {
    queued: &'a [Outline],
    /// For each command, the position after its last step.
    ends: Vec<u32>,
}

impl<'a> Layout<'a> {
    fn new(queued: &'a [Outline], short: usize) -> Self {
        let mut all = 0;
        let end = |command: &Outline| {
            all += usize::from(command.may_be_short);
            command.end - short.min(all) as u32
        };
        Self { queued, ends: queued.iter().map(end).collect() }
    }

    /// The conditions of `EXEC` come after all commands.
    fn command_at(&self, position: u32) -> usize {
        self.ends.partition_point(|&end| end <= position)
    }

    fn own_position(&self, position: u32) -> u32 {
        let index = self.command_at(position);
        let (start, own_start) =
            index.checked_sub(1).map_or((0, 0), |before| (self.ends[before], self.queued[before].end));
        own_start + position - start
    }

    /// Whether the step that a rejection names could have caused it.
    fn explains(&self, rejection: &Answer) -> bool {
        let traces = |position| self.queued.get(self.command_at(position)).map(|command| command.traces);
        match *rejection {
            Answer::Rejected(Rejection::Declined { position }) => {
                traces(position).is_some_and(|it| it.can_decline)
            }
            Answer::Rejected(Rejection::Failed { position, error }) => {
                let index = self.command_at(position);
                let is_first_step = position == index.checked_sub(1).map_or(0, |before| self.ends[before]);
                match (self.queued.get(index).map(|command| command.may_be_short), error) {
                    (_, StepError::TooExpensive | StepError::OutputTooLarge) | (Some(false), _) => true,
                    (Some(true), StepError::NoSuchKey | StepError::WrongType) => is_first_step,
                    (Some(true), _) => false,
                    (None, _) => error == StepError::WrongType,
                }
            }
            Answer::ScriptFailed(ref failure) => traces(failure.position).is_some_and(|it| it.can_raise),
            _ => true,
        }
    }
}

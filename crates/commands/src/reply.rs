//! Turns a transaction's answer into its reply.
//!
//! An answer holds outputs by position and knows nothing of commands or of RESP. So another node can return a token's
//! saved answer, even in the other version of RESP: the resent commands supply the shapes again.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use skein_data::script::{Cause, ScriptFailure};
use skein_data::{Answer, Blob, Database, Key, Output, Rejection, Score, StepError, ValueType};

use crate::error::Error;
use crate::filter::{Filter, kind_name};
use crate::group_reply::GroupShape;
use crate::key_scan::KeyScan;
use crate::resp::{Writer, score_text};
use crate::saved_answer::{Outline, Traces, is_ambiguous, translate, without_number};
use crate::selection::Pending;
use crate::stream_reply::StreamShape;

/// The outputs of some steps, with their positions.
pub(crate) type Outputs<'a> = &'a [(u32, Output)];

/// How one command's outputs become its reply.
pub(crate) enum Shape {
    Ok,
    /// The first output, as it is.
    First,
    /// `OK` if the first output is 1, else null.
    OkIfSet,
    /// An array of all outputs.
    Each,
    /// The sum of all outputs.
    Sum,
    /// A type's name.
    Type,
    /// The first output, which is milliseconds unless it is negative, in seconds.
    Seconds,
    /// An array of all outputs, each as for `Seconds`.
    EachInSeconds,
    /// An array of the first output, the third, and so on.
    EveryOther,
    /// The first output and the only item of the second, or the null array if the first is `Nil`.
    RankAndScore,
    /// A whole hash.
    Fields(Columns),
    /// A cursor, and what passes the filter in a collection of this type.
    Scan(ValueType, Box<Filter>),
    /// The keys that a walk has found. The session gives it the outputs as they come.
    Keys(Box<KeyScan>),
    /// The first item of an array, or null if it has none.
    OnlyItem,
    /// An array as a set.
    Set,
    /// An array in which each name is followed by its value or score.
    Pairs,
    /// An array, or the null array for `Nil`.
    NullableArray,
    /// For `ZMPOP`: a key and its pairs, or the null array.
    KeyAndPairs,
    /// 1 for a commit, and 0 for a conflict.
    AllOrNone,
    /// `OK`. The outputs are the versions of these keys, for the session to remember.
    Watch(Box<[Key]>),
    /// `OK`, which selects this database for the connection.
    Select(Pending, Database),
    /// How a token's transaction ended.
    Outcome,
    /// The same, and its [reply](crate::layout).
    OutcomeAndReply,
    /// `OK`, for a requirement with this name.
    NamedRequirement(Box<Blob>),
    /// A reply that needs no shard, and was written when its command was queued.
    Written(Box<[u8]>),
    /// `TIME`, with the last [reading](ReplyFormat::read_time) in microseconds.
    Time(u64),
    /// The first output is a script's reply, in RESP3.
    Script,
    /// Each of these channels, followed by its output.
    Counts(Box<[Blob]>),
    /// The names in all outputs, each once.
    Union,
    Stream(StreamShape),
    Group(Box<GroupShape>),
}

/// Which parts of each field the reply includes. Tokens save it: add variants only at the end.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Columns {
    Names,
    Values,
    Both,
}

/// A command in a `MULTI` block.
pub(crate) struct Queued {
    pub shape: Shape,
    /// The position after its last step.
    pub end: u32,
    pub traces: Traces,
}

impl Queued {
    fn outline(&self) -> Outline {
        let may_be_short = matches!(self.shape, Shape::Stream(StreamShape::FullInfo | StreamShape::Groups));
        Outline { end: self.end, traces: self.traces, may_be_short }
    }
}

/// What a whole transaction's reply looks like.
pub(crate) enum ReplyFormat {
    Command(Shape),
    Block(Vec<Queued>),
}

impl ReplyFormat {
    /// Reads the clock for each `TIME`. Call it when the unit starts, and again whenever it starts anew.
    pub fn read_time(&mut self, unix_us: impl Fn() -> u64) {
        let read = |shape: &mut Shape| {
            if let Shape::Time(reading_us) = shape {
                *reading_us = unix_us();
            }
        };
        match self {
            Self::Command(shape) => read(shape),
            Self::Block(queued) => queued.iter_mut().for_each(|command| read(&mut command.shape)),
        }
    }

    pub fn write(&self, answer: &Result<Answer, Error>, out: &mut Writer) {
        let translated = match (self, answer) {
            (Self::Block(queued), Ok(answer))
                if is_ambiguous(queued.iter().map(Queued::outline), answer)
                    && let Some(error) = without_number(answer) =>
            {
                out.error(&error);
                return;
            }
            (Self::Block(queued), Ok(answer)) => {
                translate(queued.iter().map(Queued::outline), answer).map(Ok)
            }
            _ => None,
        };
        self.write_as_it_is(translated.as_ref().unwrap_or(answer), out);
    }

    /// For an answer whose positions are those of this format.
    pub fn write_as_it_is(&self, answer: &Result<Answer, Error>, out: &mut Writer) {
        match answer {
            Ok(Answer::WithLayout(saved)) => self.write_as_it_is(&Ok(saved.1.clone()), out),
            Ok(Answer::Committed(outputs)) => self.write_commit(outputs, out),
            Ok(Answer::Rejected(rejection)) => self.write_rejection(*rejection, out),
            Ok(Answer::TokenMisused) => _ = out.error(&Error::TokenMisused),
            Ok(Answer::TokenExpired) => _ = out.error(&Error::TokenExpired),
            Ok(Answer::SentInFuture) => _ = out.error(&Error::SentInFuture),
            Ok(Answer::ScriptFailed(failure)) => self.write_script_failure(failure, out),
            Ok(Answer::Postponed(_) | Answer::Stale(_)) => unreachable!("such a transaction is tried again"),
            Ok(Answer::Batch(_) | Answer::Partial(_)) => unreachable!("each unit has a reply of its own"),
            Err(refusal) => _ = out.error(refusal),
        }
    }

    fn write_rejection(&self, rejection: Rejection, out: &mut Writer) {
        match (self, rejection) {
            (Self::Command(Shape::Outcome), _) => out.status("ABORTED"),
            (Self::Command(shape), Rejection::Failed { position, error }) => {
                out.error(&shape.error(position, error))
            }
            // Outside a block only `MSETNX` has conditions.
            (Self::Command(_), _) => out.integer(0),
            (Self::Block(_), Rejection::Conflict) => out.null_array(),
            (Self::Block(queued), Rejection::Declined { position }) => {
                let index = command_at(queued, position);
                match queued.get(index).map(|command| &command.shape) {
                    Some(Shape::NamedRequirement(name)) => out.error(&declined_by_name(index, name)),
                    _ => out.error(&Error::Declined(index)),
                }
            }
            (Self::Block(_), Rejection::Failed { error: error @ StepError::WatchTooOld, .. }) => {
                out.error(&Error::from(error).aborts())
            }
            (Self::Block(queued), Rejection::Failed { position, error }) => {
                let index = command_at(queued, position);
                let step = position - queued[..index].last().map_or(0, |before| before.end);
                let error =
                    queued.get(index).map_or(error.into(), |command| command.shape.error(step, error));
                out.error(&error.in_command(index).aborts())
            }
        };
    }

    fn write_script_failure(&self, ScriptFailure { position, cause }: &ScriptFailure, out: &mut Writer) {
        let index = if let Self::Block(queued) = self { Some(command_at(queued, *position)) } else { None };
        let aborting = |error: Error| match index {
            Some(index) => error.in_command(index).aborts(),
            None => error,
        };
        match (self, cause) {
            (Self::Command(Shape::Outcome), _) => out.status("ABORTED"),
            // Clients look for these two codes, so they stand in front even in a block.
            (_, Cause::NoSuchScript) => out.error(&Error::NoSuchScript),
            (_, Cause::Declined(name)) => out.error(&declined_by_name(index.unwrap_or(0), name)),
            (_, &Cause::Rejected(Rejection::Declined { position: call })) => {
                out.error(&Error::DeclinedInCall { index: index.unwrap_or(0), call })
            }
            (_, &Cause::Rejected(Rejection::Failed { position: call, error })) => {
                out.error(&aborting(Error::InCall { call, cause: Box::new(error.into()) }))
            }
            (_, Cause::Rejected(Rejection::Conflict)) => out.null_array(),
            (_, Cause::Error(text)) => {
                out.error(&aborting(Error::Script(String::from_utf8_lossy(text).into())))
            }
        };
    }

    pub fn write_commit(&self, outputs: Outputs, out: &mut Writer) {
        self.write_commit_from(0, outputs, out);
    }

    /// The same for a unit whose steps begin at position `start` of a merged transaction.
    pub fn write_commit_from(&self, start: u32, mut outputs: Outputs, out: &mut Writer) {
        match self {
            Self::Command(shape) => shape.write(outputs, out),
            Self::Block(queued) => {
                out.array(queued.len());
                for command in queued {
                    command.shape.write(take_before(&mut outputs, start + command.end), out);
                }
            }
        }
    }

    /// Roughly the memory that the format takes.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Block(queued) => size_of_val(&queued[..]),
            Self::Command(Shape::Scan(_, filter)) => filter.size_bytes(),
            Self::Command(Shape::Keys(scan)) => scan.size_bytes(),
            Self::Command(Shape::Counts(names)) => size_of_val(&names[..]),
            Self::Command(Shape::Watch(keys)) => size_of_val(&keys[..]),
            Self::Command(Shape::Stream(StreamShape::Read(keys))) => size_of_val(&keys[..]),
            Self::Command(Shape::Group(shape)) => size_of::<GroupShape>() + size_of_val(&shape.keys[..]),
            Self::Command(_) => 0,
        }
    }
}

fn declined_by_name(index: usize, name: &[u8]) -> Error {
    Error::DeclinedByName { index, name: String::from_utf8_lossy(name).into() }
}

fn command_at(queued: &[Queued], position: u32) -> usize {
    queued.partition_point(|command| command.end <= position)
}

/// Splits off the outputs of the steps before position `end`.
pub(crate) fn take_before<'a>(outputs: &mut Outputs<'a>, end: u32) -> Outputs<'a> {
    let (taken, rest) = outputs.split_at(outputs.partition_point(|(position, _)| *position < end));
    *outputs = rest;
    taken
}

impl Shape {
    /// The reply if the command's step with this index has failed.
    pub fn error(&self, step: u32, error: StepError) -> Error {
        if let Self::Group(shape) = self { shape.error(step as usize, error) } else { error.into() }
    }

    /// Writes one well-formed reply whatever the outputs are, since a saved answer comes from another request.
    pub fn write(&self, outputs: Outputs, out: &mut Writer) {
        let first = outputs.first().map_or(&Output::Nil, |(_, output)| output);
        let yes = |output: &Output| matches!(output, Output::Integer(1));
        match self {
            Self::Ok | Self::Watch(_) | Self::NamedRequirement(_) => out.ok(),
            Self::First => out.output(first),
            Self::OkIfSet if yes(first) => out.ok(),
            Self::OkIfSet => out.null(),
            Self::Each => {
                outputs.iter().fold(out.array(outputs.len()), |out, (_, output)| out.output(output))
            }
            Self::Sum => out.integer(outputs.iter().filter(|(_, output)| yes(output)).count()),
            Self::Type => out.status(if let Output::Type(kind) = first { kind_name(*kind) } else { "none" }),
            Self::Seconds => write_seconds(first, out),
            Self::EachInSeconds => {
                outputs.iter().fold(out.array(outputs.len()), |out, (_, it)| write_seconds(it, out))
            }
            Self::EveryOther => outputs
                .iter()
                .step_by(2)
                .fold(out.array(outputs.len().div_ceil(2)), |out, (_, it)| out.output(it)),
            Self::Fields(columns) => write_fields(*columns, first, out),
            Self::Scan(value_type, filter) => write_scan(*value_type, filter, first, out),
            Self::Keys(scan) => scan.write(out),
            Self::OnlyItem => out.output(first.items().first().unwrap_or(&Output::Nil)),
            Self::Set => out.set(first.items().len()).outputs(first.items()),
            Self::Pairs => out.pairs(first.items()),
            Self::NullableArray if matches!(first, Output::Array(_)) => out.output(first),
            Self::KeyAndPairs if first.items().len() == 2 => {
                out.array(2).output(&first.items()[0]).nested_pairs(first.items()[1].items())
            }
            Self::RankAndScore if let [(_, rank @ Output::Integer(_)), (_, scores)] = outputs => {
                out.array(2).output(rank).output(scores.items().first().unwrap_or(&Output::Nil))
            }
            Self::NullableArray | Self::KeyAndPairs | Self::RankAndScore => out.null_array(),
            Self::Stream(shape) => shape.write(outputs, out),
            Self::Group(shape) => shape.write(outputs, out),
            Self::Counts(names) => write_counts(names, outputs, out),
            Self::Union => write_union(outputs, out),
            Self::AllOrNone => out.integer(1),
            Self::Select(pending, database) => {
                pending.select(*database);
                out.ok()
            }
            Self::Outcome | Self::OutcomeAndReply => out.status("COMMITTED"),
            Self::Written(reply) => out.raw(reply),
            Self::Time(unix_us) => write_time(*unix_us, out),
            Self::Script => out.translated(if let Output::String(reply) = first { reply } else { &[] }),
        };
    }
}

fn write_seconds<'a, 'w>(output: &Output, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
    match output {
        Output::Integer(time_ms @ 0..) => out.integer(time_ms.saturating_add(500) / 1_000),
        other => out.output(other),
    }
}

fn write_counts<'a, 'w>(names: &[Blob], outputs: Outputs, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
    let counts = outputs.iter().map(|(_, count)| count).chain(std::iter::repeat(&Output::Nil));
    names
        .iter()
        .zip(counts)
        .fold(out.array(2 * names.len()), |out, (name, count)| out.bulk(name).output(count))
}

fn write_union<'a, 'w>(outputs: Outputs, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
    let items = outputs.iter().flat_map(|(_, names)| names.items());
    let names = BTreeSet::from_iter(
        items.filter_map(|it| if let Output::String(name) = it { Some(name) } else { None }),
    );
    names.iter().fold(out.array(names.len()), |out, name| out.bulk(name))
}

fn write_time<'a, 'w>(unix_us: u64, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
    let mut digits = itoa::Buffer::new();
    out.array(2).bulk(digits.format(unix_us / 1_000_000)).bulk(digits.format(unix_us % 1_000_000))
}

fn write_fields<'a, 'w>(columns: Columns, output: &Output, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
    let fields = if let Output::Fields { fields, .. } = output { &fields[..] } else { &[] };
    let out = if columns == Columns::Both { out.map(fields.len()) } else { out.array(fields.len()) };
    fields.iter().fold(out, |out, (name, value)| match columns {
        Columns::Names => out.bulk(name),
        Columns::Values => out.bulk(value),
        Columns::Both => out.bulk(name).bulk(value),
    })
}

fn write_scan<'a, 'w>(
    value_type: ValueType,
    filter: &Filter,
    output: &Output,
    out: &'a mut Writer<'w>,
) -> &'a mut Writer<'w> {
    let passes = filter.compile();
    let (next, words): (u64, Vec<Blob>) = match output {
        Output::Fields { next, fields } => {
            let passing = fields.iter().filter(|(name, _)| passes(name, ValueType::String));
            let shown = |value: &Blob| match value_type {
                ValueType::Set => None,
                ValueType::SortedSet => Score::from_bytes(value).map(|score| score_text(score).into()),
                _ => Some(value.clone()),
            };
            (
                (*next).into(),
                passing.flat_map(|(name, value)| [Some(name.clone()), shown(value)]).flatten().collect(),
            )
        }
        _ => Default::default(),
    };
    out.array(2).bulk(itoa::Buffer::new().format(next)).array(words.len());
    words.into_iter().fold(out, |out, word| out.bulk(word))
}

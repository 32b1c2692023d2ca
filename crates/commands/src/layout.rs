//! What a token saves beside its answer, so that `OUTCOME … WITHREPLY` can write the block's reply without its commands.
//!
//! A **layout** has the [`Shape`] of each command after `ONCE`, and how many positions that takes. Commands that are alike and follow
//! each other share an entry, so a block of only `REQUIRE`, `SET` and `ADD` needs four bytes.

use serde::{Deserialize, Serialize};
use skein_data::{Answer, Blob, Rejection, ValueType};
use smallvec::SmallVec;

use crate::error::Error;
use crate::filter::Filter;
use crate::group_reply::GroupShape;
use crate::reply::{Columns, Queued, ReplyFormat, Shape};
use crate::resp::Writer;
use crate::saved_answer::Traces;
use crate::script::in_programs_terms;
use crate::stream_reply::StreamShape;

/// Enough for the longest block whose commands' replies need none of their words. A longer layout is not saved.
const MAX_BYTES: usize = 32 << 10;

/// A shape, the positions of one command, and how many such commands there are. A layout begins with whether its block has scripts.
type Entry = (Form, u32, u32);

/// Defines [`Form`], with the variants that hold nothing in the places that they are given here.
macro_rules! forms {
    ($($plain:ident),*) => {
        /// A [`Shape`], as tokens save it. This is a stored format: add variants only at the end.
        #[derive(PartialEq, Serialize, Deserialize)]
        enum Form {
            NamedRequirement(Box<Blob>),
            Fields(Columns),
            /// With its `MATCH` and its `TYPE`.
            Scan(ValueType, Box<[Option<Blob>; 2]>),
            Written(Box<[u8]>),
            Counts(Box<[Blob]>),
            Stream(StreamShape),
            Group(Box<GroupShape>),
            $($plain),*
        }

        impl Form {
            /// `None` for the shapes that no block with a token has.
            fn of(shape: &Shape) -> Option<Self> {
                Some(match shape {
                    $(Shape::$plain => Self::$plain,)*
                    Shape::NamedRequirement(name) => Self::NamedRequirement(name.clone()),
                    Shape::Fields(columns) => Self::Fields(*columns),
                    Shape::Scan(kind, filter) => Self::Scan(*kind, [filter.pattern.clone(), filter.kind.clone()].into()),
                    Shape::Written(reply) => Self::Written(reply.clone()),
                    Shape::Counts(names) => Self::Counts(names.clone()),
                    Shape::Stream(shape) => Self::Stream(shape.clone()),
                    Shape::Group(shape) => Self::Group(shape.clone()),
                    Shape::Keys(_) | Shape::Watch(_) | Shape::Select(..) | Shape::Time(_) => return None,
                    Shape::Outcome | Shape::OutcomeAndReply => return None,
                })
            }

            fn to_shape(&self) -> Shape {
                match self {
                    $(Self::$plain => Shape::$plain,)*
                    Self::NamedRequirement(name) => Shape::NamedRequirement(name.clone()),
                    Self::Fields(columns) => Shape::Fields(*columns),
                    Self::Scan(kind, words) => {
                        Shape::Scan(*kind, Filter { pattern: words[0].clone(), kind: words[1].clone(), acl: None }.into())
                    }
                    Self::Written(reply) => Shape::Written(reply.clone()),
                    Self::Counts(names) => Shape::Counts(names.clone()),
                    Self::Stream(shape) => Shape::Stream(shape.clone()),
                    Self::Group(shape) => Shape::Group(shape.clone()),
                }
            }
        }
    };
}

forms!(
    Ok,
    First,
    OkIfSet,
    Each,
    Sum,
    Type,
    Seconds,
    OnlyItem,
    Set,
    Pairs,
    NullableArray,
    KeyAndPairs,
    AllOrNone,
    Script,
    Union,
    EachInSeconds,
    EveryOther,
    RankAndScore
);

/// The layout of a block that begins with `ONCE`.
pub(crate) fn of(queued: &[Queued], has_scripts: bool) -> Option<Blob> {
    let (mut bytes, mut last) = (SmallVec::<[u8; 32]>::from_slice(&[has_scripts.into()]), None::<Entry>);
    for pair in queued.windows(2) {
        let (form, positions) = (Form::of(&pair[1].shape)?, pair[1].end - pair[0].end);
        match &mut last {
            Some((same, each, count)) if *same == form && *each == positions => *count += 1,
            _ => bytes = append(last.replace((form, positions, 1)), bytes)?,
        }
    }
    append(last, bytes).map(|bytes| Blob::new(&bytes))
}

fn append(entry: Option<Entry>, bytes: SmallVec<[u8; 32]>) -> Option<SmallVec<[u8; 32]>> {
    let Some(entry) = entry else { return Some(bytes) };
    postcard::to_extend(&entry, bytes).ok().filter(|bytes| bytes.len() <= MAX_BYTES)
}

/// The format of the block's reply, and whether the block has scripts.
fn read(layout: &[u8]) -> Option<(ReplyFormat, bool)> {
    let (has_scripts, mut rest) = postcard::take_from_bytes(layout).ok()?;
    let command = |shape, end| Queued { shape, end, traces: Traces::of(&[]) };
    let (mut queued, mut end) = (vec![command(Shape::Ok, 0)], 0);
    while !rest.is_empty() {
        let ((form, positions, count), after): (Entry, _) = postcard::take_from_bytes(rest).ok()?;
        for _ in 0..count {
            end += positions;
            queued.push(command(form.to_shape(), end));
        }
        rest = after;
    }
    Some((ReplyFormat::Block(queued), has_scripts))
}

/// As [`ReplyFormat::write`], for `OUTCOME … WITHREPLY` too.
#[inline]
pub(crate) fn write(format: &ReplyFormat, answer: &Result<Answer, Error>, out: &mut Writer) {
    match (format, answer) {
        (ReplyFormat::Command(Shape::OutcomeAndReply), Ok(saved)) => write_outcome_and_reply(saved, out),
        _ => format.write(answer, out),
    }
}

fn write_outcome_and_reply(saved: &Answer, out: &mut Writer) {
    let (outcome, answer) = (ReplyFormat::Command(Shape::Outcome), saved.clone().without_layout());
    if !matches!(answer, Answer::Committed(_) | Answer::Rejected(_) | Answer::ScriptFailed(_)) {
        return outcome.write(&Ok(answer), out);
    }
    outcome.write(&Ok(answer.clone()), out.array(2));
    match saved {
        Answer::WithLayout(saved) if let Some((format, has_scripts)) = read(&saved.0) => {
            format.write_as_it_is(&Ok(if has_scripts { in_programs_terms(answer) } else { answer }), out);
        }
        Answer::Rejected(Rejection::Conflict) => _ = out.null_array(),
        _ => _ = out.error(&Error::ReplyNotSaved),
    }
}

//! `XINFO`.

use skein_data::{GroupAction, GroupsQuery, StreamOp};

use super::collections::Planned;
use super::{Subcommands, groups};
use crate::Args;
use crate::error::Error;
use crate::group_reply::Form;
use crate::plan::{Plan, integer, is};
use crate::reply::Shape;
use crate::stream_reply::StreamShape;

/// How many entries `XINFO STREAM FULL` shows, unless it has a `COUNT`.
const DEFAULT_INFO_COUNT: u64 = 10;

const XINFO: Subcommands = Subcommands {
    parent: "XINFO",
    usages: &[
        ("xinfo|stream", "<key> [FULL [COUNT <count>]]"),
        ("xinfo|groups", "<key>"),
        ("xinfo|consumers", "<key> <group>"),
    ],
};

fn count(word: &[u8]) -> Result<u64, Error> {
    integer(word)?.try_into().or(Err(Error::Syntax))
}

pub fn xinfo(plan: &mut Plan, args: Args) -> Planned {
    let at_end = |reverse, limit| Some(StreamOp::at_end(reverse, limit));
    let groups = |query| Some(StreamOp::Groups(query));
    let (reads, shape) = match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"stream", [_]) => ([at_end(false, 1), at_end(true, 1)], StreamShape::Info),
        (b"stream", [_, full, options @ ..]) if is(full, "FULL") => {
            let limit = match options {
                [] => DEFAULT_INFO_COUNT,
                [option, count] if is(option, "COUNT") => match integer(count)? {
                    0 => u64::MAX,
                    count => count.try_into().unwrap_or(DEFAULT_INFO_COUNT),
                },
                _ => return Err(Error::Syntax),
            };
            ([at_end(false, limit), groups(GroupsQuery::CountedDetails(limit))], StreamShape::FullInfo)
        }
        (b"stream", [_, ..]) => return Err(Error::Syntax),
        (b"groups", [_]) => ([groups(GroupsQuery::CountedFigures), None], StreamShape::Groups),
        (b"groups", [_, option, offset, limit]) if is(option, "LIMIT") => {
            let query = GroupsQuery::SomeFigures { offset: count(offset)?, limit: count(limit)? };
            ([groups(query), None], StreamShape::Groups)
        }
        (b"consumers", [_, _, option, limit, rest @ ..]) if is(option, "COUNT") => {
            let after = match rest {
                [] => None,
                [option, name] if is(option, "AFTER") => Some(groups::label(name)?),
                _ => return Err(Error::Syntax),
            };
            let action = GroupAction::SomeConsumers { after, limit: count(limit)? };
            return groups::on_group(plan, &args[1..], action, Form::Consumers);
        }
        (b"consumers", names @ [_, _]) => {
            return groups::on_group(plan, names, GroupAction::Consumers, Form::Consumers);
        }
        _ => return XINFO.plan_fall_back(args[0]),
    };
    [StreamOp::Info]
        .into_iter()
        .chain(reads.into_iter().flatten())
        .try_for_each(|op| plan.push(args[1], op.into()))?;
    Ok(Shape::Stream(shape))
}

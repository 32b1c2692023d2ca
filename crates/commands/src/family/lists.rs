//! Lists.

use skein_data::{End, Level, ListOp, Output, Search};

use super::collections::{MultiPop, Parsed, Planned, at_least, end, one, pop_count, values};
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, value};
use crate::procedure::Procedure;
use crate::reply::Shape;

const ENDS: [&str; 2] = ["LEFT", "RIGHT"];

pub fn llen(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, ListOp::Length, Shape::First)
}

pub fn lindex(plan: &mut Plan, args: Args) -> Planned {
    let index = integer(args[1])?;
    one(plan, args, ListOp::Range(index, index), Shape::OnlyItem)
}

pub fn lrange(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, ListOp::Range(integer(args[1])?, integer(args[2])?), Shape::First)
}

/// `LPOS key element [RANK rank] [COUNT count] [MAXLEN len]`
pub fn lpos(plan: &mut Plan, args: Args) -> Planned {
    let (mut search, mut shape) = (Search::new(value(args[1]), End::First, 1), Shape::OnlyItem);
    for pair in args[2..].chunks(2) {
        match *pair {
            [option, rank] if is(option, "RANK") => {
                let rank = integer(rank)?;
                search.from = if rank < 0 { End::Last } else { End::First };
                search.skip = rank.unsigned_abs().checked_sub(1).ok_or(Error::Invalid(
                    "RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start \
                     from the end of the list",
                ))?;
            }
            [option, count] if is(option, "COUNT") => {
                (search.max_matches, shape) =
                    (or_unlimited(at_least(0, count, "COUNT can't be negative")?), Shape::First);
            }
            [option, len] if is(option, "MAXLEN") => {
                search.max_examined = or_unlimited(at_least(0, len, "MAXLEN can't be negative")?)
            }
            _ => return Err(Error::Syntax),
        }
    }
    one(plan, args, ListOp::Find(search), shape)
}

fn or_unlimited(count: u64) -> u64 {
    if count == 0 { u64::MAX } else { count }
}

fn push(plan: &mut Plan, args: Args, end: End, creates: bool) -> Planned {
    one(plan, args, ListOp::Push { end, elements: values(&args[1..]), creates }, Shape::First)
}

pub fn lpush(plan: &mut Plan, args: Args) -> Planned {
    push(plan, args, End::First, true)
}

pub fn rpush(plan: &mut Plan, args: Args) -> Planned {
    push(plan, args, End::Last, true)
}

pub fn lpushx(plan: &mut Plan, args: Args) -> Planned {
    push(plan, args, End::First, false)
}

pub fn rpushx(plan: &mut Plan, args: Args) -> Planned {
    push(plan, args, End::Last, false)
}

fn pop(name: &'static str, plan: &mut Plan, args: Args, end: End) -> Planned {
    if args.len() > 2 {
        return Err(Error::Arity(name));
    }
    let count = pop_count(args)?;
    one(
        plan,
        args,
        ListOp::Pop(end, count.unwrap_or(1)),
        count.map_or(Shape::OnlyItem, |_| Shape::NullableArray),
    )
}

pub fn lpop(plan: &mut Plan, args: Args) -> Planned {
    pop("lpop", plan, args, End::First)
}

pub fn rpop(plan: &mut Plan, args: Args) -> Planned {
    pop("rpop", plan, args, End::Last)
}

pub fn lset(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, ListOp::Set(integer(args[1])?, value(args[2])), Shape::Ok)
}

/// `LINSERT key BEFORE | AFTER pivot element`
pub fn linsert(plan: &mut Plan, args: Args) -> Planned {
    let after = end(args[1], ["BEFORE", "AFTER"])? == End::Last;
    one(plan, args, ListOp::Insert { pivot: value(args[2]), after, element: value(args[3]) }, Shape::First)
}

pub fn lrem(plan: &mut Plan, args: Args) -> Planned {
    let count = integer(args[1])?;
    let from = if count < 0 { End::Last } else { End::First };
    one(
        plan,
        args,
        ListOp::Remove(Search::new(value(args[2]), from, or_unlimited(count.unsigned_abs()))),
        Shape::First,
    )
}

pub fn ltrim(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, ListOp::Trim(integer(args[1])?, integer(args[2])?), Shape::Ok)
}

pub fn lmpop(args: Args<'_>) -> Parsed<'_> {
    multi_pop(args).map(MultiPop::into_procedure)
}

pub(super) fn multi_pop(args: Args<'_>) -> Result<MultiPop<'_>, Error> {
    MultiPop::parse(args, ENDS, |end, count| ListOp::Pop(end, count).into(), Shape::NullableArray)
}

/// `LMOVE source destination LEFT | RIGHT LEFT | RIGHT`
pub fn lmove(args: Args<'_>) -> Parsed<'_> {
    Ok(move_element(args, end(args[2], ENDS)?, end(args[3], ENDS)?))
}

pub fn rpoplpush(args: Args<'_>) -> Parsed<'_> {
    Ok(move_element(args, End::Last, End::First))
}

fn move_element(args: Args<'_>, from: End, to: End) -> Procedure<'_> {
    Procedure::new(Shape::OnlyItem, move |data| {
        let (source, destination, index) = (args[0], args[1], if from == End::First { 0 } else { -1 });
        let moved = data.read(source, ListOp::Range(index, index))?;
        if moved.items().is_empty() {
            return Ok(Output::Nil);
        }
        // Pushing first keeps the deadline of a list of one element that is moved onto itself.
        let push = ListOp::Push { end: to, elements: moved.elements(), creates: true };
        if data.level >= Level::DATABASES {
            data.append(destination, push)?;
        } else {
            // An empty range checks the type, and does not conflict with others who push or pop there.
            data.read(destination, ListOp::Range(1, 0))?;
            data.write(destination, push)?;
        }
        data.write(source, ListOp::Pop(from, 1))?;
        Ok(moved)
    })
}

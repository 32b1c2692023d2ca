//! Hashes.

use skein_data::{HashOp, Level, ValueType};

use super::collections::{Planned, one, random};
use super::scan::ScanOptions;
use super::strings::pairs;
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, value};
use crate::reply::{Columns, Shape};

pub fn hget(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::Get(value(args[1])), Shape::First)
}

pub fn hmget(plan: &mut Plan, args: Args) -> Planned {
    args[1..].iter().try_for_each(|field| plan.push(args[0], HashOp::Get(value(field)).into()))?;
    Ok(Shape::Each)
}

pub fn hexists(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::Exists(value(args[1])), Shape::First)
}

pub fn hlen(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::Length, Shape::First)
}

pub fn hgetall(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::All, Shape::Fields(Columns::Both))
}

pub fn hkeys(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::All, Shape::Fields(Columns::Names))
}

pub fn hvals(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::All, Shape::Fields(Columns::Values))
}

pub fn hstrlen(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::ValueLength(value(args[1])), Shape::First)
}

/// `HRANDFIELD key [count [WITHVALUES]]`
pub fn hrandfield(plan: &mut Plan, args: Args) -> Planned {
    let (sample, with_values, shape) = random(plan, args, Some("WITHVALUES"))?;
    one(plan, args, HashOp::Random { sample, with_values }, shape)
}

/// `HSCAN key cursor [MATCH pattern] [COUNT count]`
pub fn hscan(plan: &mut Plan, args: Args) -> Planned {
    let (mut others, mut options) = (args[..2].to_vec(), &args[2..]);
    while let [option, rest @ ..] = options {
        // Any other option has an argument, which may be that word.
        let length = if is(option, "NOVALUES") { 0 } else { options.len().min(2) };
        others.extend(&options[..length]);
        options = &rest[length.saturating_sub(1)..];
    }
    let shown_as = match others.len() < args.len() {
        true => Error::unless_active(Level::DATABASES, plan.level).map(|()| ValueType::Set)?,
        false => ValueType::Hash,
    };
    let (cursor, count, shape) = ScanOptions::of_collection(&others, shown_as)?;
    one(plan, args, HashOp::Scan { cursor, count }, shape)
}

fn set_all(name: &'static str, plan: &mut Plan, args: Args) -> Result<(), Error> {
    let set = |[field, new]: &[&[u8]; 2]| plan.push(args[0], HashOp::Set(value(field), value(new)).into());
    pairs(name, &args[1..])?.iter().try_for_each(set)
}

pub fn hset(plan: &mut Plan, args: Args) -> Planned {
    set_all("hset", plan, args).map(|()| Shape::Sum)
}

pub fn hmset(plan: &mut Plan, args: Args) -> Planned {
    set_all("hmset", plan, args).map(|()| Shape::Ok)
}

pub fn hsetnx(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::SetIfAbsent(value(args[1]), value(args[2])), Shape::First)
}

pub fn hdel(plan: &mut Plan, args: Args) -> Planned {
    args[1..].iter().try_for_each(|field| plan.push(args[0], HashOp::Delete(value(field)).into()))?;
    Ok(Shape::Sum)
}

pub fn hincrby(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::Increment(value(args[1]), integer(args[2])?), Shape::First)
}

pub fn hincrbyfloat(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, HashOp::IncrementFloat(value(args[1]), value(args[2])), Shape::First)
}

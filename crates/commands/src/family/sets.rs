//! Sets. Their unions, intersections and differences are in [`algebra`](super::algebra).

use skein_data::{Output, Sample, SetOp, ValueType};

use super::collections::{Parsed, Planned, one, pop_count, random, values};
use super::scan::ScanOptions;
use crate::Args;
use crate::error::Error;
use crate::plan::Plan;
use crate::procedure::Procedure;
use crate::reply::Shape;

pub fn scard(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SetOp::Length, Shape::First)
}

pub fn sismember(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SetOp::Contains(values(&args[1..])), Shape::OnlyItem)
}

pub fn smismember(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SetOp::Contains(values(&args[1..])), Shape::First)
}

pub fn smembers(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SetOp::All, Shape::Set)
}

/// `SSCAN key cursor [MATCH pattern] [COUNT count]`
pub fn sscan(plan: &mut Plan, args: Args) -> Planned {
    let (cursor, count, shape) = ScanOptions::of_collection(args, ValueType::Set)?;
    one(plan, args, SetOp::Scan { cursor, count }, shape)
}

pub fn srandmember(plan: &mut Plan, args: Args) -> Planned {
    let (sample, _, shape) = random(plan, args, None)?;
    one(plan, args, SetOp::Random(sample), shape)
}

pub fn sadd(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SetOp::Add(values(&args[1..])), Shape::First)
}

pub fn srem(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SetOp::Remove(values(&args[1..])), Shape::First)
}

pub fn spop(plan: &mut Plan, args: Args) -> Planned {
    let count = pop_count(args)?;
    let sample = Sample { count: count.unwrap_or(1), repeats: false, seed: plan.random_seed() };
    one(plan, args, SetOp::Pop(sample), count.map_or(Shape::OnlyItem, |_| Shape::Set))
}

/// `SMOVE source destination member`
pub fn smove(args: Args<'_>) -> Parsed<'_> {
    Ok(Procedure::new(Shape::First, move |data| {
        let (source, destination, member) = (args[0], args[1], values(&args[2..]));
        let is_member = data.read(source, SetOp::Contains(member.clone()))?.items() == [Output::flag(true)];
        // Testing no members checks the type. Redis does not check it if the source is missing.
        if let Err(error) = data.read(destination, SetOp::Contains(Vec::new()))
            && (error != Error::WrongType || data.value_type(source)?.is_some())
        {
            return Err(error);
        }
        if is_member && source != destination {
            data.write(source, SetOp::Remove(member.clone()))?;
            data.write(destination, SetOp::Add(member))?;
        }
        Ok(Output::flag(is_member))
    }))
}

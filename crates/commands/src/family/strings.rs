//! Strings and counters.

use skein_data::{Condition, ExpiryOp, Op, Output, StringOp};

use super::expiry::ExpiryFormat;
use super::keys::each;
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, name, value};
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;

type Planned = Result<Shape, Error>;

fn one(plan: &mut Plan, args: Args, op: Op) -> Planned {
    plan.push(args[0], op).map(|()| Shape::First)
}

pub fn get(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Get)
}

pub fn mget(plan: &mut Plan, args: Args) -> Planned {
    each(plan, args, Op::GetIfString).map(|()| Shape::Each)
}

pub fn strlen(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Length)
}

/// `SET key value [NX | XX | IFEQ old | IFNE old] [GET] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL]`
pub fn set(plan: &mut Plan, args: Args) -> Planned {
    let SetOptions { condition, get, expiry, keeps_deadline } = SetOptions::parse(&args[2..])?;
    let deadline = expiry.map(|(format, time)| format.read_positive(time, "set")).transpose()?;
    let deadline = deadline.map(|deadline| deadline.of_key(plan.level));
    if get {
        plan.push(args[0], Op::Get)?;
    }
    let (value, shape) = (value(args[1]), if condition.is_some() { Shape::OkIfSet } else { Shape::Ok });
    let op = match condition {
        _ if keeps_deadline || deadline.is_some() => ExpiryOp::Set { value, condition, deadline }.into(),
        Some(condition) => Op::SetIf(condition.into(), value),
        None => Op::Set(value),
    };
    plan.push(args[0], op)?;
    Ok(if get { Shape::First } else { shape })
}

#[derive(Default)]
struct SetOptions<'a> {
    condition: Option<Condition>,
    get: bool,
    expiry: Option<(ExpiryFormat, &'a [u8])>,
    keeps_deadline: bool,
}

impl<'a> SetOptions<'a> {
    /// An option may be repeated, but not contradicted.
    fn parse(mut words: Args<'a>) -> Result<Self, Error> {
        let mut options = Self::default();
        while let [option, rest @ ..] = words {
            words = rest;
            let is_valid = if let Some((condition, rest)) = set_condition(option, rest) {
                words = rest;
                *options.condition.get_or_insert_with(|| condition.clone()) == condition
            } else if let (Some(format), [time, rest @ ..]) = (ExpiryFormat::named(option), rest) {
                words = rest;
                options.expiry.replace((format, time)).is_none_or(|(earlier, _)| earlier == format)
            } else {
                options.get |= is(option, "GET");
                options.keeps_deadline |= is(option, "KEEPTTL");
                is(option, "GET") || is(option, "KEEPTTL")
            };
            if !is_valid || (options.keeps_deadline && options.expiry.is_some()) {
                return Err(Error::Syntax);
            }
        }
        Ok(options)
    }
}

/// The condition that `option` names, and the words left after it. `EXEC` spells its conditions alike.
pub(super) fn set_condition<'a>(option: &[u8], rest: Args<'a>) -> Option<(Condition, Args<'a>)> {
    match rest {
        _ if is(option, "NX") => Some((Condition::Absent, rest)),
        _ if is(option, "XX") => Some((Condition::Exists, rest)),
        [old, rest @ ..] if is(option, "IFEQ") => Some((Condition::Equals(value(old)), rest)),
        [old, rest @ ..] if is(option, "IFNE") => Some((Condition::Differs(value(old)), rest)),
        _ => None,
    }
}

pub fn setnx(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::SetIf(Condition::Absent.into(), value(args[1])))
}

pub fn getset(plan: &mut Plan, args: Args) -> Planned {
    get(plan, args)?;
    one(plan, args, Op::Set(value(args[1])))
}

pub fn getdel(plan: &mut Plan, args: Args) -> Planned {
    get(plan, args)?;
    one(plan, args, Op::Delete)
}

/// `GETEX key [EX s | PX ms | EXAT unix-s | PXAT unix-ms | PERSIST]`
pub fn getex(plan: &mut Plan, args: Args) -> Planned {
    let change = match args[1..] {
        [] => None,
        [option] if is(option, "PERSIST") => Some(ExpiryOp::Persist),
        [option, time] => {
            let deadline = ExpiryFormat::named(option).ok_or(Error::Syntax)?.read_positive(time, "getex")?;
            Some(ExpiryOp::Limit(deadline.of_key(plan.level), Default::default()))
        }
        _ => return Err(Error::Syntax),
    };
    get(plan, args)?;
    change.map_or(Ok(Shape::First), |change| one(plan, args, change.into()))
}

pub fn getrange(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, StringOp::GetRange(integer(args[1])?, integer(args[2])?).into())
}

pub fn setrange(plan: &mut Plan, args: Args) -> Planned {
    let offset = integer(args[1])?.try_into().or(Err(Error::Invalid("offset is out of range")))?;
    one(plan, args, StringOp::SetRange(offset, value(args[2])).into())
}

pub fn mset(plan: &mut Plan, args: Args) -> Planned {
    for [key, new] in pairs("mset", args)? {
        plan.push(key, Op::Set(value(new)))?;
    }
    Ok(Shape::Ok)
}

pub fn msetnx(args: Args) -> Result<Procedure, Error> {
    let pairs = pairs("msetnx", args)?;
    pairs.iter().try_for_each(|[key, _]| name(key).map(drop))?;
    let body = move |data: &mut Access| {
        for [key, _] in pairs {
            if data.read(key, Op::Exists)? == Output::flag(true) {
                return Ok(Output::flag(false));
            }
        }
        pairs.iter().try_for_each(|[key, new]| data.write(key, Op::Set(value(new))))?;
        Ok(Output::flag(true))
    };
    Ok(Procedure { shortcut: msetnx_as_steps, ..Procedure::new(Shape::First, body) })
}

/// Outside a block, guards can reject the whole transaction, so it never needs a second attempt.
fn msetnx_as_steps(plan: &mut Plan, args: Args) -> Result<Option<Shape>, Error> {
    if args.len() == 2 {
        return setnx(plan, args).map(Some);
    } else if plan.is_block {
        // In the answers that version 0.1.0 has saved under tokens, it has a position for each argument.
        return plan.skip_positions(args.len() - 1).map(|()| None);
    }
    for [key, new] in pairs("msetnx", args)? {
        plan.push(key, Op::Guard(Condition::Absent))?;
        plan.push(key, Op::Set(value(new)))?;
    }
    Ok(Some(Shape::AllOrNone))
}

pub(super) fn pairs<'a>(name: &'static str, args: Args<'a>) -> Result<&'a [[&'a [u8]; 2]], Error> {
    if let (pairs, []) = args.as_chunks() { Ok(pairs) } else { Err(Error::Arity(name)) }
}

pub fn append(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Append(value(args[1])))
}

pub fn incr(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Increment(1))
}

pub fn decr(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Increment(-1))
}

pub fn incrby(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Increment(integer(args[1])?))
}

pub fn decrby(plan: &mut Plan, args: Args) -> Planned {
    let negated = integer(args[1])?.checked_neg().ok_or(Error::Invalid("decrement would overflow"))?;
    one(plan, args, Op::Increment(negated))
}

/// The shard parses the increment, because that can take far longer than reading the request, and is charged there.
pub fn incrbyfloat(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, StringOp::IncrementFloat(value(args[1])).into())
}

pub fn add(plan: &mut Plan, args: Args) -> Planned {
    plan.push(args[0], Op::Add(integer(args[1])?)).map(|()| Shape::Ok)
}

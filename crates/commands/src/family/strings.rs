//! Strings and counters.

use skein_data::{Condition, Op};

use super::keys::each;
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, value};
use crate::reply::Shape;

type Planned = Result<Shape, Error>;

fn one(plan: &mut Plan, args: Args, op: Op) -> Planned {
    plan.push(args[0], op).map(|()| Shape::First)
}

pub fn get(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Get)
}

pub fn mget(plan: &mut Plan, args: Args) -> Planned {
    each(plan, args, Op::Get).map(|()| Shape::Each)
}

pub fn strlen(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, Op::Length)
}

/// `SET key value [NX | XX | IFEQ old | IFNE old] [GET] [KEEPTTL]`
pub fn set(plan: &mut Plan, args: Args) -> Planned {
    let (condition, get) = set_options(&args[2..])?;
    if get {
        plan.push(args[0], Op::Get)?;
    }
    let (op, shape) = match condition {
        None => (Op::Set(value(args[1])), Shape::Ok),
        Some(condition) => (Op::SetIf(condition, value(args[1])), Shape::OkIfSet),
    };
    plan.push(args[0], op)?;
    Ok(if get { Shape::First } else { shape })
}

fn set_options(options: Args) -> Result<(Option<Condition>, bool), Error> {
    let (mut chosen, mut get) = (None, false);
    let mut options = options;
    while let [option, rest @ ..] = options {
        if let Some((condition, rest)) = set_condition(option, rest) {
            if *chosen.get_or_insert_with(|| condition.clone()) != condition {
                return Err(Error::Syntax);
            }
            options = rest;
            continue;
        }
        match ["EX", "PX", "EXAT", "PXAT"].into_iter().find(|expiry| is(option, expiry)) {
            Some(expiry) if !rest.is_empty() => return Err(Error::NotYet(format!("SET with {expiry}"))),
            _ if is(option, "GET") => get = true,
            // No key has a lifetime to keep or to lose.
            _ if is(option, "KEEPTTL") => {}
            _ => return Err(Error::Syntax),
        }
        options = rest;
    }
    Ok((chosen, get))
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
    one(plan, args, Op::SetIf(Condition::Absent, value(args[1])))
}

pub fn getset(plan: &mut Plan, args: Args) -> Planned {
    get(plan, args)?;
    one(plan, args, Op::Set(value(args[1])))
}

pub fn getdel(plan: &mut Plan, args: Args) -> Planned {
    get(plan, args)?;
    one(plan, args, Op::Delete)
}

pub fn mset(plan: &mut Plan, args: Args) -> Planned {
    for [key, new] in pairs("mset", args)? {
        plan.push(key, Op::Set(value(new)))?;
    }
    Ok(Shape::Ok)
}

pub fn msetnx(plan: &mut Plan, args: Args) -> Planned {
    if args.len() == 2 {
        return setnx(plan, args);
    }
    for [key, new] in pairs("msetnx", args)? {
        plan.push(key, Op::Guard(Condition::Absent))?;
        plan.push(key, Op::Set(value(new)))?;
    }
    Ok(Shape::AllOrNone)
}

fn pairs<'a>(name: &'static str, args: Args<'a>) -> Result<&'a [[&'a [u8]; 2]], Error> {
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

pub fn add(plan: &mut Plan, args: Args) -> Planned {
    plan.push(args[0], Op::Add(integer(args[1])?)).map(|()| Shape::Ok)
}

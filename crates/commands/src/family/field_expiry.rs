//! Commands that set or read the deadlines of a hash's fields. Each field has its own steps.

use skein_data::limits::MAX_FIELD_TIME_MS;
use skein_data::{Condition, Deadline, ExpireIf, ExpiryOp, HashOp, Op, Output};

use super::collections::{Parsed, Planned};
use super::expiry::{EX, EXAT, ExpiryFormat, PX, PXAT};
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, value};
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;

/// Parses `FIELDS count …`, with `width` words for each field.
fn fields<'a>(words: Args<'a>, width: usize) -> Result<Args<'a>, Error> {
    match words {
        [option, count, rest @ ..] if is(option, "FIELDS") => match usize::try_from(integer(count)?) {
            Ok(0) | Err(_) => Err(Error::Invalid("Parameter `numFields` should be greater than 0")),
            Ok(count) if count.checked_mul(width) == Some(rest.len()) => Ok(rest),
            Ok(_) => Err(Error::Invalid("The `numfields` parameter must match the number of arguments")),
        },
        _ => Err(Error::Invalid("Mandatory argument FIELDS is missing or not at the right position")),
    }
}

fn deadline(format: ExpiryFormat, word: &[u8], command: &'static str) -> Result<Deadline, Error> {
    match format.read(word, command)? {
        _ if integer(word)? < 0 => Err(Error::Invalid("invalid expire time, must be >= 0")),
        Deadline::In(ms) | Deadline::At(ms) if ms > MAX_FIELD_TIME_MS => Err(Error::ExpireTime(command)),
        deadline => Ok(deadline),
    }
}

/// Does `op` to each field of `key FIELDS count field ...`.
fn each(plan: &mut Plan, key: &[u8], words: Args, op: ExpiryOp, shape: Shape) -> Planned {
    fields(words, 1)?.iter().try_for_each(|name| plan.push(key, op.clone().on_field(value(name))))?;
    Ok(shape)
}

/// `key time [NX | XX | GT | LT] FIELDS count field ...`
fn limit(plan: &mut Plan, args: Args, format: ExpiryFormat, command: &'static str) -> Planned {
    let [nx, xx, gt, lt] = ["NX", "XX", "GT", "LT"].map(|option| is(args[2], option));
    let only = ExpireIf { having: (nx || xx).then_some(xx), later: (gt || lt).then_some(gt) };
    let op = ExpiryOp::Limit(deadline(format, args[1], command)?, only);
    each(plan, args[0], &args[2 + usize::from(only != ExpireIf::default())..], op, Shape::Each)
}

pub fn hexpire(plan: &mut Plan, args: Args) -> Planned {
    limit(plan, args, EX, "hexpire")
}

pub fn hpexpire(plan: &mut Plan, args: Args) -> Planned {
    limit(plan, args, PX, "hpexpire")
}

pub fn hexpireat(plan: &mut Plan, args: Args) -> Planned {
    limit(plan, args, EXAT, "hexpireat")
}

pub fn hpexpireat(plan: &mut Plan, args: Args) -> Planned {
    limit(plan, args, PXAT, "hpexpireat")
}

pub fn httl(plan: &mut Plan, args: Args) -> Planned {
    each(plan, args[0], &args[1..], ExpiryOp::Ttl, Shape::EachInSeconds)
}

pub fn hpttl(plan: &mut Plan, args: Args) -> Planned {
    each(plan, args[0], &args[1..], ExpiryOp::Pttl, Shape::Each)
}

pub fn hexpiretime(plan: &mut Plan, args: Args) -> Planned {
    each(plan, args[0], &args[1..], ExpiryOp::ExpireTime, Shape::EachInSeconds)
}

pub fn hpexpiretime(plan: &mut Plan, args: Args) -> Planned {
    each(plan, args[0], &args[1..], ExpiryOp::ExpireTime, Shape::Each)
}

pub fn hpersist(plan: &mut Plan, args: Args) -> Planned {
    each(plan, args[0], &args[1..], ExpiryOp::Persist, Shape::Each)
}

/// Reads each field, and `then` changes it.
fn get_and(plan: &mut Plan, key: &[u8], words: Args, then: impl Fn(&[u8]) -> Op) -> Planned {
    for name in fields(words, 1)? {
        plan.push(key, HashOp::Get(value(name)).into())?;
        plan.push(key, then(name))?;
    }
    Ok(Shape::EveryOther)
}

/// `HGETDEL key FIELDS count field ...`
pub fn hgetdel(plan: &mut Plan, args: Args) -> Planned {
    get_and(plan, args[0], &args[1..], |name| HashOp::Delete(value(name)).into())
}

/// `HGETEX key [EX | PX | EXAT | PXAT time | PERSIST] FIELDS count field ...`
pub fn hgetex(plan: &mut Plan, args: Args) -> Planned {
    let (op, words) = match ExpiryFormat::named(args[1]) {
        Some(format) => {
            (ExpiryOp::Limit(deadline(format, args[2], "hgetex")?, ExpireIf::default()), &args[3..])
        }
        None if is(args[1], "PERSIST") => (ExpiryOp::Persist, &args[2..]),
        None => {
            let mut names = fields(&args[1..], 1)?.iter();
            return names
                .try_for_each(|name| plan.push(args[0], HashOp::Get(value(name)).into()))
                .map(|()| Shape::Each);
        }
    };
    get_and(plan, args[0], words, |name| op.clone().on_field(value(name)))
}

/// `HSETEX key [FNX | FXX] [EX | PX | EXAT | PXAT time | KEEPTTL] FIELDS count field value ...`
#[derive(Default)]
struct SetFields<'a> {
    /// Whether every field must exist, or none.
    must_exist: Option<bool>,
    deadline: Option<Deadline>,
    keeps_deadline: bool,
    pairs: &'a [[&'a [u8]; 2]],
}

impl<'a> SetFields<'a> {
    fn parse(mut words: Args<'a>) -> Result<Self, Error> {
        let mut set = Self::default();
        loop {
            let has_lifetime = set.deadline.is_some() || set.keeps_deadline;
            words = match words {
                [option, rest @ ..]
                    if (is(option, "FNX") || is(option, "FXX")) && set.must_exist.is_none() =>
                {
                    set.must_exist = Some(is(option, "FXX"));
                    rest
                }
                [option, rest @ ..] if is(option, "KEEPTTL") && !has_lifetime => {
                    set.keeps_deadline = true;
                    rest
                }
                [option, time, rest @ ..]
                    if !has_lifetime && let Some(format) = ExpiryFormat::named(option) =>
                {
                    set.deadline = Some(deadline(format, time, "hsetex")?);
                    rest
                }
                _ => return Ok(Self { pairs: fields(words, 2)?.as_chunks().0, ..set }),
            };
        }
    }

    /// The first outputs 1 if it has set its field.
    fn ops(&self, condition: Option<Condition>) -> impl Iterator<Item = Op> {
        self.pairs.iter().flat_map(move |[name, new]| {
            let set =
                ExpiryOp::Set { value: value(new), condition: condition.clone(), deadline: self.deadline };
            let persist = (self.deadline.is_none() && !self.keeps_deadline).then_some(ExpiryOp::Persist);
            [set].into_iter().chain(persist).map(|op| op.on_field(value(name)))
        })
    }
}

pub fn hsetex(args: Args<'_>) -> Parsed<'_> {
    let set = SetFields::parse(&args[1..])?;
    let body = move |data: &mut Access| {
        // Even without a condition, a wrong type must show before any write.
        for [name, _] in &set.pairs[..if set.must_exist.is_some() { set.pairs.len() } else { 1 }] {
            let exists = data.read(args[0], HashOp::Exists(value(name)))? == Output::flag(true);
            if set.must_exist == Some(!exists) {
                return Ok(Output::flag(false));
            }
        }
        set.ops(None).try_for_each(|op| data.append(args[0], op)).map(|()| Output::flag(true))
    };
    Ok(Procedure { shortcut: hsetex_as_steps, ..Procedure::new(Shape::First, body) })
}

/// A condition can be left to a step if that is the only one.
fn hsetex_as_steps(plan: &mut Plan, args: Args) -> Result<Option<Shape>, Error> {
    let set = SetFields::parse(&args[1..])?;
    let condition = set.must_exist.map(|exists| if exists { Condition::Exists } else { Condition::Absent });
    if condition.is_some() && set.ops(None).nth(1).is_some() {
        return Ok(None);
    }
    set.ops(condition).try_for_each(|op| plan.push(args[0], op)).map(|()| Some(Shape::First))
}

//! The commands that wait for a key to have something. Here they are parsed, and [the session](crate::Session) has them wait.
//!
//! In a block or a script they never wait, and are ordinary procedures.

use skein_data::{End, ListOp, Op, Output, SortedSetOp, StreamId};

use super::collections::{MultiPop, Parsed, any_float};
use super::{lists, sorted_sets, streams};
use crate::Args;
use crate::error::Error;
use crate::plan::{Goal, Plan, Waiting, name};
use crate::reply::Shape;

/// Says how a command waits, unless this call of it does not. The command has been planned, so its arguments are valid.
pub(crate) type WaitParser = fn(Args) -> Result<Option<Waiting>, Error>;

/// A timeout in seconds, with the errors and the rounding of Redis.
fn timeout_ms(word: &[u8]) -> Result<u64, Error> {
    let seconds = any_float(word).ok_or(Error::Invalid("timeout is not a float or out of range"))?;
    match (seconds.get() * 1_000.0).ceil() {
        ..0.0 => Err(Error::Invalid("timeout is negative")),
        ms if ms >= i64::MAX as f64 => Err(Error::Invalid("timeout is out of range")),
        ms => Ok(ms as u64),
    }
}

/// `key [key ...] timeout`
fn pop_one(args: Args<'_>, pop: impl Into<Op>) -> Result<(MultiPop<'_>, u64), Error> {
    let (timeout, keys) = args.split_last().expect("the arity has been checked");
    let output = |key, popped: Output| Output::Array([&[Output::String(key)], popped.items()].concat());
    Ok((MultiPop { keys, pop: pop.into(), output, shape: Shape::NullableArray }, timeout_ms(timeout)?))
}

/// `timeout`, and then what `parse` takes.
fn pop_many(
    args: Args<'_>,
    parse: fn(Args) -> Result<MultiPop, Error>,
) -> Result<(MultiPop<'_>, u64), Error> {
    Ok((parse(&args[1..])?, timeout_ms(args[0])?))
}

fn wait_to_pop(
    (MultiPop { keys, pop, output, .. }, timeout_ms): (MultiPop, u64),
) -> Result<Option<Waiting>, Error> {
    Plan::default().reserve(keys.len(), 0)?;
    let keys = keys.iter().map(|key| name(key)).collect::<Result<_, _>>()?;
    Ok(Some(Waiting { timeout_ms, goal: Goal::Pop { keys, pop, output } }))
}

/// The two forms of a blocking command.
pub(crate) struct Forms {
    pub at_once: for<'a> fn(Args<'a>) -> Parsed<'a>,
    pub waiting: WaitParser,
}

macro_rules! pop {
    ($parse:ident, $how:expr) => {
        Forms {
            at_once: |args| Ok($parse(args, $how)?.0.into_procedure()),
            waiting: |args| wait_to_pop($parse(args, $how)?),
        }
    };
}

pub const BLPOP: Forms = pop!(pop_one, ListOp::Pop(End::First, 1));
pub const BRPOP: Forms = pop!(pop_one, ListOp::Pop(End::Last, 1));
pub const BZPOPMIN: Forms = pop!(pop_one, SortedSetOp::Pop(End::First, 1));
pub const BZPOPMAX: Forms = pop!(pop_one, SortedSetOp::Pop(End::Last, 1));
pub const BLMPOP: Forms = pop!(pop_many, lists::multi_pop);
pub const BZMPOP: Forms = pop!(pop_many, sorted_sets::multi_pop);

pub const BLMOVE: Forms =
    Forms { at_once: |args| with_timeout(lists::lmove(args), args), waiting: wait_to_move };
pub const BRPOPLPUSH: Forms =
    Forms { at_once: |args| with_timeout(lists::rpoplpush(args), args), waiting: wait_to_move };

fn with_timeout<'a>(parsed: Parsed<'a>, args: Args) -> Parsed<'a> {
    parsed.and_then(|procedure| timeout_ms(args[args.len() - 1]).map(|_| procedure))
}

fn wait_to_move(args: Args) -> Result<Option<Waiting>, Error> {
    Ok(Some(Waiting { timeout_ms: timeout_ms(args[args.len() - 1])?, goal: Goal::Move(name(args[0])?) }))
}

pub fn xread(args: Args) -> Result<Option<Waiting>, Error> {
    let streams::Read { ids, limit, block_ms: Some(timeout_ms), .. } = streams::Read::parse(args, false)?
    else {
        return Ok(None);
    };
    // Each attempt also reads each stream's last id.
    Plan::default().reserve(2 * ids.len(), 2 * args.iter().map(|word| word.len()).sum::<usize>())?;
    let after = ids.iter().map(|id| StreamId::parse(id, 0)).collect();
    Ok(Some(Waiting { timeout_ms, goal: Goal::Read { after, limit } }))
}

/// A consumer's own pending entries are never waited for.
pub fn xreadgroup(args: Args) -> Result<Option<Waiting>, Error> {
    let streams::Read { ids, block_ms, reader, .. } = streams::Read::parse(args, true)?;
    let waits = block_ms.zip(reader).filter(|_| ids.iter().all(|id| *id == b">"));
    waits
        .map(|(timeout_ms, [group, _])| Ok(Waiting { timeout_ms, goal: Goal::ReadNew(name(group)?) }))
        .transpose()
}

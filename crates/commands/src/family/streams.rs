//! Streams, apart from [their consumer groups](super::groups).

use skein_data::limits::MAX_STREAM_ENTRY_BYTES;
use skein_data::{Keep, NewId, StreamId, StreamOp, Trim};

use super::collections::{Planned, one, values};
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is};
use crate::reply::Shape;
use crate::stream_reply::StreamShape;

const INVALID_ID: Error = Error::Invalid("Invalid stream ID specified as stream command argument");

/// The most entries that trimming with `~` removes, unless it has a `LIMIT`.
const DEFAULT_TRIM_LIMIT: u64 = 10_000;

/// What stands between the key and the id in `XADD`.
#[derive(Default)]
struct AddOptions {
    keep: Option<Keep>,
    is_lazy: bool,
    limit: Option<u64>,
    needs_stream: bool,
}

/// The arguments of `XREAD` or `XREADGROUP`.
pub(super) struct Read<'a> {
    pub keys: Args<'a>,
    pub ids: Args<'a>,
    pub limit: u64,
    /// 0 means for ever.
    pub block_ms: Option<u64>,
    /// The group and the consumer.
    pub reader: Option<[&'a [u8]; 2]>,
    pub needs_ack: bool,
}

pub(super) fn id(word: &[u8]) -> Result<StreamId, Error> {
    StreamId::parse(word, 0).ok_or(INVALID_ID)
}

fn not_negative(word: &[u8], complaint: &'static str) -> Result<u64, Error> {
    u64::try_from(integer(word)?).or(Err(Error::Invalid(complaint)))
}

impl AddOptions {
    /// Takes options from the front of `args`, as long as there are any. `XTRIM` has all but `NOMKSTREAM`.
    fn take(args: &mut Args, is_add: bool) -> Result<Self, Error> {
        let mut options = Self::default();
        loop {
            *args = match *args {
                [option, threshold, rest @ ..] if is(option, "MAXLEN") || is(option, "MINID") => {
                    if options.keep.is_some() {
                        return Err(Error::Invalid(
                            "syntax error, MAXLEN and MINID options at the same time are not compatible",
                        ));
                    }
                    let (is_lazy, threshold, rest) = match (*threshold, rest) {
                        (sign @ (b"~" | b"="), [threshold, rest @ ..]) => (sign == b"~", threshold, rest),
                        _ => (false, threshold, rest),
                    };
                    options.is_lazy = is_lazy;
                    options.keep = Some(match is(option, "MINID") {
                        true => Keep::From(id(threshold)?),
                        false => Keep::Newest(not_negative(threshold, "The MAXLEN argument must be >= 0.")?),
                    });
                    rest
                }
                [option, limit, rest @ ..] if is(option, "LIMIT") => {
                    options.limit = Some(not_negative(limit, "The LIMIT argument must be >= 0.")?);
                    rest
                }
                [option, rest @ ..] if is_add && is(option, "NOMKSTREAM") => {
                    options.needs_stream = true;
                    rest
                }
                _ => return Ok(options),
            };
        }
    }

    fn trim(&self) -> Result<Option<Trim>, Error> {
        let limit = match self.limit {
            Some(1..) if self.keep.is_none() => {
                Err("syntax error, LIMIT cannot be used without specifying a trimming strategy")
            }
            Some(_) if !self.is_lazy => {
                Err("syntax error, LIMIT cannot be used without the special ~ option")
            }
            Some(0) => Ok(u64::MAX),
            limit => Ok(limit.unwrap_or(DEFAULT_TRIM_LIMIT)),
        };
        let lazy_limit = self.is_lazy.then_some(limit.map_err(Error::Invalid)?);
        Ok(self.keep.map(|keep| Trim { keep, lazy_limit }))
    }
}

/// `XADD key [NOMKSTREAM] [MAXLEN | MINID [= | ~] threshold [LIMIT count]] * | ms-* | id field value [field value ...]`
pub fn xadd(plan: &mut Plan, args: Args) -> Planned {
    let mut rest = &args[1..];
    let options = AddOptions::take(&mut rest, true)?;
    let id = match rest.split_off_first().copied() {
        None | Some(b"*") => NewId::Auto,
        Some([ms @ .., b'-', b'*']) if !ms.contains(&b'-') => NewId::NextIn(id(ms)?.ms),
        Some(word) => NewId::Exact(id(word)?),
    };
    let (trim, words) = (options.trim()?, values(rest));
    if words.is_empty() || !words.len().is_multiple_of(2) {
        Err(Error::Arity("xadd"))
    } else if id == NewId::Exact(StreamId::MIN) {
        Err(Error::Invalid("The ID specified in XADD must be greater than 0-0"))
    } else if StreamOp::entry_bytes(&words) > MAX_STREAM_ENTRY_BYTES {
        Err(Error::StreamEntryTooLarge)
    } else {
        one(plan, args, StreamOp::Add { id, words, creates: !options.needs_stream, trim }, Shape::First)
    }
}

/// `XTRIM key MAXLEN | MINID [= | ~] threshold [LIMIT count]`
pub fn xtrim(plan: &mut Plan, args: Args) -> Planned {
    let mut rest = &args[1..];
    let mut options = AddOptions::take(&mut rest, false)?;
    if !rest.is_empty() {
        return Err(Error::Syntax);
    }
    options.limit.take_if(|limit| *limit == 0 && options.keep.is_none());
    let missing = Error::Invalid("syntax error, XTRIM must be called with a trimming strategy");
    one(plan, args, StreamOp::Trim(options.trim()?.ok_or(missing)?), Shape::First)
}

pub fn xdel(plan: &mut Plan, args: Args) -> Planned {
    let ids = args[1..].iter().map(|word| id(word)).collect::<Result<_, _>>()?;
    one(plan, args, StreamOp::Delete(ids), Shape::First)
}

pub fn xlen(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, StreamOp::Length, Shape::First)
}

/// `XRANGE key start end [COUNT count]`
pub fn xrange(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, [args[1], args[2]], false)
}

/// `XREVRANGE key end start [COUNT count]`
pub fn xrevrange(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, [args[2], args[1]], true)
}

fn range(plan: &mut Plan, args: Args, [start, end]: [&[u8]; 2], reverse: bool) -> Planned {
    let (first, last) = (first_bound(start)?, last_bound(end)?);
    let limit = args[3..].chunks(2).try_fold(u64::MAX, |_, pair| match *pair {
        [option, count] if is(option, "COUNT") => Ok(integer(count)?.max(0) as u64),
        _ => Err(Error::Syntax),
    })?;
    one(plan, args, StreamOp::Range { first, last, reverse, limit }, Shape::NullableArray)
}

/// An id, `-` or `+`. One without a sequence number gets `sequence`.
pub(super) fn bound(word: &[u8], sequence: u64) -> Result<StreamId, Error> {
    match word {
        b"-" => Ok(StreamId::MIN),
        b"+" => Ok(StreamId::MAX),
        _ => StreamId::parse(word, sequence).ok_or(INVALID_ID),
    }
}

/// The least id of a range. One after `(` is left out.
pub(super) fn first_bound(word: &[u8]) -> Result<StreamId, Error> {
    let [b'(', excluded @ ..] = word else { return bound(word, 0) };
    id(excluded)?.next().ok_or(Error::Invalid("invalid start ID for the interval"))
}

/// The greatest.
pub(super) fn last_bound(word: &[u8]) -> Result<StreamId, Error> {
    let [b'(', excluded @ ..] = word else { return bound(word, u64::MAX) };
    let excluded = StreamId::parse(excluded, u64::MAX).ok_or(INVALID_ID)?;
    excluded.previous().ok_or(Error::Invalid("invalid end ID for the interval"))
}

impl<'a> Read<'a> {
    /// `[COUNT count] [BLOCK ms] STREAMS key [key ...] id [id ...]`, and if it is `in_group` also `GROUP` and `NOACK`.
    pub fn parse(mut args: Args<'a>, in_group: bool) -> Result<Self, Error> {
        let (mut limit, mut block_ms, mut reader, mut needs_ack) = (u64::MAX, None, None, true);
        let complaint = loop {
            args = match args {
                [option, count, rest @ ..] if is(option, "COUNT") => {
                    limit =
                        u64::try_from(integer(count)?).ok().filter(|count| *count > 0).unwrap_or(u64::MAX);
                    rest
                }
                [option, ms, rest @ ..] if is(option, "BLOCK") => {
                    let Ok(ms) = integer(ms) else { break "timeout is not an integer or out of range" };
                    let Ok(ms) = u64::try_from(ms) else { break "timeout is negative" };
                    block_ms = Some(ms);
                    rest
                }
                [option, rest @ ..] if is(option, "STREAMS") && !rest.is_empty() => {
                    let (keys, ids) = rest.split_at(rest.len() / 2);
                    if keys.len() == ids.len() {
                        return Ok(Self { keys, ids, limit, block_ms, reader, needs_ack });
                    }
                    break "Unbalanced XREAD list of streams: for each stream key an ID or '$' must be specified.";
                }
                [option, group, consumer, rest @ ..] if in_group && is(option, "GROUP") => {
                    reader = Some([*group, *consumer]);
                    rest
                }
                [option, rest @ ..] if in_group && is(option, "NOACK") => {
                    needs_ack = false;
                    rest
                }
                [option, _, _, ..] if is(option, "GROUP") => {
                    break "The GROUP option is only supported by XREADGROUP. You called XREAD instead.";
                }
                [option, ..] if is(option, "NOACK") => {
                    break "The NOACK option is only supported by XREADGROUP. You called XREAD instead.";
                }
                _ => return Err(Error::Syntax),
            };
        };
        Err(Error::Invalid(complaint))
    }
}

/// The keys among the arguments of `XREAD` or `XREADGROUP`.
pub fn keys_to_read(args: Args<'_>) -> Result<Args<'_>, Error> {
    Ok(Read::parse(args, true)?.keys)
}

/// It has one step for each key. The step for `$` outputs the id that this stands for, and no entries.
pub fn xread(plan: &mut Plan, args: Args) -> Planned {
    let Read { keys, ids, limit, .. } = Read::parse(args, false)?;
    for (key, after) in keys.iter().zip(ids) {
        let op = match *after {
            b"$" => StreamOp::LastId,
            b"+" => StreamOp::at_end(true, 1),
            b">" => {
                return Err(Error::Invalid(
                    "The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
                ));
            }
            _ => StreamOp::after(id(after)?, limit),
        };
        plan.push(key, op.into())?;
    }
    let keys =
        plan.steps()[plan.steps().len() - keys.len()..].iter().map(|step| step.key.name.clone()).collect();
    Ok(Shape::Stream(StreamShape::Read(keys)))
}

/// `XSETID key last-id [ENTRIESADDED count] [MAXDELETEDID id]`
pub fn xsetid(plan: &mut Plan, args: Args) -> Planned {
    let (last_id, mut max_deleted_id, mut entries_added) = (id(args[1])?, None, None);
    for pair in args[2..].chunks(2) {
        match *pair {
            [option, count] if is(option, "ENTRIESADDED") => {
                entries_added = Some(not_negative(count, "entries_added must be positive")?);
            }
            [option, word] if is(option, "MAXDELETEDID") => {
                max_deleted_id = Some(id(word)?).filter(|id| *id != StreamId::MIN);
            }
            _ => return Err(Error::Syntax),
        }
        if max_deleted_id > Some(last_id) {
            return Err(Error::Invalid(
                "The ID specified in XSETID is smaller than the provided max_deleted_entry_id",
            ));
        }
    }
    one(plan, args, StreamOp::SetCounters { last_id, max_deleted_id, entries_added }, Shape::Ok)
}

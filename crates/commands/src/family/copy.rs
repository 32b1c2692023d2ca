//! `COPY`, `RENAME` and `RENAMENX`. A collection's pages are named after its key, so even a rename copies the whole value.

use skein_data::{
    Contents, Deadline, ExpireIf, ExpiryOp, GroupContents, GroupsQuery, Op, Output, StepError,
    StreamContents, StreamOp, ValueType,
};
use skein_rdb::payload::Value;

use super::collections::Parsed;
use crate::Args;
use crate::error::Error;
use crate::plan::{integer, is};
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;

/// `COPY source destination [DB 0] [REPLACE]`
pub fn copy(args: Args<'_>) -> Parsed<'_> {
    let (source, destination, mut options, mut replaces) = (args[0], args[1], &args[2..], false);
    while let [option, rest @ ..] = options {
        match rest {
            _ if is(option, "REPLACE") => (replaces, options) = (true, rest),
            [number, rest @ ..] if is(option, "DB") && integer(number)? == 0 => options = rest,
            [_, ..] if is(option, "DB") => return Err(Error::Invalid("DB index is out of range")),
            _ => return Err(Error::Syntax),
        }
    }
    if source == destination {
        return Err(Error::Invalid("source and destination objects are the same"));
    }
    Ok(Procedure::new(Shape::First, move |data| {
        let Some(value_type) = data.value_type(source)? else { return Ok(Output::flag(false)) };
        copy_value(data, value_type, source, destination, replaces).map(Output::flag)
    }))
}

pub fn rename(args: Args<'_>) -> Parsed<'_> {
    Ok(move_key(args[0], args[1], true, Shape::Ok))
}

pub fn renamenx(args: Args<'_>) -> Parsed<'_> {
    Ok(move_key(args[0], args[1], false, Shape::First))
}

fn move_key<'a>(source: &'a [u8], destination: &'a [u8], replaces: bool, shape: Shape) -> Procedure<'a> {
    Procedure::new(shape, move |data| {
        let value_type = data.value_type(source)?.ok_or(StepError::NoSuchKey)?;
        let is_moved = source != destination && copy_value(data, value_type, source, destination, replaces)?;
        if is_moved {
            data.write(source, Op::Delete)?;
        }
        Ok(Output::flag(is_moved))
    })
}

/// Copies a value and its time to live, unless the destination exists and may not be replaced. Returns whether it did.
fn copy_value(
    data: &mut Access,
    value_type: ValueType,
    source: &[u8],
    destination: &[u8],
    replaces: bool,
) -> Result<bool, Error> {
    if !replaces && data.read(destination, Op::Exists)? == Output::flag(true) {
        return Ok(false);
    }
    // Each shard has its own time, so what carries over is the time that was left when the source was read.
    let left = data.read(source, ExpiryOp::Left)?;
    let value = read_value(data, value_type, source)?;
    write_value(data, destination, value)?;
    if let Output::Integer(left_ms @ 0..) = left {
        data.write(destination, ExpiryOp::Limit(Deadline::In(left_ms as u64), ExpireIf::default()))?;
    }
    Ok(true)
}

pub(super) fn read_value(data: &mut Access, value_type: ValueType, key: &[u8]) -> Result<Value, Error> {
    Ok(Value::Collection(match (value_type, data.read(key, Op::read_all(value_type))?) {
        (ValueType::String, Output::String(value)) => return Ok(Value::String(value)),
        (ValueType::Hash, Output::Fields { fields, .. }) => Contents::Hash(fields),
        (ValueType::Set, all) => Contents::Set(all.elements()),
        (ValueType::SortedSet, all) => Contents::SortedSet(all.scored_members()),
        (ValueType::Stream, all) => {
            let info = data.read(key, StreamOp::Info)?;
            let groups = match StreamContents::has_groups(&info) {
                true => GroupContents::from_output(&data.read(key, StreamOp::Groups(GroupsQuery::Contents))?),
                false => None,
            };
            Contents::stream(
                StreamContents::from_outputs(&info, &all).unwrap_or_default(),
                groups.unwrap_or_default(),
            )
        }
        (_, all) => Contents::List(all.elements()),
    }))
}

/// Overwrites the key, and takes its deadline away.
pub(super) fn write_value(data: &mut Access, key: &[u8], value: Value) -> Result<(), Error> {
    match value {
        Value::String(string) => data.write(key, Op::Set(string)),
        Value::Collection(contents) => data.write(key, contents),
    }
}

//! `COPY`, `MOVE`, `RENAME` and `RENAMENX`. A collection's pages are named after its key, so even a rename copies the whole value.

use skein_data::{
    Blob, CollectionOp, Contents, Database, Deadline, ExpireIf, ExpiryOp, GroupContents, GroupsQuery, HashOp,
    Inspect, Level, Op, Output, StepError, StreamContents, StreamOp, ValueType,
};
use skein_rdb::payload::Value;

use super::collections::Parsed;
use crate::error::Error;
use crate::plan::is;
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;
use crate::{Args, selection};

const SAME_OBJECTS: Error = Error::Invalid("source and destination objects are the same");

/// `COPY source destination [DB number] [REPLACE]`
pub fn copy(args: Args<'_>) -> Parsed<'_> {
    let (source, name, mut options, mut database, mut replaces) = (args[0], args[1], &args[2..], None, false);
    while let [option, rest @ ..] = options {
        match rest {
            _ if is(option, "REPLACE") => (replaces, options) = (true, rest),
            [number, rest @ ..] if is(option, "DB") => {
                (database, options) = (Some(selection::parse(number, Level::NEWEST)?), rest)
            }
            _ => return Err(Error::Syntax),
        }
    }
    if source == name && database.is_none() {
        return Err(SAME_OBJECTS);
    }
    Ok(Procedure::new(Shape::First, move |data| {
        copy_to_other(data, source, (database.unwrap_or(data.database), name), replaces).map(Output::flag)
    }))
}

/// `MOVE key number`
pub fn move_to(args: Args<'_>) -> Parsed<'_> {
    let (key, database) = (args[0], selection::parse(args[1], Level::NEWEST)?);
    Ok(Procedure::new(Shape::First, move |data| {
        let is_moved = copy_to_other(data, key, (database, key), false)?;
        if is_moved {
            data.write(key, Op::Delete)?;
        }
        Ok(Output::flag(is_moved))
    }))
}

/// As [`copy_value`], for a source that may be missing.
fn copy_to_other(
    data: &mut Access,
    source: &[u8],
    destination: (Database, &[u8]),
    replaces: bool,
) -> Result<bool, Error> {
    selection::check_level(destination.0, data.level)?;
    if destination == (data.database, source) {
        return Err(SAME_OBJECTS);
    }
    let Some(value_type) = data.value_type(source)? else { return Ok(false) };
    copy_value(data, value_type, source, destination, replaces)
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
        let is_moved = source != destination
            && copy_value(data, value_type, source, (data.database, destination), replaces)?;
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
    (database, destination): (Database, &[u8]),
    replaces: bool,
) -> Result<bool, Error> {
    if !replaces && data.to(database).read(destination, Op::Exists)? == Output::flag(true) {
        return Ok(false);
    }
    // Each shard has its own time, so what carries over is the time that was left when the source was read.
    let left = data.read(source, ExpiryOp::Left)?;
    // A Unix time is the same everywhere. Nobody has stored one before every node could read that.
    let until = data.recorder.unix_deadline_ms(&data.database.key(source)).map(Deadline::Until);
    let value = read_value(data, value_type, source, ExpiryOp::Left)?;
    let data = &mut data.to(database);
    write_value(data, destination, value, Deadline::In)?;
    if let Output::Integer(left_ms @ 0..) = left {
        data.write(
            destination,
            ExpiryOp::Limit(until.unwrap_or(Deadline::In(left_ms as u64)), ExpireIf::default()),
        )?;
    }
    Ok(true)
}

/// The whole value of a key. A hash comes with its fields' deadlines, each as `time` outputs it.
pub(super) fn read_value(
    data: &mut Access,
    value_type: ValueType,
    key: &[u8],
    time: ExpiryOp,
) -> Result<Value, Error> {
    Ok(Value::Collection(match (value_type, data.read(key, Op::read_all(value_type))?) {
        (ValueType::String, Output::String(value)) => return Ok(Value::String(value)),
        (ValueType::Hash, Output::Fields { fields, .. }) => match field_times(data, key, time)? {
            times if times.is_empty() => Contents::Hash(fields),
            times => return Ok(Value::TimedHash(fields, times)),
        },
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

/// The fields of a hash that have deadlines, each with what `time` outputs for it.
fn field_times(data: &mut Access, key: &[u8], time: ExpiryOp) -> Result<Vec<(Blob, u64)>, Error> {
    if data.level < Level::DATABASES {
        // Another node may be at level 4 by the time that this commits. A hash's first deadline changes its size, and makes the run stale.
        data.read(key, Op::Inspect(Inspect::Size))?;
        if !data.recorder.has_timed_fields(&data.database.key(key)) {
            return Ok(Vec::new());
        }
        // Nobody writes a deadline before every node can read that level.
        data.level = Level::DATABASES;
    }
    let mut times = Vec::new();
    for name in data.read(key, HashOp::TimedNames)?.elements() {
        if let Output::Integer(time_ms @ 0..) = data.read(key, time.clone().on_field(name.clone()))? {
            times.push((name, time_ms as u64));
        }
    }
    Ok(times)
}

/// Overwrites the key, and takes its deadline away. `deadline` says what the times of a hash's fields mean.
pub(super) fn write_value(
    data: &mut Access,
    key: &[u8],
    value: Value,
    deadline: fn(u64) -> Deadline,
) -> Result<(), Error> {
    match value {
        Value::String(string) => data.write(key, Op::Set(string)),
        Value::Collection(contents) if data.level >= Level::DATABASES => {
            data.write(key, Op::Collection(CollectionOp::Copy(contents).into()))
        }
        Value::Collection(contents) => data.write(key, contents),
        Value::TimedHash(fields, times) => {
            Error::unless_active(Level::DATABASES, data.level)?;
            write_value(data, key, Value::Collection(Contents::Hash(fields)), deadline)?;
            times.into_iter().try_for_each(|(name, time_ms)| {
                data.write(key, ExpiryOp::Limit(deadline(time_ms), ExpireIf::default()).on_field(name))
            })
        }
    }
}

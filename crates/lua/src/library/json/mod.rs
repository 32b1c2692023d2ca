//! The `cjson` library.
//!
//! It is not built on a JSON crate, because scripts rely on what cjson accepts and such crates refuse:
//! strings that are not UTF-8, and numbers as `strtod` reads them.

mod decode;
mod encode;
mod settings;

use std::ops::RangeInclusive;

use super::support::Library;
use crate::json_settings::{Settings, Switch};
use crate::vm::Function::Native;
use crate::vm::{Raise, Result, Slot, Stack, Value};

pub const LIBRARY: Library = Library {
    name: "cjson",
    functions: &[
        ("decode", Native(decode::decode)),
        ("encode", Native(encode::encode)),
        ("decode_invalid_numbers", Native(|stack| switch(stack, 1, |it| &mut it.decode_invalid_numbers))),
        ("decode_max_depth", Native(|stack| integer(stack, 1, POSITIVE, |it| &mut it.decode_max_depth))),
        ("encode_invalid_numbers", Native(|stack| switch(stack, 1, |it| &mut it.encode_invalid_numbers))),
        ("encode_keep_buffer", Native(|stack| switch(stack, 1, |it| &mut it.encode_keep_buffer))),
        ("encode_max_depth", Native(|stack| integer(stack, 1, POSITIVE, |it| &mut it.encode_max_depth))),
        ("encode_number_precision", Native(|stack| integer(stack, 1, 1..=14, |it| &mut it.precision))),
        ("encode_sparse_array", Native(encode_sparse_array)),
        ("new", Native(new)),
    ],
    constants: &[
        ("null", Value::Null),
        ("_NAME", Value::String(b"cjson")),
        ("_VERSION", Value::String(b"2.1.0")),
    ],
};

const POSITIVE: RangeInclusive<i32> = 1..=i32::MAX;

/// Changes a setting to the argument in `slot` unless that is nil, and pushes the setting.
fn integer(
    stack: &Stack,
    slot: Slot,
    range: RangeInclusive<i32>,
    field: fn(&mut Settings) -> &mut i32,
) -> Result<usize> {
    let current = *field(&mut stack.run_state().json);
    let value = stack.integer_argument(slot, Some(current.into()))? as i32;
    if !range.contains(&value) {
        return Err(Raise::Argument(
            1,
            format!("expected integer between {} and {}", range.start(), range.end()),
        ));
    }
    *field(&mut stack.run_state().json) = value;
    super::support::return_number(stack, value.into())
}

/// As [`integer`], for a setting that is on or off.
fn switch(stack: &Stack, slot: Slot, field: fn(&mut Settings) -> &mut Switch) -> Result<usize> {
    let value = match stack.argument(slot) {
        Value::Nil => *field(&mut stack.run_state().json),
        Value::Boolean(false) | Value::String(b"off") => Switch::Off,
        Value::Boolean(true) | Value::String(b"on") => Switch::On,
        Value::String(b"null") => Switch::Null,
        _ => return Err(Raise::Argument(slot, "invalid option".into())),
    };
    *field(&mut stack.run_state().json) = value;
    stack.push_value(if value == Switch::Null {
        Value::String(b"null")
    } else {
        Value::Boolean(value == Switch::On)
    })?;
    Ok(1)
}

fn encode_sparse_array(stack: &mut Stack) -> Result<usize> {
    switch(stack, 1, |it| &mut it.sparse_as_object)?;
    integer(stack, 2, 0..=i32::MAX, |it| &mut it.sparse_ratio)?;
    integer(stack, 3, 0..=i32::MAX, |it| &mut it.sparse_safe)?;
    Ok(3)
}

/// Returns a copy of the library, which shares the run's settings.
fn new(stack: &mut Stack) -> Result<usize> {
    let table = stack.push_table(0, 16)?;
    super::support::fill(stack, table, &LIBRARY).map(|()| 1)
}

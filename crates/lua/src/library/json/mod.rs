//! The `cjson` library.
//!
//! It is not built on a JSON crate, because scripts rely on what cjson accepts and such crates refuse:
//! strings that are not UTF-8, and numbers as `strtod` reads them.

mod decode;
mod encode;
mod settings;

use std::ops::RangeInclusive;

use self::Setting::{Integer, OnOff, OnOffNull};
use self::settings::own_settings;
use super::pattern::until_zero;
use super::support::{Library, charge_argument, fill, return_number, set_field};
use crate::json_settings::{Settings, Switch};
use crate::vm::Function::Native;
use crate::vm::{Raise, Result, Slot, Stack, Value};

pub const LIBRARY: Library = Library {
    name: "cjson",
    functions: &[
        ("decode", Native(decode::decode)),
        ("encode", Native(encode::encode)),
        ("decode_invalid_numbers", Native(|stack| set(stack, &[OnOff(|it| &mut it.decode_invalid_numbers)]))),
        ("decode_max_depth", Native(|stack| set(stack, &[Integer(POSITIVE, |it| &mut it.decode_max_depth)]))),
        (
            "encode_invalid_numbers",
            Native(|stack| set(stack, &[OnOffNull(|it| &mut it.encode_invalid_numbers)])),
        ),
        ("encode_keep_buffer", Native(|stack| set(stack, &[OnOff(|it| &mut it.encode_keep_buffer)]))),
        ("encode_max_depth", Native(|stack| set(stack, &[Integer(POSITIVE, |it| &mut it.encode_max_depth)]))),
        ("encode_number_precision", Native(|stack| set(stack, &[Integer(1..=14, |it| &mut it.precision)]))),
        ("encode_sparse_array", Native(encode_sparse_array)),
        ("new", Native(new)),
    ],
    constants: &[
        ("null", Value::Null),
        ("_NAME", Value::String(b"cjson")),
        ("_VERSION", Value::String(b"2.1.0")),
    ],
};

/// A copy's settings outlast it, outside the heap. At this price a run can leave a few megabytes of them at most.
const COPY_STEPS: u64 = 500;

const POSITIVE: RangeInclusive<i32> = 1..=i32::MAX;

/// What a setting may be, and where it is kept.
enum Setting {
    Integer(RangeInclusive<i32>, fn(&mut Settings) -> &mut i32),
    OnOff(fn(&mut Settings) -> &mut Switch),
    OnOffNull(fn(&mut Settings) -> &mut Switch),
}

/// Changes each setting to its argument unless that is nil, and returns the settings.
fn set(stack: &mut Stack, settings: &[Setting]) -> Result<usize> {
    if stack.arguments() > settings.len() {
        return Err(Raise::Argument(settings.len() + 1, "found too many arguments".into()));
    }
    for (slot, setting) in (1..).zip(settings) {
        match setting {
            Integer(range, field) => integer(stack, slot, range, *field)?,
            OnOff(field) => switch(stack, slot, false, *field)?,
            OnOffNull(field) => switch(stack, slot, true, *field)?,
        }
    }
    Ok(settings.len())
}

fn integer(
    stack: &mut Stack,
    slot: Slot,
    range: &RangeInclusive<i32>,
    field: fn(&mut Settings) -> &mut i32,
) -> Result<()> {
    let current = *field(&mut own_settings(stack));
    let value = stack.integer_argument(slot, Some(current.into()))? as i32;
    if !range.contains(&value) {
        return Err(Raise::Argument(
            1,
            format!("expected integer between {} and {}", range.start(), range.end()),
        ));
    }
    *field(&mut own_settings(stack)) = value;
    return_number(stack, value.into()).map(drop)
}

fn switch(
    stack: &mut Stack,
    slot: Slot,
    allows_null: bool,
    field: fn(&mut Settings) -> &mut Switch,
) -> Result<()> {
    let value = match stack.argument(slot) {
        Value::Nil => *field(&mut own_settings(stack)),
        Value::Boolean(false) => Switch::Off,
        Value::Boolean(true) => Switch::On,
        _ => {
            charge_argument(stack, slot)?;
            match until_zero(stack.string_argument(slot)?) {
                b"off" => Switch::Off,
                b"on" => Switch::On,
                b"null" if allows_null => Switch::Null,
                other => {
                    return Err(Raise::Argument(
                        slot,
                        format!("invalid option '{}'", String::from_utf8_lossy(other)),
                    ));
                }
            }
        }
    };
    *field(&mut own_settings(stack)) = value;
    stack.push_value(if value == Switch::Null {
        Value::String(b"null")
    } else {
        Value::Boolean(value == Switch::On)
    })
}

fn encode_sparse_array(stack: &mut Stack) -> Result<usize> {
    let ratio = Integer(0..=i32::MAX, |it| &mut it.sparse_ratio);
    let safe = Integer(0..=i32::MAX, |it| &mut it.sparse_safe);
    set(stack, &[OnOff(|it| &mut it.sparse_as_object), ratio, safe])
}

/// Returns a copy of the library, with default settings of its own.
fn new(stack: &mut Stack) -> Result<usize> {
    let copy = stack.run_state().json_copies.len();
    stack.check_memory(copy * size_of::<Settings>())?;
    stack.charge(COPY_STEPS)?;
    stack.run_state().json_copies.push(Settings::default());
    let table = stack.push_table(0, 16)?;
    for (name, function) in LIBRARY.functions {
        stack.push_number(copy as f64);
        stack.push_closure(function);
        set_field(stack, table, name)?;
    }
    fill(stack, table, &Library { functions: &[], ..LIBRARY }).map(|()| 1)
}
